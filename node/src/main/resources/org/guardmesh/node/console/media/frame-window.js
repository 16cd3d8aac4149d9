import { ignoreDisconnection } from "../api/connection.js";
/** @import {Connection} from "../api/connection.js" */

const MAX_FRAME_COUNT = 2;
/** After a longer round trip, a second frame in the link would leave speech too little time. */
const MAX_ROUND_TRIP_MS = 150;
const FRAME_INTERVAL_MS = 33;
/** For each reply that shows no queue. A faster growth would outrun TCP's own window. */
const PATH_FRAME_INCREMENT = 0.25;
const MAX_QUEUE_DELAY_MS = 80;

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

  /** Counts the frame that was just sent, until the node has read it or the connection closes. */
  async trackFrame() {
    const sentAtMs = performance.now();
    this.#frameCount++;
    await this.#connection.call("get_clock").catch(ignoreDisconnection);
    this.#frameCount--;
    this.#roundTripMs = performance.now() - sentAtMs;
    this.#updatePathFrameCount();
  }

  #updatePathFrameCount() {
    const { clock } = this.#connection;
    // The bounds are one least round trip apart, or infinite until a new connection has a sample.
    const idleRoundTripMs = (clock.getUpperBoundUs() - clock.getLowerBoundUs()) / 1000;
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
