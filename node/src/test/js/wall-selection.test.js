// The simulator's wall has the same rule in Java, and WallSelectionTest reads the same cases.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { groupIncidents } from "#console/wall/incidents.js";
import { TileSelection } from "#console/wall/tile-selection.js";
import { createEntry } from "./fixtures.js";
import { installVirtualClock } from "./virtual-clock.js";

/**
 * @typedef {object} Case
 * @property {number[][]} alerts sender, time in seconds, and incident or 0 for a report; oldest first
 * @property {number[]} off the senders whose cameras are off
 * @property {number[]} failed those whose tiles have had no picture for 5 s
 * @property {number[]} pins
 * @property {number[]} tiles the expected sources
 * @property {number[]} channels the expected first 16 microphones
 */

const CASES_URL = new URL("wall-selection-cases.jsonl", import.meta.url);

/** @param {Case} situation */
function selectFeeds({ alerts, off, failed, pins }) {
  const clock = installVirtualClock();
  const entries = alerts.map(([sender, timeS, incident], index) =>
    createEntry(String(100 + index), {
      sender,
      created_at_ms: 1000 * timeS,
      emergency: incident > 0,
    }),
  );
  const emergencies = entries.filter(({ emergency }) => emergency);
  /** @type {Map<string, any>} */
  const records = new Map(entries.map(({ id }, index) => [id, alerts[index][2]]));
  const selection = new TileSelection({
    emergencies,
    incidents: groupIncidents(emergencies, records, () => false),
    openReports: entries.filter(({ emergency }) => !emergency).reverse(),
    liveSources: new Set(entries.map(({ sender }) => sender).filter((id) => !off.includes(id))),
    streamIds: new Map(),
    pinnedSources: new Set(pins),
    isStale: false,
  });
  for (const stepMs of [0, 5000]) {
    clock.advance(stepMs);
    failed.forEach((source) => selection.reportPicture(source, true));
  }
  return { tiles: selection.selectSources(), channels: selection.selectMicrophones().slice(0, 16) };
}

test("selects the same tiles and channels as the simulator's wall", () => {
  for (const line of readFileSync(CASES_URL, "utf8").trim().split("\n")) {
    /** @type {Case} */
    const situation = JSON.parse(line);
    const { tiles, channels } = situation;
    assert.deepEqual(selectFeeds(situation), { tiles, channels }, line);
  }
});
