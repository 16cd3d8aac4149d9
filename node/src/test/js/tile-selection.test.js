import assert from "node:assert/strict";
import { test } from "node:test";
import { groupIncidents } from "#console/wall/incidents.js";
import { TileSelection } from "#console/wall/tile-selection.js";
import { createEntry } from "./fixtures.js";
import { installVirtualClock } from "./virtual-clock.js";

/**
 * @param {number} first
 * @param {number} last
 */
const createRange = (first, last) =>
  Array.from({ length: last - first + 1 }, (_, index) => first + index);
/** @param {number[]} senders */
const createAlerts = (senders) =>
  senders.map((sender) =>
    createEntry(String(sender).padStart(3, "0"), { sender, emergency: true, created_at_ms: 0 }),
  );

/**
 * @param {Partial<Record<"waiting" | "acknowledged" | "reports" | "pins", number[]>>} sources all live
 * @param {number[][]} [groups] the senders of each incident that has several
 */
function createSelection(
  { waiting = [], acknowledged = [], reports = [], pins = [] },
  groups = [],
) {
  const emergencies = createAlerts([...acknowledged, ...waiting]);
  /** @type {Map<string, any>} */
  const records = new Map(
    groups.flatMap((group) => createAlerts(group).map(({ id }) => [id, group])),
  );
  const liveSources = [...waiting, ...acknowledged, ...reports, ...pins];
  const state = {
    emergencies,
    incidents: groupIncidents(emergencies, records, ({ sender }) => acknowledged.includes(sender)),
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

const GATES = [createRange(1, 38), createRange(39, 42), createRange(43, 46), createRange(47, 50)];

test("shows one camera of each incident before further angles, and hears what it shows", () => {
  const { selection } = createSelection({ waiting: createRange(1, 50) }, GATES);
  const expected = [1, 39, 43, 47, 2, 40, 44, 48, 3, 41, 45, 49];
  assert.deepEqual(selection.selectSources(), expected);
  assert.deepEqual(selection.selectMicrophones(), expected);
});

test("gives a camera that is off no tile of one that is on, but hears its guard", () => {
  const { state, selection } = createSelection(
    { waiting: [1, 2, 3], reports: createRange(11, 21) },
    [[1, 2]],
  );
  state.liveSources = new Set([2, ...createRange(11, 21)]);
  assert.deepEqual(selection.selectSources(), [2, ...createRange(11, 21)]);
  assert.deepEqual(selection.selectMicrophones(), [2, 3, 1]);
});

test("replaces an incident's camera that delivers no picture for 5 s", () => {
  const clock = installVirtualClock();
  const { selection } = createSelection({ waiting: createRange(1, 13) }, [[1, 2]]);
  for (const stepMs of [0, 4000, 1000]) {
    clock.advance(stepMs);
    assert.equal(selection.selectSources()[0], 1);
    selection.reportPicture(1, true);
  }
  assert.deepEqual(selection.selectSources(), createRange(2, 13));
});

test("follows a long incident's open microphone with its second angle, every 10 s at most", () => {
  const { state, selection } = createSelection({ waiting: createRange(1, 26) }, [
    createRange(1, 26),
  ]);
  state.emergencies.forEach((alert, index) => (alert.created_at_ms = index * 1000));
  assert.deepEqual(selection.selectSources().slice(0, 3), [1, 21, 2]);
});

test("keeps an emergency that the node has not grouped, and puts unanswered incidents first", () => {
  const { state } = createSelection({ acknowledged: [1, 2, 3], waiting: [4, 5] }, [[2, 4]]);
  assert.deepEqual(
    state.incidents.map(({ alerts }) => alerts.map(({ sender }) => sender)),
    [[2, 4], [5], [1], [3]],
  );
});
