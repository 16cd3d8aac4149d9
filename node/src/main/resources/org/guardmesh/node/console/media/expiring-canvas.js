import { scheduleThrottledTimeout } from "../api/clock.js";
/** @import {DeviceClock} from "../api/device-clock.js" */
/** @import {Delivery, MediaFrame} from "../api/types.d.ts" */

/** A picture is removed this long before its deadline, to cover timer and display delay. */
const DISPLAY_MARGIN_MS = 50;
const EXPIRY_CHECK_INTERVAL_MS = 250;

/** A canvas that is blank whenever its picture would be past the deadline. */
export class ExpiringCanvas {
  /** @type {(MediaFrame & Delivery) | undefined} */
  shownFrame;

  #canvas;
  #getClock;
  #onExpired;
  #cancelCheck = () => {};

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {() => DeviceClock} getClock
   * @param {() => void} onExpired runs after a picture is removed for its age
   */
  constructor(canvas, getClock, onExpired) {
    this.#canvas = canvas;
    this.#getClock = getClock;
    this.#onExpired = onExpired;
  }

  /**
   * Takes ownership of `bitmap`, and returns whether it was in time to be shown.
   * @param {ImageBitmap} bitmap
   * @param {MediaFrame & Delivery} frame
   */
  showPicture(bitmap, frame) {
    const displayTimeMs = this.#getDisplayTimeMs(frame);
    if (displayTimeMs <= 0) {
      bitmap.close();
      return false;
    }
    // The layout takes the aspect ratio from the canvas's attributes, not from its bitmap.
    const { width, height } = bitmap;
    if (this.#canvas.width !== width || this.#canvas.height !== height) {
      Object.assign(this.#canvas, { width, height });
    }
    this.#canvas.getContext("bitmaprenderer")?.transferFromImageBitmap(bitmap);
    this.shownFrame = frame;
    this.#scheduleCheck(frame, displayTimeMs);
    return true;
  }

  clearPicture() {
    this.#cancelCheck();
    this.shownFrame = undefined;
    this.#canvas.getContext("bitmaprenderer")?.transferFromImageBitmap(null);
  }

  /** Returns an upper bound on the age of the picture, if there is one. */
  getAgeMs() {
    return this.shownFrame && -this.#getClock().getRemainingMs(this.shownFrame.captureTimeUs);
  }

  /** @param {Delivery} frame */
  #getDisplayTimeMs(frame) {
    return this.#getClock().getRemainingMs(frame.deadlineUs) - DISPLAY_MARGIN_MS;
  }

  /**
   * Polls as well as waiting for the deadline, because timers do not count suspend.
   * @param {Delivery} frame
   * @param {number} displayTimeMs
   */
  #scheduleCheck(frame, displayTimeMs) {
    this.#cancelCheck();
    const delayMs = Math.min(displayTimeMs, EXPIRY_CHECK_INTERVAL_MS);
    this.#cancelCheck = scheduleThrottledTimeout(() => this.#checkExpiry(frame), delayMs);
  }

  /** @param {Delivery} frame */
  #checkExpiry(frame) {
    const displayTimeMs = this.#getDisplayTimeMs(frame);
    if (displayTimeMs > 0) {
      this.#scheduleCheck(frame, displayTimeMs);
    } else {
      this.clearPicture();
      this.#onExpired();
    }
  }
}
