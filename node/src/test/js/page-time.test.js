// The page state that changes with time alone, at the exact limits that the manual gives.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as flushPromises } from "node:timers/promises";
import { SyncState } from "#console/alerts/sync-state.js";
import { scheduleInterval } from "#console/api/clock.js";
import { Connection } from "#console/api/connection.js";
import { Emitter } from "#console/api/emitter.js";
import { GuardLink } from "#console/api/guard-link.js";
import { Alarms } from "#console/media/alarms.js";
import { ExpiringCanvas } from "#console/media/expiring-canvas.js";
import { throttleRender } from "#console/ui/dom.js";
import { createEntry, createStorage, SCREEN } from "./fixtures.js";
import { installVirtualClock } from "./virtual-clock.js";

/** Returns a screen's view of its contact, with a node whose status the test supplies. */
function createScreen() {
  const clock = installVirtualClock();
  Object.assign(globalThis, { localStorage: createStorage() });
  /** @type {any} */
  const connection = Object.assign(new Emitter(), {
    isOpen: true,
    getWallTimeMs: () => clock.getLocalWallTimeMs(),
    getAgeMs: Connection.prototype.getAgeMs,
  });
  /** @type {any[]} */
  const [contacts, roster, log] = [{ byId: new Map() }, { guards: [] }, { isCurrent: true }];
  const guardLink = new GuardLink(connection, contacts, roster);
  const sync = new SyncState(connection, contacts, log, SCREEN, guardLink);
  const sendStatus = (fields = {}) => {
    connection.status = {
      role: "screen",
      command_reachable: true,
      alerts_current: true,
      alerts_sync_age_ms: 0,
      guard_silence_ms: 0,
      ...fields,
    };
    connection.emit("status", connection.status);
  };
  sendStatus();
  return { clock, sync, sendStatus };
}

test("repeats an alarm at its interval, also after a blocked cue, until its item closes", () => {
  const clock = installVirtualClock();
  /** @type {number[]} */
  const cueTimesMs = [];
  /** @type {any} */
  const cues = {
    play: () => clock.getMonotonicTimeMs() >= 1000 && cueTimesMs.push(clock.getMonotonicTimeMs()),
  };
  const items = [{ id: "order" }];
  const alarms = new Alarms(cues);
  const getRepeatIntervalMs = () => 15_000;
  alarms.addAlarm({ cueName: "order", title: "", getItems: () => items, getRepeatIntervalMs });
  scheduleInterval(() => alarms.updateAlarms(), 250);

  clock.advance(40_000);
  items.pop();
  clock.advance(40_000);

  assert.deepEqual(cueTimesMs, [1000, 16_250, 31_500]);
});

test("blames the mesh for a silence of over 2.5 s only once a status confirms it", () => {
  const { clock, sync, sendStatus } = createScreen();
  clock.advance(2500);
  sendStatus({ guard_silence_ms: 2500 });
  clock.advance(60_000);
  assert.equal(sync.staleReason, "");

  sendStatus({ guard_silence_ms: 2501 });
  assert.equal(sync.staleReason, "no guard answers");
});

test("treats roll call as incomplete for 15 s after the screen's own outage", () => {
  const { clock, sync, sendStatus } = createScreen();
  sendStatus({ alerts_sync_age_ms: 5001 });
  sendStatus();
  clock.advance(14_999);
  assert.equal(sync.mayLackReports, true);
  clock.advance(1);
  assert.equal(sync.mayLackReports, false);
});

test("keeps counting an emergency's wait when the wall clock steps back", () => {
  const { clock, sync } = createScreen();
  const emergency = createEntry("emergency");
  assert.equal(sync.getAgeMs(emergency), 0);
  clock.wallOffsetMs -= 3_600_000;
  clock.advance(15_000);
  assert.equal(sync.getAgeMs(emergency), 15_000);
});

test("calls a record shared only after a later comparison and a sign of a guard", () => {
  const { clock, sync, sendStatus } = createScreen();
  const order = createEntry("order");
  clock.advance(2000);
  for (const fields of [{ guard_silence_ms: 2000 }, { alerts_sync_age_ms: 1500 }]) {
    sendStatus(fields);
    assert.equal(sync.isShared(order), false);
  }
  sendStatus();
  assert.equal(sync.isShared(order), true);
});

for (const [suspendMs, blankAtMs] of [
  [0, 1450],
  [60_000, 250],
]) {
  test(`blanks a picture after ${blankAtMs} ms if the device suspends for ${suspendMs} ms`, () => {
    const clock = installVirtualClock();
    const deadlineMs = clock.getLocalWallTimeMs() + 1500;
    /** @type {any[]} */
    const [element, deviceClock, bitmap, frame] = [
      { getContext: () => null },
      { getRemainingMs: () => deadlineMs - clock.getLocalWallTimeMs() },
      {},
      {},
    ];
    const canvas = new ExpiringCanvas(
      element,
      () => deviceClock,
      () => {},
    );
    canvas.showPicture(bitmap, frame);
    clock.wallOffsetMs += suspendMs;

    clock.advance(blankAtMs - 1);
    assert.equal(canvas.shownFrame, frame);
    clock.advance(1);
    assert.equal(canvas.shownFrame, undefined);
  });
}

test("renders a burst of requests at once and then once in each interval", () => {
  const clock = installVirtualClock();
  /** @type {number[]} */
  const renderTimesMs = [];
  const requestRender = throttleRender(() => renderTimesMs.push(clock.getMonotonicTimeMs()), 100);
  for (let count = 0; count < 15; count++) {
    requestRender();
    clock.advance(10);
  }
  clock.advance(1000);
  assert.deepEqual(renderTimesMs, [0, 100, 200]);
});

test("gives up on a node after three silent heartbeats, and reconnects", async () => {
  const clock = installVirtualClock();
  let socketCount = 0;
  Object.assign(globalThis, {
    document: new EventTarget(),
    fetch: async () => new Response(),
    WebSocket: class {
      static OPEN = 1;
      index = socketCount++;
      close() {}
    },
  });
  let closeCount = 0;
  new Connection("token").on("close", () => closeCount++);

  clock.advance(3999);
  assert.equal(closeCount, 0);
  clock.advance(1 + 300);
  await flushPromises();
  assert.deepEqual([closeCount, socketCount], [1, 2]);
});
