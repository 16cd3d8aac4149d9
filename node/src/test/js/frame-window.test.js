import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as flushPromises } from "node:timers/promises";
import { ApiError } from "#console/api/connection.js";
import { FrameWindow } from "#console/media/frame-window.js";
import { installVirtualClock } from "./virtual-clock.js";
import { RateController } from "#console/media/rate-controller.js";
import { createLog } from "./fixtures.js";
/** @import {TestContext} from "node:test" */

/** @typedef {(nowMs: number, speechRateShare: number) => number} EncodeFrame */

/** @param {number} roundTripMs */
function createLink(roundTripMs) {
  const { connection, calls } = createLog();
  const clock = { getLowerBoundUs: () => 0, getUpperBoundUs: () => 1000 * roundTripMs };
  return { connection: Object.assign(connection, { clock }), calls };
}

/**
 * Returns an encoder whose frame sizes follow the real rate controller, including its lag. As with
 * Chromium's VP9 on a simple scene, 128 quantizer steps shrink a frame by a factor of e.
 * @param {number} pressTimeMs when the speech share starts to apply
 * @param {number} [keyframeTimeMs] when a keyframe is requested
 * @returns {EncodeFrame}
 */
function createEncoder(pressTimeMs, keyframeTimeMs = Infinity) {
  const controller = new RateController();
  let patternIndex = 0;
  return (nowMs, speechRateShare) => {
    const isKeyframe = nowMs === 0 || nowMs >= keyframeTimeMs;
    if (nowMs >= keyframeTimeMs) [keyframeTimeMs, patternIndex] = [Infinity, 0];
    const layer = [0, 2, 1, 2][patternIndex++ % 4];
    controller.setRateShare(nowMs >= pressTimeMs ? speechRateShare : 1);
    const [baseBytes, baseQuantizer] = isKeyframe ? [14_000, 237] : [5000, [90, 60, 45][layer]];
    const quantizer = controller.getQuantizer(layer, isKeyframe);
    const byteCount = baseBytes * Math.exp((baseQuantizer - quantizer) / 128);
    controller.onFrameEncoded(layer, isKeyframe, byteCount);
    return byteCount;
  };
}

/**
 * Offers 300 frames at 30 a second to a FIFO link.
 * @param {number} rateKbps
 * @param {number} [roundTripMs] of the idle link
 * @param {number} [laterRateKbps] from the fifth second on
 * @param {EncodeFrame} [encodeFrame] returns the next frame's size in bytes
 */
async function runLink(
  rateKbps,
  roundTripMs = 0,
  laterRateKbps = rateKbps,
  encodeFrame = () => 5000,
) {
  const { connection, calls } = createLink(roundTripMs);
  const frameWindow = new FrameWindow(connection);
  /** @type {number[]} */
  const arrivalTimesMs = [];
  let [nowMs, replyCount, maxDelayMs] = [0, 0, 0];
  const clock = installVirtualClock();
  for (; nowMs < 300 * 33; nowMs += 33, clock.advance(33)) {
    while (arrivalTimesMs[replyCount] + roundTripMs <= nowMs) calls[replyCount++].resolve({});
    await flushPromises();
    if (frameWindow.isFull) continue;
    const byteCount = encodeFrame(nowMs, frameWindow.getSpeechRateShare());
    const transferMs = (8 * byteCount) / (nowMs < 5000 ? rateKbps : laterRateKbps);
    const arrivalMs = Math.max(nowMs, ...arrivalTimesMs) + transferMs;
    arrivalTimesMs.push(arrivalMs);
    // The first round trip has not been measured yet.
    if (nowMs > 1000) maxDelayMs = Math.max(maxDelayMs, arrivalMs - nowMs);
    frameWindow.trackFrame();
  }
  return { frameCount: arrivalTimesMs.length, maxDelayMs };
}

test("skips no frame on a fast link", async () => {
  assert.equal((await runLink(5000)).frameCount, 300);
});

