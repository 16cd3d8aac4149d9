import { getMonotonicTimeMs } from "../api/clock.js";
import { ignoreDisconnection } from "../api/connection.js";
/** @import {Connection} from "../api/connection.js" */

const MAX_FRAME_COUNT = 2;
/** After a longer round trip, a second frame in the link would leave speech too little time. */
const MAX_ROUND_TRIP_MS = 150;
const FRAME_INTERVAL_MS = 33;
/** For each reply that shows no queue. A faster growth would outrun TCP's own window. */
const PATH_FRAME_INCREMENT = 0.25;
const MAX_QUEUE_DELAY_MS = 80;
/** Speech must survive a sudden fall of the link to this share of the video's rate: 300 kbps. */
const MIN_LINK_RATE_SHARE = 0.25;
/** The part of a voice frame's 400 ms for its queue and the path, whose whole round trip counts. */
const MAX_SPEECH_DELAY_MS = 250;
const MAX_SPEECH_QUEUE_DELAY_MS = 150;

/**
 * Limits the video frames in a phone's link to its node, where speech and alerts queue behind them.
 * The page cannot see that queue, so the reply to a request behind each frame shows its arrival.
 */
export class FrameWindow {
  #connection;
  #frameCount = 0;
  #roundTripMs = 0;
  /** How many further frames may be in transit on a long path that is fast enough for them. */
  #pathFrameCount = 0;

  /** @param {Connection} connection */
  constructor(connection) {
    this.#connection = connection;
  }

  get isFull() {
    const queuedFrameCount = this.#frameCount - Math.floor(this.#pathFrameCount);
    return queuedFrameCount >= (this.#roundTripMs > MAX_ROUND_TRIP_MS ? 1 : MAX_FRAME_COUNT);
  }

  /**
   * Returns the share of the video's bitrate that is safe during speech. No reply shows that a long
   * path has slowed until its whole window is in the link, so those frames must be small.
   */
  getSpeechRateShare() {
    const idleRoundTripMs = this.#getIdleRoundTripMs();
    const pathFrameCount = Math.floor(idleRoundTripMs / FRAME_INTERVAL_MS);
    if (!Number.isFinite(pathFrameCount) || pathFrameCount < 1) return 1;
    const windowMs = (MAX_FRAME_COUNT + pathFrameCount) * FRAME_INTERVAL_MS;
    const queueDelayMs = Math.min(
      MAX_SPEECH_QUEUE_DELAY_MS,
      Math.max(0, MAX_SPEECH_DELAY_MS - idleRoundTripMs),
    );
    return MIN_LINK_RATE_SHARE * (1 + queueDelayMs / windowMs);
  }

  /** Counts the frame that was just sent, until the node has read it or the connection closes. */
  async trackFrame() {
    const sentAtMs = getMonotonicTimeMs();
    this.#frameCount++;
    await this.#connection.call("get_clock").catch(ignoreDisconnection);
    this.#frameCount--;
    this.#roundTripMs = getMonotonicTimeMs() - sentAtMs;
    this.#updatePathFrameCount();
  }

  /** The bounds are one least round trip apart, or infinite until a new connection has a sample. */
  #getIdleRoundTripMs() {
    const { clock } = this.#connection;
    return (clock.getUpperBoundUs() - clock.getLowerBoundUs()) / 1000;
  }

  #updatePathFrameCount() {
    const idleRoundTripMs = this.#getIdleRoundTripMs();
    const delayMs = this.#roundTripMs - idleRoundTripMs;
    if (!Number.isFinite(delayMs) || delayMs > MAX_QUEUE_DELAY_MS) {
      this.#pathFrameCount = Math.floor(this.#pathFrameCount / 2);
    } else if (delayMs <= FRAME_INTERVAL_MS) {
      const maxCount = Math.min(idleRoundTripMs, this.#roundTripMs) / FRAME_INTERVAL_MS;
      this.#pathFrameCount = Math.min(
        Math.max(0, maxCount),
        this.#pathFrameCount + PATH_FRAME_INCREMENT,
      );
    }
  }
}
