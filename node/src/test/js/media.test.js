import assert from "node:assert/strict";
import { test } from "node:test";
import { getCodecString } from "#console/media/codec-string.js";
import { PlayoutSchedule } from "#console/media/playout-schedule.js";
import { RateController } from "#console/media/rate-controller.js";

/**
 * Returns the start times of 20 ms frames that are captured from time 0 on.
 * @param {(number | undefined)[]} delaysMs each frame's network delay, or undefined for a loss
 */
function scheduleFrames(delaysMs) {
  const schedule = new PlayoutSchedule();
  return delaysMs.map((delayMs, number) => {
    const frame = {
      number,
      durationMs: 20,
      deadlineMs: 20 * number + 400,
      isQuiet: number % 50 >= 40,
    };
    return delayMs === undefined ? undefined : schedule.scheduleFrame(frame, 20 * number + delayMs);
  });
}

test("plays jittered frames back to back, and leaves silence for a lost one", () => {
  assert.deepEqual(scheduleFrames([10, 45, 25, undefined, 10]), [60, 80, 100, undefined, 140]);
});

test("plays nothing past its deadline after a stall, and then returns to a short delay", () => {
  const delaysMs = Array.from({ length: 500 }, (_, number) =>
    number < 10 ? 10 : Math.max(10, 1000 - 20 * number),
  );
  const startsMs = scheduleFrames(delaysMs);
  let lastEndMs = 0;
  startsMs.forEach((startMs, number) => {
    if (startMs === undefined) return;
    assert.ok(startMs >= lastEndMs && startMs + 20 <= 20 * number + 400, `frame ${number}`);
    lastEndMs = startMs + 20;
  });
  assert.equal(startsMs[10], undefined);
  assert.ok(Number(startsMs[480]) - 20 * 480 <= 80);
});

test("shortens the buffer in pauses, and keeps every frame of bundled speech", () => {
  const startsMs = scheduleFrames(
    Array.from({ length: 300 }, (_, number) => 50 - 20 * (number % 3)),
  );
  const dropped = [...startsMs.keys()].filter((number) => startsMs[number] === undefined);
  assert.deepEqual(
    dropped.map((number) => number % 50 >= 40),
    [true],
  );
});

test("holds each layer's bitrate in simple and complex scenes, keyframes included", () => {
  for (const [complexity, rateShare] of [
    [0.1, 1],
    [1, 1],
    [3, 1],
    [1, 0.4],
  ]) {
    const controller = new RateController();
    controller.setRateShare(rateShare);
    const layerBytes = [0, 0, 0];
    for (let index = 0; index < 900; index++) {
      const [layer, isKeyframe] = [[0, 2, 1, 2][index % 4], index % 60 === 0];
      const scale = complexity * (isKeyframe ? 6 : [2, 1.2, 0.8][layer]);
      const byteCount =
        scale * 400_000 * Math.exp(-controller.getQuantizer(layer, isKeyframe) / 36);
      controller.onFrameEncoded(layer, isKeyframe, byteCount);
      layerBytes[layer] += byteCount;
    }
    [300, 300, 600].forEach((expectedKbps, layer) => {
      const kbps = (layerBytes[layer] * 8) / 30_000;
      assert.ok(
        Math.abs(kbps / (rateShare * expectedKbps) - 1) < 0.1,
        `layer ${layer}: ${kbps} kbps`,
      );
    });
  }
});

test("derives an H.264 codec string from the sequence parameter set", () => {
  const keyframe = Uint8Array.of(0, 0, 0, 1, 0x09, 0x27, 0, 0, 1, 0x67, 0x64, 0x00, 0x1f, 0xac);
  assert.equal(getCodecString("h264", keyframe), "avc1.64001f");
  assert.equal(getCodecString("vp8", keyframe), "vp8");
});
