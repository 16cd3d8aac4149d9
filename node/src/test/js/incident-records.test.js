import assert from "node:assert/strict";
import { test } from "node:test";
import { IncidentRecords } from "#console/wall/incidents.js";

test("keeps its incidents while a restarted node has not read its whole log", async ({ mock }) => {
  mock.timers.enable({ apis: ["setTimeout"] });
  Object.assign(globalThis, {
    Worker: class {
      postMessage() {}
    },
  });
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
    mock.timers.tick(2000);
    mock.timers.tick(1000);
    await Promise.resolve();
    return [...records.byAlertId.keys()].join("");
  }

  assert.equal(await listIdsAfterReply({ incidents: [first, second], current: true }), "abc");
  assert.equal(await listIdsAfterReply({ incidents: [first], current: false }), "abc");
  assert.equal(await listIdsAfterReply({ incidents: [first], current: true }), "ab");
});
