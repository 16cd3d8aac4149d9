import assert from "node:assert/strict";
import { test } from "node:test";
import { PendingEnds } from "#console/wall/pending-ends.js";
import { createEntry, createLog, createStorage, SCREEN } from "./fixtures.js";

test("names the guards who may still have an ended order, until they report or it is dismissed", () => {
  const { log, deliver } = createLog();
  const order = createEntry("order", { kind: "order", sender: SCREEN, subject: "all" });
  deliver([order, createEntry("end", { kind: "resolve", sender: SCREEN, subject: "order" })]);
  // The order is 60 s old and its end 10 s. Guard 3 was lost long before either.
  const silencesMs = [2000, 30_000, 40_000, 600_000];
  const contacts = { byId: new Map(), findSilenceMs: (/** @type {number} */ id) => silencesMs[id] };
  /** @type {any} */
  const session = {
    log,
    contacts,
    roster: { getRecipients: () => silencesMs.map((_, id) => ({ id })) },
    sync: { getAgeMs: (/** @type {unknown} */ entry) => (entry === order ? 60_000 : 10_000) },
  };
  const storage = createStorage();
  const ends = new PendingEnds(session, storage);
  assert.deepEqual(ends.listGuards(order), [{ id: 1 }, { id: 2 }]);

  silencesMs[1] = 0;
  contacts.byId = new Map();
  assert.deepEqual(ends.listGuards(order), [{ id: 2 }]);

  ends.dismissOrder(order);
  assert.deepEqual(new PendingEnds(session, storage).listGuards(order), []);
});
