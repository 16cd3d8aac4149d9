import assert from "node:assert/strict";
import { test } from "node:test";
import { describeFootage } from "../../main/resources/org/guardmesh/node/console/evidence/footage-status.js";
/** @import {Evidence} from "../../main/resources/org/guardmesh/node/console/evidence/types.d.ts" */

/**
 * @param {number} bytes
 * @param {string} state the recorder's
 */
const createEvidence = (bytes, state) =>
  /** @type {Evidence} */ ({ footage: { bytes }, recorders: [{ state }] });

test("shows a photo that awaits upload, but not a radio call that is on its way", () => {
  assert.match(describeFootage(createEvidence(13_000, "offline"), 0), /^13 kB of footage/);
  assert.match(describeFootage(createEvidence(13_000, "recording"), 6000), /^13 kB of footage/);
  assert.equal(describeFootage(createEvidence(13_000, "recording"), 3000), "");
  assert.equal(describeFootage(createEvidence(0, "offline"), 6000), "");
});
