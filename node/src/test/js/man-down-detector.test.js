import assert from "node:assert/strict";
import { test } from "node:test";
import { ManDownDetector } from "#console/handheld/man-down-detector.js";

/** @typedef {[durationMs: number, getZ: ((timeMs: number) => number) | undefined]} Phase */

const lieStill = (/** @type {number} */ timeMs) => 9.8 + 0.2 * Math.sin(timeMs / 600);
const walk = (/** @type {number} */ timeMs) => 9.8 + 3 * Math.sin(timeMs / 80);
/** @type {Phase[]} */
const FALL = [
  [2000, walk],
  [400, () => 2],
  [40, () => 35],
];

/**
 * Returns the first cause and its time in seconds, at 50 samples a second.
 * @param {Phase[]} phases one without `getZ` has no samples
 */
function findFirstCause(phases) {
  const detector = new ManDownDetector();
  let timeMs = 0;
  for (const [durationMs, getZ] of phases) {
    for (const endMs = timeMs + durationMs; timeMs < endMs; timeMs += 20) {
      const cause = getZ && detector.addSample({ x: 0, y: 0, z: getZ(timeMs) }, timeMs);
      if (cause) return `${cause} ${Math.round(timeMs / 1000)}`;
    }
  }
  return undefined;
}

test("recognizes a fall that is followed by stillness, also after a brief struggle", () => {
  assert.equal(findFirstCause([...FALL, [60_000, lieStill]]), "fall 12");
  assert.equal(findFirstCause([...FALL, [3000, walk], [60_000, lieStill]]), "fall 15");
});

test("takes neither a device that is picked up nor a knock for a fall", () => {
  assert.equal(
    findFirstCause([...FALL, [4000, lieStill], [3000, walk], [60_000, lieStill]]),
    undefined,
  );
  assert.equal(
    findFirstCause([
      [2000, walk],
      [40, () => 35],
      [60_000, lieStill],
    ]),
    undefined,
  );
});

test("recognizes five minutes of stillness, but does not count time without samples", () => {
  assert.equal(
    findFirstCause([
      [10_000, walk],
      [400_000, lieStill],
    ]),
    "stillness 310",
  );
  assert.equal(
    findFirstCause([
      [10_000, walk],
      [200_000, lieStill],
      [200_000, undefined],
      [200_000, lieStill],
    ]),
    undefined,
  );
});

test("reports no stillness of a device that was never carried", () => {
  for (const getZ of [lieStill, () => 0, () => NaN]) {
    assert.equal(findFirstCause([[3_600_000, getZ]]), undefined);
  }
  /** @type {Phase[]} */
  const tap = [
    [60, () => 11],
    [5000, lieStill],
  ];
  assert.equal(findFirstCause([...tap, ...tap, ...tap, [3_600_000, lieStill]]), undefined);
});
