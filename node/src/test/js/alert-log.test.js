import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as flushPromises } from "node:timers/promises";
import { createEntry, createLog, SCREEN } from "./fixtures.js";

/** @param {{id: string}[]} entries */
const getIds = (entries) => entries.map(({ id }) => id);

test("resumes from its cursor, and shows nothing twice when a lost disk replays the log", () => {
  const { log, connection, calls, deliver } = createLog();
  deliver([]);
  deliver([createEntry("a")]);
  connection.emit("open");
  assert.deepEqual(calls.at(-1)?.fields, { cursor: "a" });

  deliver([createEntry("a"), createEntry("b")]);
  assert.deepEqual(getIds(log.entries), ["a", "b"]);
});

test("merges a resubmission with its original, responses included", () => {
  const { log, deliver } = createLog();
  deliver([createEntry("a", { request_id: 7 }), createEntry("b", { request_id: 7 })]);
  deliver([createEntry("c", { kind: "acknowledge", sender: SCREEN, subject: "b" })]);
  assert.equal(log.entries.length, 1);
  assert.equal(log.findAcknowledgement(log.entries[0])?.id, "c");
});

test("opens an emergency of the backlog only when no resolution can follow", () => {
  const { log, deliver } = createLog();
  deliver(
    ["resolved", "open"].map((id) => createEntry(id, { emergency: true })),
    false,
  );
  assert.deepEqual(log.getOpenEmergencies(), []);
  deliver([createEntry("r", { kind: "resolve", sender: SCREEN, subject: "resolved" })]);
  assert.deepEqual(getIds(log.getOpenEmergencies()), ["open"]);
});

test("shows an urgent alert ahead of the backlog, once, and never reopens it", () => {
  const { log, connection, deliver } = createLog();
  const createOrder = () => createEntry("order", { kind: "order", sender: SCREEN });
  deliver([createEntry("old")], false);
  connection.emit("urgent_alerts", { alerts: [createOrder()] });
  assert.deepEqual(getIds(log.getOpenOrders()), ["order"]);

  deliver([createOrder()]);
  assert.deepEqual(getIds(log.entries), ["old", "order"]);
  assert.deepEqual(getIds(log.getOpenOrders()), ["order"]);

  deliver([createEntry("r", { kind: "resolve", sender: SCREEN, subject: "order" })]);
  connection.emit("urgent_alerts", { alerts: [createOrder()] });
  assert.deepEqual(log.getOpenOrders(), []);
});

test("lists orders as they were given, whichever arrives first", () => {
  const { log, connection } = createLog();
  const alerts = [
    createEntry("stand-down", { kind: "order", sender: SCREEN, created_at_ms: 2 }),
    createEntry("evacuate", { kind: "order", sender: SCREEN, created_at_ms: 1 }),
  ];
  connection.emit("urgent_alerts", { alerts });
  assert.deepEqual(getIds(log.getOpenOrders()), ["evacuate", "stand-down"]);
});

test("bounds its memory, and keeps the newest records and whatever is open", () => {
  const { log, deliver } = createLog();
  const emergency = createEntry("emergency", { emergency: true });
  deliver([
    emergency,
    createEntry("a", { kind: "acknowledge", sender: SCREEN, subject: "emergency" }),
  ]);
  deliver(Array.from({ length: 200_001 }, (_, index) => createEntry(String(index))));
  assert.equal(log.entries.length, 100_001);
  assert.equal(log.entries.at(-1)?.id, "200000");
  assert.deepEqual(log.getOpenEmergencies(), [emergency]);
  assert.equal(log.findAcknowledgement(emergency)?.id, "a");
});

test("prefers an operator's resolution to a false alarm, in any order of arrival", () => {
  const alert = createEntry("a");
  const entries = [
    alert,
    createEntry("own", { kind: "resolve", type: "false_alarm", subject: "a", created_at_ms: 0 }),
    createEntry("operator", { kind: "resolve", sender: SCREEN, subject: "a" }),
  ];
  for (const ordered of [entries, entries.toReversed()]) {
    const { log, deliver } = createLog();
    deliver(ordered);
    assert.equal(log.findResolution(alert)?.id, "operator");
  }
});

test("drops the open records that the node has expired", async () => {
  const { log, calls, deliver } = createLog();
  const retained = createEntry("retained", { emergency: true });
  deliver([
    createEntry("order", { kind: "order" }),
    createEntry("old", { emergency: true }),
    retained,
  ]);

  log.checkExpiry();
  calls[0].resolve({ alerts: [retained], current: false });
  await flushPromises();
  deliver([]);
  assert.equal(log.entries.length, 3, "an event of the earlier subscription drops nothing");
  calls[1].resolve({});
  await flushPromises();
  deliver([retained]);

  assert.deepEqual(
    [log.entries, log.getOpenEmergencies(), log.getOpenOrders()],
    [[retained], [retained], []],
  );
});