for (const rateKbps of [800, 250]) {
  test(`keeps video moving, and its queue under 200 ms, at ${rateKbps} kbps`, async () => {
    const { frameCount, maxDelayMs } = await runLink(rateKbps);
    assert.ok(maxDelayMs < 200, `${maxDelayMs} ms`);
    assert.ok(frameCount * 4 > rateKbps * 0.8, `${frameCount} frames`);
  });
}

for (const roundTripMs of [120, 200]) {
  test(`sends most frames on a fast link with a round trip of ${roundTripMs} ms`, async () => {
    const { frameCount } = await runLink(5000, roundTripMs);
    assert.ok(frameCount > 225, `${frameCount} frames`);
  });

  for (const rateKbps of [1250, 800, 250]) {
    test(`queues under 200 ms at ${rateKbps} kbps and ${roundTripMs} ms`, async () => {
      const { maxDelayMs } = await runLink(rateKbps, roundTripMs);
      assert.ok(maxDelayMs < 200, `${maxDelayMs} ms`);
    });
  }
}

for (const roundTripMs of [60, 120, 200]) {
  for (const delayMs of [0, 250, 500, 4000]) {
    test(`delays speech under 200 ms when a path of ${roundTripMs} ms slows ${delayMs} ms after the press`, async () => {
      const encodeFrame = createEncoder(5000 - delayMs);
      const { maxDelayMs } = await runLink(5000, roundTripMs, 300, encodeFrame);
      assert.ok(maxDelayMs < 200, `${maxDelayMs} ms`);
    });
  }

  test(`sends most frames during speech on a fast path of ${roundTripMs} ms`, async () => {
    const { frameCount } = await runLink(5000, roundTripMs, 5000, createEncoder(0));
    assert.ok(frameCount > 225, `${frameCount} frames`);
  });
}

for (const { cause, encodeFrame } of [
  { cause: "a keyframe", encodeFrame: createEncoder(1000, 5000) },
  { cause: "video that precedes the press", encodeFrame: createEncoder(5200) },
]) {
  test(`known issue exports-4: ${cause} queues past the voice deadline when a long path slows`, async () => {
    const { maxDelayMs } = await runLink(5000, 120, 300, encodeFrame);
    assert.throws(
      () => assert.ok(maxDelayMs < 400, `${maxDelayMs} ms`),
      assert.AssertionError,
      "exports-4 is fixed; make this a plain assertion",
    );
  });
}

for (const [roundTripMs, expectedShare] of [
  [120, 0.45],
  [200, 0.3],
]) {
  test(`encodes ${expectedShare} of the bitrate during speech at ${roundTripMs} ms, and all of it afterwards`, () => {
    const rateShare = new FrameWindow(createLink(roundTripMs).connection).getSpeechRateShare();
    const encodeFrame = createEncoder(0);
    for (const [share, expected] of [
      [1, 1],
      [rateShare, expectedShare],
      [1, 1],
    ]) {
      let byteCount = 0;
      for (let index = 1; index <= 300; index++) byteCount += encodeFrame(33 * index, share);
      const actualShare = byteCount / (300 * 5000);
      assert.ok(Math.abs(actualShare / expected - 1) < 0.1, `${actualShare}, not ${expected}`);
    }
  });
}

test("keeps the full bitrate during speech on a short or unmeasured path", () => {
  for (const roundTripMs of [0, 30, Infinity]) {
    assert.equal(new FrameWindow(createLink(roundTripMs).connection).getSpeechRateShare(), 1);
  }
});

test("forgets the frames of a closed connection", async () => {
  const { connection, calls } = createLink(0);
  const frameWindow = new FrameWindow(connection);
  const frames = [frameWindow.trackFrame(), frameWindow.trackFrame()];
  assert.ok(frameWindow.isFull);

  calls.forEach(({ reject }) => reject(new ApiError({ reason: "disconnected", message: "" })));
  await Promise.all(frames);

  assert.ok(!frameWindow.isFull);
});
