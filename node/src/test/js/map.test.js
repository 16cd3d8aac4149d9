import assert from "node:assert/strict";
import { test } from "node:test";
import { findAlertPosition } from "#console/api/positions.js";
import { drawZoneNames } from "#console/wall/map/layers.js";
import { Viewport } from "#console/wall/map/viewport.js";
import { createEntry } from "./fixtures.js";
/** @import {Contact} from "#console/api/types.d.ts" */

const HOUR_MS = 3_600_000;

/**
 * @param {number} x_m
 * @param {number} age_ms
 */
const createPosition = (x_m, age_ms) => ({ x_m, y_m: 0, source: "gps", age_ms });

test("locates an alert at its freshest position, and never at one that was already stale", () => {
  const findX = (/** @type {number} */ alertFixAgeMs, /** @type {number} */ contactAgeMs) => {
    const alert = createEntry("a", { position: createPosition(1, alertFixAgeMs) });
    const contact = /** @type {Contact} */ ({ position: createPosition(2, contactAgeMs) });
    return findAlertPosition(alert, 10_000, contact)?.x_m;
  };
  assert.equal(findX(0, 5000), 2);
  assert.equal(findX(0, 15_000), 1);
  assert.equal(findX(HOUR_MS, 3 * HOUR_MS), undefined);
});

test("zooms about the pointer, and clamps no point into the view", () => {
  const viewport = new Viewport();
  viewport.setSize({ width: 240, height: 240 });
  viewport.setContent([
    { x_m: 0, y_m: 0 },
    { x_m: 100, y_m: 100 },
  ]);
  assert.deepEqual(viewport.project({ x_m: 100, y_m: 100 }), { x: 220, y: 20 });
  assert.equal(viewport.contains(viewport.project({ x_m: 5000, y_m: 0 })), false);
  assert.equal(viewport.getScaleLengthM(90), 20);

  viewport.zoomBy(4, { x: 220, y: 20 });
  assert.deepEqual(viewport.project({ x_m: 100, y_m: 100 }), { x: 220, y: 20 });
  assert.equal(viewport.getScaleLengthM(90), 10);
});

test("keeps the names of zones at the map's edges whole", () => {
  /** @type {number[]} */
  const centersPx = [];
  /** @type {any} */
  const context = {
    measureText: () => ({ width: 60 }),
    strokeText: () => {},
    fillText: (/** @type {string} */ _, /** @type {number} */ x) => centersPx.push(x),
  };
  const zones = new Map([
    ["west-gate", [{ x: 5, y: 50 }]],
    ["east-stand", [{ x: 298, y: 50 }]],
  ]);
  drawZoneNames(context, zones, 10, 300);
  assert.deepEqual(centersPx, [35, 265]);
});
