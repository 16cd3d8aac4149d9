import assert from "node:assert/strict";
import { test } from "node:test";
import { IncidentRecords } from "#console/alerts/incident-records.js";
import { installVirtualClock } from "./virtual-clock.js";

test("keeps its incidents while a restarted node has not read its whole log", async () => {
  const clock = installVirtualClock();
  const [first, second] = [{ alerts: ["a", "b"] }, { alerts: ["c"] }];
  let reply = {};
  /** @type {any} */
  const connection = { call: async () => reply };
  /** @type {any} */
  const log = { on() {} };
  const records = new IncidentRecords(connection, log);
  /** @param {object} list */
  async function listIdsAfterReply(list) {
    reply = list;
    clock.advance(3000);
    await Promise.resolve();
    return [...records.byAlertId.keys()].join("");
  }

  assert.equal(await listIdsAfterReply({ incidents: [first, second], current: true }), "abc");
  assert.equal(await listIdsAfterReply({ incidents: [first], current: false }), "abc");
  assert.equal(await listIdsAfterReply({ incidents: [first], current: true }), "ab");
});
