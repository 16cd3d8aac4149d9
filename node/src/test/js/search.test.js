import assert from "node:assert/strict";
import { test } from "node:test";
import { createMatcher, createSearchText } from "#console/ui/search.js";

/** @type {[query: string, fields: string[], expected: boolean][]} */
const CASES = [
  ["FIGHT zone-1", ["guard-7", "zone-1", "fight"], true],
  ["fight zone-1", ["guard-7", "zone-12", "fight"], false],
  ["gate 4", ["Fight at Gate-4."], true],
  ["gate4", ["gate 4"], true],
  ["gate 4", ["gate 14"], false],
  ["gate 4", ["gate 41"], false],
  ["gate 4", ["guard-4", "queue at gate 9"], false],
  ["gate 4", ["gate", "4 fans"], false],
  ["Gate A", ["Lost child at Gate A."], true],
  ["Gate A", ["stand-a", "Broken seat at Gate B"], false],
  ["Gate E", ["gate entrance"], false],
  ["stand-b", ["stand-a", "Block C"], false],
  ["block c row 12", ["Man down, Block C row 12"], true],
  ["b 12", ["club 12"], false],
  ["east-stand", ["East Stand"], true],
  ["east-stand", ["At least 20 people standing"], false],
  ["east-stand", ["at least standing"], false],
  ["🔥", ["bin🔥🔥"], true],
  ["🔥", ["fire"], false],
  ["14", ["row 14"], true],
  ["4", ["row 14"], false],
  ["jose", ["José"], true],
  ["JOSÉ", ["jose"], true],
  ["soren lukasz", ["Søren", "Łukasz"], true],
  ["obrien", ["O’Brien"], true],
  ["yell child", ["Lost child in a yellow coat"], true],
  ["lost child", ["lost wallet"], false],
  ["迷子", ["北ゲートに迷子がいます"], true],
];

for (const [query, fields, expected] of CASES) {
  test(`"${query}" ${expected ? "matches" : "does not match"} ${JSON.stringify(fields)}`, () => {
    assert.equal(createMatcher(query)?.(createSearchText(...fields)), expected);
  });
}

test("treats a query without letters or digits as empty", () => {
  assert.equal(createMatcher(" [* "), undefined);
});
