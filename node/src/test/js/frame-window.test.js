import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as flushPromises } from "node:timers/promises";
import { ApiError } from "#console/api/connection.js";
import { FrameWindow } from "#console/media/frame-window.js";
import { createLog } from "./fixtures.js";
/** @import {TestContext} from "node:test" */

/** @param {number} roundTripMs */
function createLink(roundTripMs) {
  const { connection, calls } = createLog();
  const clock = { getLowerBoundUs: () => 0, getUpperBoundUs: () => 1000 * roundTripMs };
  return { connection: Object.assign(connection, { clock }), calls };
}

/**
 * Offers 300 frames of 5,000 bytes at 30 a second to a FIFO link.
 * @param {TestContext} context
 * @param {number} rateKbps
 * @param {number} [roundTripMs] of the idle link
 * @param {number} [laterRateKbps] from the fifth second on
 * @param {boolean} [isSendingSpeech] whether the frames have the size that speech allows
 */
async function runLink(
  context,
  rateKbps,
  roundTripMs = 0,
  laterRateKbps = rateKbps,
  isSendingSpeech = false,
) {
  const { connection, calls } = createLink(roundTripMs);
  const frameWindow = new FrameWindow(connection);
  /** @type {number[]} */
  const arrivalTimesMs = [];
  let [nowMs, replyCount, maxDelayMs] = [0, 0, 0];
  context.mock.method(performance, "now", () => nowMs);
  for (; nowMs < 300 * 33; nowMs += 33) {
    while (arrivalTimesMs[replyCount] + roundTripMs <= nowMs) calls[replyCount++].resolve({});
    await flushPromises();
    if (frameWindow.isFull) continue;
    const rateShare = isSendingSpeech ? frameWindow.getSpeechRateShare() : 1;
    const transferMs = (40_000 * rateShare) / (nowMs < 5000 ? rateKbps : laterRateKbps);
    const arrivalMs = Math.max(nowMs, ...arrivalTimesMs) + transferMs;
    arrivalTimesMs.push(arrivalMs);
    // The first round trip has not been measured yet.
    if (nowMs > 1000) maxDelayMs = Math.max(maxDelayMs, arrivalMs - nowMs);
    frameWindow.trackFrame();
  }
  return { frameCount: arrivalTimesMs.length, maxDelayMs };
}

test("skips no frame on a fast link", async (context) => {
  assert.equal((await runLink(context, 5000)).frameCount, 300);
});

for (const rateKbps of [800, 250]) {
  test(`keeps video moving, and its queue under 200 ms, at ${rateKbps} kbps`, async (context) => {
    const { frameCount, maxDelayMs } = await runLink(context, rateKbps);
    assert.ok(maxDelayMs < 200, `${maxDelayMs} ms`);
    assert.ok(frameCount * 4 > rateKbps * 0.8, `${frameCount} frames`);
  });
}

for (const roundTripMs of [120, 200]) {
  test(`sends most frames on a fast link with a round trip of ${roundTripMs} ms`, async (context) => {
    const { frameCount } = await runLink(context, 5000, roundTripMs);
    assert.ok(frameCount > 225, `${frameCount} frames`);
  });

  for (const rateKbps of [1250, 800, 250]) {
    test(`queues under 200 ms at ${rateKbps} kbps and ${roundTripMs} ms`, async (context) => {
      const { maxDelayMs } = await runLink(context, rateKbps, roundTripMs);
      assert.ok(maxDelayMs < 200, `${maxDelayMs} ms`);
    });
  }
}

for (const roundTripMs of [60, 120, 200]) {
  test(`delays speech under 200 ms when a path of ${roundTripMs} ms slows`, async (context) => {
    const { maxDelayMs } = await runLink(context, 5000, roundTripMs, 300, true);
    assert.ok(maxDelayMs < 200, `${maxDelayMs} ms`);
  });

  test(`sends most frames during speech on a fast path of ${roundTripMs} ms`, async (context) => {
    const { frameCount } = await runLink(context, 5000, roundTripMs, 5000, true);
    assert.ok(frameCount > 225, `${frameCount} frames`);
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
