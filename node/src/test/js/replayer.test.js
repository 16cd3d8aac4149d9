import assert from "node:assert/strict";
import { test } from "node:test";
import { Emitter } from "#console/api/emitter.js";
import { joinFrames } from "#console/media/replay-audio.js";
import { Replayer } from "#console/media/replayer.js";
import { installVirtualClock } from "./virtual-clock.js";

/** @param {number} id */
function createTransmission(id) {
  return { id, source_name: "Ana", talkgroup: "north", age_ms: 9000, duration_ms: 5000 };
}

/** Returns a replayer of 5 s transmissions, and a record of what it makes audible. */
function createReplayer() {
  const clock = installVirtualClock();
  const node = { status: 200, transmissions: [createTransmission(1)] };
  /** @type {string[]} */
  const sounds = [];
  let talkerCount = 0;
  /** @type {any} */
  const session = {
    connection: Object.assign(new Emitter(), {
      call: async () => node,
      fetchPath: async () => Response.json({ frames: [] }, { status: node.status }),
    }),
    voicePlayer: Object.assign(new Emitter(), { getTalkers: () => Array(talkerCount) }),
    transmitter: new Emitter(),
    cues: { play: (/** @type {string} */ name) => sounds.push(`${name} cue`) },
    replayAudio: {
      decodeFrames: async () => ({ duration: 5 }),
      playBuffer: (/** @type {unknown} */ _, /** @type {number} */ positionMs) => {
        sounds.push(`from ${positionMs}`);
        return () => sounds.push("stop");
      },
    },
  };
  const setTalkerCount = (/** @type {number} */ count) => {
    talkerCount = count;
    session.voicePlayer.emit("change");
  };
  const setPressed = (/** @type {boolean} */ isPressed) => {
    session.transmitter.request = isPressed ? {} : undefined;
    session.transmitter.emit("change");
  };
  const replayer = new Replayer(session);
  const start = () => replayer.startReplay(createTransmission(1));
  return { replayer, start, session, node, clock, sounds, setTalkerCount, setPressed };
}

test("plays a cue, then the whole transmission", async () => {
  const { replayer, start, clock, sounds } = createReplayer();
  await start();
  clock.advance(5400);
  assert.deepEqual(sounds, ["replay cue", "from 0"]);
  clock.advance(400);
  assert.equal(replayer.replay, undefined);
});

test("pauses at once for live speech, and resumes earlier with a cue after the conversation", async () => {
  const { replayer, start, clock, sounds, setTalkerCount } = createReplayer();
  await start();
  clock.advance(3400);
  for (const count of [1, 0, 1]) {
    setTalkerCount(count);
    assert.equal(replayer.replay?.state, "paused");
    clock.advance(count ? 60_000 : 999);
  }
  assert.deepEqual(sounds.splice(0), ["replay cue", "from 0", "stop"]);

  setTalkerCount(0);
  clock.advance(1000);
  assert.deepEqual(sounds, ["replay cue", "from 2000"]);
});

test("does not start during live speech or with an open microphone", async () => {
  const { start, clock, sounds, setTalkerCount, setPressed } = createReplayer();
  setTalkerCount(1);
  setPressed(true);
  await start();
  setTalkerCount(0);
  clock.advance(10_000);
  assert.equal(sounds.length, 0);

  setPressed(false);
  clock.advance(1000);
  assert.deepEqual(sounds, ["replay cue", "from 0"]);
});

test("ends when the user talks, or the node disconnects", async () => {
  const { start, session, clock, sounds, setPressed } = createReplayer();
  for (const interrupt of [() => setPressed(true), () => session.connection.emit("close")]) {
    await start();
    interrupt();
    assert.equal(sounds.at(-1), "stop");
    setPressed(false);
    clock.advance(10_000);
    assert.deepEqual(sounds.splice(0), ["replay cue", "from 0", "stop"]);
  }
});

test("plays on after its eviction, but not after the node has erased it", async () => {
  const { replayer, start, node } = createReplayer();
  await start();
  node.transmissions = Array.from({ length: 10 }, (_, index) => createTransmission(2 + index));
  await replayer.refreshList();
  assert.equal(replayer.replay?.state, "playing");

  node.transmissions = [];
  await replayer.refreshList();
  assert.equal(replayer.replay, undefined);
});

test("plays only the last choice, and nothing that was stopped while it loaded", async () => {
  const { replayer, start, sounds } = createReplayer();
  await Promise.all([start(), replayer.stopReplay()]);
  assert.equal(sounds.length, 0);
  await Promise.all([start(), start()]);
  assert.deepEqual(sounds, ["replay cue", "from 0"]);
});

test("says why a transmission does not play", async () => {
  const { replayer, start, node } = createReplayer();
  node.status = 404;
  await start();
  assert.deepEqual([replayer.replay, replayer.failure], [undefined, "it is no longer kept"]);
});

test("joins frames across the error of their offsets, and keeps a gap where speech was lost", () => {
  const joined = joinFrames(
    [0, 20, 75, 75, 500].map((offsetMs) => ({ offsetMs, samples: new Float32Array(960).fill(1) })),
  );
  assert.deepEqual(
    [joined.indexOf(0), joined.lastIndexOf(0) + 1, joined.length].map((index) => index / 48),
    [80, 500, 520],
  );
});
