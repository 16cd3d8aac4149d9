import { getMonotonicTimeMs, scheduleTimeout } from "../api/clock.js";

/** A device that the system has muted or lost can stay open and deliver nothing. */
const STALL_TIMEOUT_MS = 5000;

/**
 * Yields a track's pictures or audio blocks with the monotonic time of their capture, until
 * the track ends or stalls. The consumer closes each one.
 * @template {VideoFrame | AudioData} Data
 * @param {MediaStreamTrack} track
 * @param {number} maxBufferSize beyond which the oldest unread items are dropped
 * @returns {AsyncGenerator<[Data, number]>}
 */
export async function* readTrack(track, maxBufferSize) {
  /** @type {ReadableStream<Data>} */
  const items = new MediaStreamTrackProcessor({ track, maxBufferSize }).readable;
  // Timestamps have an arbitrary origin. The promptest delivery so far locates it.
  let originMs = Infinity;
  const startWatchdog = () => scheduleTimeout(() => track.stop(), STALL_TIMEOUT_MS);
  let cancelWatchdog = startWatchdog();
  for await (const data of items) {
    cancelWatchdog();
    const timestampMs = data.timestamp / 1000;
    originMs = Math.min(originMs, getMonotonicTimeMs() - timestampMs);
    yield [data, originMs + timestampMs];
    cancelWatchdog = startWatchdog();
  }
}
