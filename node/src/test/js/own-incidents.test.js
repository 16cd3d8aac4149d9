import assert from "node:assert/strict";
import { test } from "node:test";
import { OwnIncidents } from "#console/handheld/own-incidents.js";
import { createEntry, createLog, createStorage } from "./fixtures.js";
import { installVirtualClock } from "./virtual-clock.js";

const ALERT_ID = "1-00000000000000a1-1";
const TALKGROUP = "incident-1-00a1-1";
const ALERT = createEntry(ALERT_ID, { sender: 1, emergency: true });
const DISPATCH = createEntry("dispatch", { kind: "order", type: ALERT_ID, subject: "@2" });

/** Creates the incidents of device 2. Its node lists one incident, with the given responders. */
function createFixture() {
  const clock = installVirtualClock();
  globalThis.sessionStorage = createStorage();
  const { log, deliver } = createLog();
  const record = { talkgroup: TALKGROUP, alerts: [ALERT_ID], responders: [{}] };
  let requestCount = 0;
  /** @type {any} */
  const session = {
    log,
    device: { id: 2 },
    outbox: { getSubmissions: () => [] },
    requestRender() {},
    connection: {
      async call() {
        requestCount++;
        return structuredClone({ incidents: [record], current: true });
      },
    },
    roster: {
      findDevice: () => ({ staff_id: "" }),
      findHeldDevice: (/** @type {object} */ responder) => responder,
      findAuthorDeviceId: (/** @type {{sender: number}} */ { sender }) => sender,
      isAddressed: () => true,
    },
  };
  const incidents = new OwnIncidents(session);
  /**
   * @param {Parameters<typeof deliver>[0]} entries
   * @param {Record<number, string>} statusesById
   */
  async function update(entries, statusesById) {
    record.responders = Object.entries(statusesById).map(([id, status]) => ({
      id: Number(id),
      name: `guard-${id}`,
      status,
      active: true,
    }));
    deliver(entries);
    clock.advance(500);
    await Promise.resolve();
  }
  return { incidents, update, getRequestCount: () => requestCount };
}

/** @param {string} type */
function createAnswer(type) {
  return createEntry(type, { kind: "incident", type, subject: DISPATCH.id, sender: 2 });
}

test("does not ask its node about the incidents of others", async () => {
  const { incidents, update, getRequestCount } = createFixture();

  await update([ALERT], { 3: "on_way" });

  assert.equal(getRequestCount(), 0);
  assert.equal(incidents.findTalkgroup(), undefined);
});

test("hears the talkgroup from the dispatch, and talks on it from the answer to the refusal", async () => {
  const { incidents, update } = createFixture();
  await update([ALERT, DISPATCH], { 2: "sent", 3: "on_way" });
  assert.equal(incidents.findTalkgroup()?.name, TALKGROUP);
  assert.equal(incidents.findTalkgroup()?.isSelected, false);

  await update([createAnswer("on_way")], { 2: "on_way", 3: "on_way" });
  assert.equal(incidents.findTalkgroup()?.isSelected, true);
  assert.equal(incidents.selectTalkgroup("north"), false);
  assert.equal(incidents.findTalkgroup()?.isSelected, false);

  await update([createAnswer("cannot_go")], { 2: "cannot_go", 3: "on_way" });
  assert.equal(incidents.findTalkgroup(), undefined);
});

test("does not name the device's own holder as a responder", async () => {
  const { incidents, update } = createFixture();

  await update([ALERT, DISPATCH], { 2: "on_way", 3: "on_way", 4: "sent", 5: "cannot_go" });

  assert.equal(incidents.describeResponders([ALERT]), "guard-3 on the way. guard-4 sent");
});
