import { getMonotonicTimeMs, getLocalWallTimeMs } from "./clock.js";

const MAX_DRIFT = 200e-6;

/** @typedef {{monotonicMs: number, wallMs: number}} LocalTime */
/** @typedef {{deviceUs: number, at: LocalTime}} Sample */

/** @returns {LocalTime} */
export function readLocalTime() {
  return { monotonicMs: getMonotonicTimeMs(), wallMs: getLocalWallTimeMs() };
}

/** Upper and lower bounds on the node's monotonic clock, from `get_clock` round trips. */
export class DeviceClock {
  /** @type {Sample | undefined} */
  #upper;
  /** @type {Sample | undefined} */
  #lower;

  /** Discards all samples, because a restarted node's clock has a new origin. */
  reset() {
    this.#upper = this.#lower = undefined;
  }

  /**
   * Records that the device clock read `deviceUs` at some time between `sent` and `received`.
   * @param {number} deviceUs
   * @param {LocalTime} sent
   * @param {LocalTime} received
   */
  addSample(deviceUs, sent, received) {
    const upperUs = this.getUpperBoundUs(sent);
    if (deviceUs < upperUs || deviceUs > this.getUpperBoundUs(received)) {
      this.#upper = { deviceUs, at: sent };
    }
    if (deviceUs > this.getLowerBoundUs(received)) {
      this.#lower = { deviceUs, at: received };
    }
  }

  /** Returns the time to compare deadlines with. Without a sample, every deadline has passed. */
  getUpperBoundUs(now = readLocalTime()) {
    if (!this.#upper) return Infinity;
    const { deviceUs, at } = this.#upper;
    // getMonotonicTimeMs() can stop during suspend, which the wall clock counts. A forward step of
    // the wall clock only loosens the bound until the next sample.
    const elapsedMs = Math.max(now.monotonicMs - at.monotonicMs, now.wallMs - at.wallMs);
    return deviceUs + elapsedMs * 1000 * (1 + MAX_DRIFT);
  }

  /** Returns the time to stamp captured media with. */
  getLowerBoundUs(now = readLocalTime()) {
    if (!this.#lower) return -Infinity;
    const { deviceUs, at } = this.#lower;
    return deviceUs + (now.monotonicMs - at.monotonicMs) * 1000 * (1 - MAX_DRIFT);
  }

  /**
   * Returns a lower bound on the milliseconds until `deadlineUs`; negative once it has passed.
   * @param {number} deadlineUs
   */
  getRemainingMs(deadlineUs) {
    return (deadlineUs - this.getUpperBoundUs()) / 1000;
  }
}
