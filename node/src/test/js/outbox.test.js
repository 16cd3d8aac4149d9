import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { setImmediate as flushPromises } from "node:timers/promises";
import { Outbox } from "#console/alerts/outbox.js";
import { ApiError } from "#console/api/connection.js";
import { createEntry, createLog, createStorage, GUARD } from "./fixtures.js";
import { installVirtualClock } from "./virtual-clock.js";

/** @type {Storage} */
let storage;
/** @type {ReturnType<typeof installVirtualClock>} */
let clock;
const HOLDER = { staff_id: "1", name: "Priya" };

beforeEach(() => {
  clock = installVirtualClock();
  storage = createStorage();
});

function loadPage() {
  const { connection, calls, log, deliver } = createLog();
  const outbox = new Outbox(connection, log, storage, GUARD, () => HOLDER);
  connection.send = () => {};
  connection.emit("open");
  return { outbox, connection, calls, deliver };
}

test("resubmits an accepted alert under the same request ID until it is saved", async () => {
  const { outbox, connection, calls } = loadPage();
  outbox.submit({ kind: "alert", text: "help" });
  calls[0].resolve({ id: "lost in a crash", status: "sending" });
  await flushPromises();
  connection.emit("close");
  connection.emit("open");
  assert.deepEqual(calls[1].fields, calls[0].fields);

  calls[1].resolve({ id: "second", status: "sending" });
  await flushPromises();
  connection.emit("alert_status", { id: "second", status: "saved" });
  assert.deepEqual(outbox.getSubmissions(), []);
  assert.deepEqual(loadPage().calls, []);
});

test("names the author of an alert that was queued before a sign-out, once", () => {
  const previous = loadPage();

  Object.assign(previous.connection, { isOpen: false });
  previous.outbox.submit({ kind: "alert", emergency: true, text: "help" });

  const expected = "Written by Priya, before this device changed holder. help";
  assert.equal(loadPage().calls[0].fields.text, expected);
  assert.equal(loadPage().calls[0].fields.text, expected);
});

test("leaves the present holder's alert unchanged", () => {
  const { outbox, connection, calls } = loadPage();

  Object.assign(connection, { isOpen: false });
  outbox.submit({ kind: "alert", text: "help" });
  Object.assign(connection, { isOpen: true, status: HOLDER }).emit("open");
  assert.equal(calls[0].fields.text, "help");
});

test("resubmits after a reload", () => {
  const { outbox, calls } = loadPage();
  outbox.submit({ kind: "alert", text: "help" });
  assert.deepEqual(loadPage().calls[0].fields, calls[0].fields);
});

test("keeps a refused record with the reason, and retries it", async () => {
  const { outbox, calls } = loadPage();
  outbox.submit({ kind: "alert" });
  calls[0].reject(new ApiError({ reason: "rate_limited", message: "too many alerts" }));
  await flushPromises();
  assert.equal(outbox.getSubmissions()[0].refusal, "too many alerts");
  clock.advance(2000);
  assert.equal(calls.length, 2);
});

test("sends an order left by a page that closed long ago only on request", () => {
  loadPage().outbox.submit({ kind: "order", subject: "all", text: "evacuate" });
  clock.advance(11 * 60_000);
  const { outbox, calls } = loadPage();
  assert.equal(calls.length, 0);
  outbox.renew(outbox.getSubmissions()[0]);
  assert.equal(calls.length, 1);
});

test("holds back an order that waited in an open page, but sends an emergency", () => {
  const { outbox, connection, calls } = loadPage();
  Object.assign(connection, { isOpen: false });
  outbox.submit({ kind: "order", subject: "all", text: "evacuate" });
  outbox.submit({ kind: "alert", emergency: true });
  clock.advance(11 * 60_000);
  Object.assign(connection, { isOpen: true }).emit("open");
  assert.deepEqual(
    calls.map(({ fields }) => fields.kind),
    ["alert"],
  );
});

test("never sends a draft that was withdrawn before it left the page", () => {
  const { outbox, connection, calls } = loadPage();
  Object.assign(connection, { isOpen: false });
  outbox.submit({ kind: "alert", emergency: true });
  outbox.withdraw(outbox.getSubmissions()[0]);
  Object.assign(connection, { isOpen: true }).emit("open");
  assert.deepEqual([calls, loadPage().calls], [[], []]);
});

test("cancels a withdrawn draft that the node had accepted, even after a reload", () => {
  const { outbox, calls } = loadPage();
  outbox.submit({ kind: "alert" });
  outbox.withdraw(outbox.getSubmissions()[0]);

  const reloaded = loadPage();
  assert.equal(reloaded.calls.length, 0);
  reloaded.deliver([createEntry("a", { request_id: calls[0].fields.request_id })]);
  assert.deepEqual(
    reloaded.calls.map(({ fields }) => [fields.kind, fields.type, fields.subject]),
    [["resolve", "false_alarm", "a"]],
  );
});

test("drops a draft that another page of the browser has discarded", async () => {
  const { outbox, calls } = loadPage();
  outbox.submit({ kind: "alert" });
  calls[0].reject(new ApiError({ reason: "rate_limit", message: "too many alerts" }));
  await flushPromises();
  outbox.onStorageChanged({ key: Object.keys(storage)[0], newValue: null });
  clock.advance(2000);
  assert.equal(calls.length, 1);
});

test("adds a renewed draft's wait to the age of its position", () => {
  const previous = loadPage();
  const position = { x_m: 1, y_m: 2, source: "gps", age_ms: 5000 };
  Object.assign(previous.connection, { isOpen: false });
  previous.outbox.submit({ kind: "alert", emergency: true, position });
  clock.advance(1_200_000);
  const { outbox, calls } = loadPage();

  outbox.renew(outbox.getSubmissions()[0]);

  assert.equal(calls[0].fields.age_ms, 0);
  assert.deepEqual(calls[0].fields.position, { ...position, age_ms: 1_205_000 });
});
