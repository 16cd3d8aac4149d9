import { ignoreDisconnection } from "../api/connection.js";
/** @import {Connection} from "../api/connection.js" */

const MAX_FRAME_COUNT = 2;
/** After a longer round trip, a second frame in the link would leave speech too little time. */
const MAX_ROUND_TRIP_MS = 150;

/**
 * Limits the video frames in a phone's link to its node, where speech and alerts queue behind them.
 * The page cannot see that queue, so the reply to a request behind each frame shows its arrival.
 */
export class FrameWindow {
  #connection;
  #frameCount = 0;
  #roundTripMs = 0;

  /** @param {Connection} connection */
  constructor(connection) {
    this.#connection = connection;
  }

  get isFull() {
    return this.#frameCount >= (this.#roundTripMs > MAX_ROUND_TRIP_MS ? 1 : MAX_FRAME_COUNT);
  }

  /** Counts the frame that was just sent, until the node has read it or the connection closes. */
  async trackFrame() {
    const sentAtMs = performance.now();
    this.#frameCount++;
    await this.#connection.call("get_clock").catch(ignoreDisconnection);
    this.#frameCount--;
    this.#roundTripMs = performance.now() - sentAtMs;
  }
}
