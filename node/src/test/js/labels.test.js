import assert from "node:assert/strict";
import { test } from "node:test";
import { formatTitle } from "#console/ui/labels.js";

test("an alert's type cannot reverse the text after its title", () => {
  assert.equal(formatTitle({ type: "\u202efight\u2067", emergency: true }), "Emergency: Fight");
});
