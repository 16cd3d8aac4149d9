const GRAVITY_M_S2 = 9.81;
const MAX_FREE_FALL_M_S2 = 0.6 * GRAVITY_M_S2;
const MIN_IMPACT_M_S2 = 2.5 * GRAVITY_M_S2;
/** An impact is a fall if it follows a drop within this time. */
const MAX_FALL_DURATION_MS = 1000;
/** A fall is followed by stillness if the device comes to rest within this time. */
const MAX_SETTLING_MS = 5000;
const STILLNESS_AFTER_FALL_MS = 10_000;
const STILLNESS_MS = 5 * 60_000;
/** About 3 degrees of tilt. */
const MIN_MOVEMENT_M_S2 = 0.5;
/** Uninterrupted movement for this long shows that a person carries the device. A tap does not. */
const MIN_CARRIED_MS = 3000;
const MAX_MOVEMENT_INTERVAL_MS = 1500;
/** A hidden page gets no samples, and that is no stillness. */
const MAX_SAMPLE_INTERVAL_MS = 2000;

/** @typedef {{x: number, y: number, z: number}} Acceleration including gravity, in m/s² */

/**
 * Recognizes a fall that the guard does not get up from, and long stillness of a device that was
 * carried. A device on a desk, or with a sensor that reports a constant, has never been.
 */
export class ManDownDetector {
  /** @type {Acceleration} The acceleration at the last movement. */
  #reference = { x: 0, y: 0, z: 0 };
  #movedAtMs = -Infinity;
  #sampledAtMs = -Infinity;
  #droppedAtMs = -Infinity;
  #fellAtMs = -Infinity;
  #movingSinceMs = Infinity;
  #wasCarried = false;

  /**
   * Starts measuring stillness again.
   * @param {number} timeMs
   */
  reset(timeMs) {
    this.#movedAtMs = timeMs;
    this.#movingSinceMs = timeMs;
    this.#fellAtMs = -Infinity;
  }

  /** Reports no stillness until the device has been carried again. */
  disarmStillness() {
    this.#wasCarried = false;
  }

  /**
   * @param {Acceleration} acceleration
   * @param {number} timeMs
   * @returns {"fall" | "stillness" | undefined} what holds at `timeMs`
   */
  addSample({ x, y, z }, timeMs) {
    if (timeMs - this.#sampledAtMs > MAX_SAMPLE_INTERVAL_MS) this.reset(timeMs);
    this.#sampledAtMs = timeMs;
    const magnitude = Math.hypot(x, y, z);
    if (magnitude < MAX_FREE_FALL_M_S2) this.#droppedAtMs = timeMs;
    if (magnitude > MIN_IMPACT_M_S2 && timeMs - this.#droppedAtMs <= MAX_FALL_DURATION_MS) {
      this.#fellAtMs = timeMs;
    }
    const reference = this.#reference;
    if (Math.hypot(x - reference.x, y - reference.y, z - reference.z) > MIN_MOVEMENT_M_S2) {
      this.#reference = { x, y, z };
      if (timeMs - this.#movedAtMs > MAX_MOVEMENT_INTERVAL_MS) this.#movingSinceMs = timeMs;
      this.#movedAtMs = timeMs;
      this.#wasCarried ||= timeMs - this.#movingSinceMs >= MIN_CARRIED_MS;
    }
    const stillMs = timeMs - this.#movedAtMs;
    const hasFallen = this.#movedAtMs - this.#fellAtMs <= MAX_SETTLING_MS;
    if (hasFallen && stillMs >= STILLNESS_AFTER_FALL_MS) return "fall";
    return this.#wasCarried && stillMs >= STILLNESS_MS ? "stillness" : undefined;
  }
}
