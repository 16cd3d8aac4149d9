import assert from "node:assert/strict";
import { test } from "node:test";
import { describeResponders } from "#console/handheld/responses.js";
import { createEntry, createLog } from "./fixtures.js";

test("does not name the device's own holder as a responder", () => {
  const { log, deliver } = createLog();
  const alert = createEntry("alert", { sender: 1, emergency: true });
  const answers = [2, 3].map((sender) =>
    createEntry(`answer-${sender}`, {
      kind: "incident",
      type: "on_way",
      subject: "alert",
      sender,
      sender_name: `guard-${sender}`,
    }),
  );
  deliver([alert, ...answers]);
  const roster = { findAuthorDeviceId: (/** @type {{sender: number}} */ { sender }) => sender };
  /** @type {any} */
  const session = { log, roster, device: { id: 2 } };

  assert.equal(describeResponders(session, [alert]), "guard-3 on the way");
});
