import assert from "node:assert/strict";
import { test } from "node:test";
import { selectAudibleEmergencies } from "#console/handheld/audible-emergencies.js";

/** @param {[number, number][]} presses each sender with its time in seconds */
function selectSenders(...presses) {
  const emergencies = presses.map(([sender, timeS]) => ({ sender, created_at_ms: 1000 * timeS }));
  return selectAudibleEmergencies(emergencies).map(({ sender }) => sender);
}

test("a new emergency does not interrupt three open microphones", () => {
  assert.deepEqual(selectSenders([1, 100], [2, 101], [3, 102], [4, 109]), [1, 2, 3]);
});

test("a new emergency replaces the oldest once its microphone has closed", () => {
  assert.deepEqual(selectSenders([1, 100], [2, 105], [3, 106], [4, 110], [5, 111]), [2, 3, 4]);
});

test("a repeated press keeps one channel, and renews it", () => {
  assert.deepEqual(selectSenders([1, 100], [2, 101], [1, 120], [3, 121], [4, 122]), [1, 3, 4]);
});

test("an emergency from a device whose clock is behind is heard", () => {
  assert.deepEqual(selectSenders([1, 100], [2, 101], [3, 102], [4, 0]), [2, 3, 4]);
});
