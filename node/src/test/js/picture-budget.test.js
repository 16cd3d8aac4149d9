import assert from "node:assert/strict";
import { test } from "node:test";
import { PictureBudget } from "#console/media/picture-budget.js";

/**
 * Returns how many of 300 pictures in 10 s are converted.
 * @param {number} coreShare
 * @param {number} costMs of one conversion
 */
function countConversions(coreShare, costMs) {
  const budget = Object.assign(new PictureBudget(), { coreShare });
  let count = 0;
  for (let index = 0; index < 300; index++) {
    const nowMs = (index * 100) / 3;
    if (!budget.isDue(nowMs)) continue;
    budget.addPicture(nowMs, nowMs + costMs);
    count++;
  }
  return count;
}

test("converts every picture of a single feed, and of a feed within its share", () => {
  assert.equal(countConversions(1, 50), 300);
  assert.equal(countConversions(0.25, 5), 300);
});

test("skips pictures beyond the share, but shows two a second on any screen", () => {
  assert.equal(countConversions(0.1, 9), 100);
  assert.ok(countConversions(0.01, 100) >= 20);
});
