import assert from "node:assert/strict";
import { test } from "node:test";
import { TileSelection } from "#console/wall/tile-selection.js";
import { createEntry } from "./fixtures.js";

/**
 * @param {number} first
 * @param {number} last
 */
const createRange = (first, last) =>
  Array.from({ length: last - first + 1 }, (_, index) => first + index);
/** @param {number[]} senders */
const createAlerts = (senders) => senders.map((sender) => createEntry(String(sender), { sender }));

/** @param {Partial<Record<"waiting" | "acknowledged" | "reports" | "pins", number[]>>} sources all live */
function createSelection({ waiting = [], acknowledged = [], reports = [], pins = [] }) {
  const unacknowledgedEmergencies = createAlerts(waiting);
  const liveSources = [...waiting, ...acknowledged, ...reports, ...pins];
  const state = {
    emergencies: [...createAlerts(acknowledged), ...unacknowledgedEmergencies],
    unacknowledgedEmergencies,
    openReports: createAlerts(reports),
    liveSources: new Set(liveSources),
    streamIds: new Map(liveSources.map((source) => [source, 1])),
    pinnedSources: new Set(pins),
    isStale: false,
  };
  return { state, selection: new TileSelection(state) };
}

test("gives a routine report no tile that an emergency needs", () => {
  const { selection } = createSelection({ waiting: createRange(1, 12), reports: [50] });
  assert.deepEqual(selection.selectSources(), createRange(1, 12));
});

test("displaces an acknowledged emergency for an unacknowledged one", () => {
  const { selection } = createSelection({ acknowledged: createRange(1, 12), waiting: [50] });
  assert.deepEqual(selection.selectSources(), [50, ...createRange(1, 11)]);
});

test("adds tiles for emergencies, but not for reports, when twelve feeds are pinned", () => {
  const { selection } = createSelection({ pins: createRange(1, 12), waiting: [50], reports: [60] });
  assert.deepEqual(selection.selectSources(), [...createRange(1, 12), 50]);
});

test("shows the operator's last choice on a wall that is full of emergencies", () => {
  const { selection } = createSelection({ waiting: createRange(1, 20) });
  selection.open(20);
  assert.deepEqual(selection.selectSources(), [20, ...createRange(1, 11)]);
});

test("reopens a closed feed for a new alert, and when its camera returns", () => {
  const { state, selection } = createSelection({ acknowledged: [1, 2] });
  selection.close(1);
  selection.close(2);
  state.liveSources = new Set([1]);
  assert.deepEqual(selection.selectSources(), []);

  state.liveSources = new Set([1, 2]);
  state.streamIds.set(2, 2);
  assert.deepEqual(selection.selectSources(), [2]);
  state.emergencies.push(createEntry("second", { sender: 1 }));
  assert.deepEqual(selection.selectSources(), [1, 2]);
});

test("keeps a feed closed if it vanished just before the screen noticed its own outage", () => {
  const { state, selection } = createSelection({ reports: [1] });
  selection.selectSources();
  selection.close(1);
  state.liveSources = new Set();
  for (const isStale of [false, true, false]) {
    state.isStale = isStale;
    selection.selectSources();
  }
  state.liveSources = new Set([1]);
  assert.deepEqual(selection.selectSources(), []);
});

for (const isStale of [false, true]) {
  test(`reopens a closed feed whose camera restarts between two polls, isStale=${isStale}`, () => {
    const { state, selection } = createSelection({ acknowledged: [1] });
    state.isStale = isStale;
    selection.close(1);
    assert.deepEqual(selection.selectSources(), []);

    state.streamIds.set(1, 2);
    assert.deepEqual(selection.selectSources(), [1]);
  });
}

test("reopens a closed feed whose camera goes off and returns while the screen is stale", () => {
  const { state, selection } = createSelection({ acknowledged: [1] });
  selection.close(1);
  state.isStale = true;
  state.liveSources = new Set();
  selection.selectSources();

  state.liveSources = new Set([1]);
  state.streamIds.set(1, 2);
  assert.deepEqual(selection.selectSources(), [1]);
});
