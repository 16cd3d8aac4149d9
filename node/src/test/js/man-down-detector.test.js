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
 * @param {number} [tiltDeg] of the device from level
 */
function findFirstCause(phases, tiltDeg = 10) {
  const detector = new ManDownDetector();
  let timeMs = 0;
  for (const [durationMs, getZ] of phases) {
    for (const endMs = timeMs + durationMs; timeMs < endMs; timeMs += 20) {
      const z = getZ?.(timeMs) ?? 0;
      const x = z * Math.tan((tiltDeg * Math.PI) / 180);
      const cause = getZ && detector.addSample({ x, y: 0, z }, timeMs);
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

test("reports no stillness of a device that was carried and put on a desk, also face down", () => {
  for (const sign of [1, -1]) {
    /** @type {Phase[]} */
    const phases = [
      [10_000, walk],
      [3_600_000, () => sign * 9.8],
    ];
    assert.equal(findFirstCause(phases, 3), undefined);
    assert.equal(findFirstCause(phases, 8), "stillness 310");
  }
});

test("does not take a device that is put down hard for a fall", () => {
  /** @type {Phase[]} */
  const phases = [
    [5000, walk],
    [120, () => 4],
    [40, () => 35],
    [600_000, () => 9.8],
  ];
  assert.equal(findFirstCause(phases, 0), undefined);
});

test("warns of a device that lies level after a fall, also after a long struggle", () => {
  assert.equal(findFirstCause([...FALL, [60_000, lieStill]], 0), "fall 12");
  assert.equal(findFirstCause([...FALL, [20_000, walk], [400_000, lieStill]], 0), "stillness 322");
});
