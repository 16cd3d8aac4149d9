import assert from "node:assert/strict";
import { test } from "node:test";
import { describeDistance } from "#console/handheld/proximity.js";
import { createEntry } from "./fixtures.js";

test("states the radius of the guard's own estimate if the other end is a post", () => {
  const position = { x_m: 12, y_m: 0, source: "mesh", age_ms: 0, radius_m: 39 };
  /** @type {any} */
  const session = { connection: { status: { position } } };
  const alert = createEntry("alert", { post: { x_m: 14, y_m: 0 } });

  assert.equal(describeDistance(session, alert), "about 2\u00a0m ±39\u00a0m if at post");
});
