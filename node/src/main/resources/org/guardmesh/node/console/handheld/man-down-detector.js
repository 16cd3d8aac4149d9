const GRAVITY_M_S2 = 9.81;
const MAX_FREE_FALL_M_S2 = 0.6 * GRAVITY_M_S2;
const MIN_IMPACT_M_S2 = 2.5 * GRAVITY_M_S2;
/** The speed that a drop must reach. Putting a device down hard gives less than half of it. */
const MIN_FALL_SPEED_M_S = 1.3;
/** An impact is a fall if it follows a drop within this time. */
const MAX_FALL_DURATION_MS = 1000;
/** A fall is followed by stillness if the device comes to rest within this time. */
const MAX_SETTLING_MS = 5000;
/** A device that comes to rest within this time after a fall was not put down, even if it is level. */
const MAX_STRUGGLE_MS = 60_000;
const STILLNESS_AFTER_FALL_MS = 10_000;
const STILLNESS_MS = 5 * 60_000;
/** About 3 degrees of tilt. */
const MIN_MOVEMENT_M_S2 = 0.5;
/** About 5 degrees. A desk is more level than this, and a device on a body rarely is. */
const MAX_LEVEL_TILT_M_S2 = 0.85;
/** Uninterrupted movement for this long shows that a person carries the device. A tap does not. */
const MIN_CARRIED_MS = 3000;
const MAX_MOVEMENT_INTERVAL_MS = 1500;
/** A hidden page gets no samples, and that is no stillness. */
const MAX_SAMPLE_INTERVAL_MS = 2000;

/** @typedef {{x: number, y: number, z: number}} Acceleration including gravity, in m/s² */

/**
 * Recognizes a fall that the guard does not get up from, and long stillness of a device that was
 * carried and has not been put down on a level surface.
 */
export class ManDownDetector {
  /** @type {Acceleration} The acceleration at the last movement. */
  #reference = { x: 0, y: 0, z: 0 };
  #movedAtMs = -Infinity;
  #sampledAtMs = -Infinity;
  #droppedAtMs = -Infinity;
  #dropSpeedMps = 0;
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
    const intervalMs = timeMs - this.#sampledAtMs;
    this.#sampledAtMs = timeMs;
    if (intervalMs > MAX_SAMPLE_INTERVAL_MS) this.reset(timeMs);
    else this.#detectFall(Math.hypot(x, y, z), intervalMs, timeMs);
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
    const wasPutDown =
      Math.hypot(x, y) <= MAX_LEVEL_TILT_M_S2 && this.#movedAtMs - this.#fellAtMs > MAX_STRUGGLE_MS;
    return this.#wasCarried && !wasPutDown && stillMs >= STILLNESS_MS ? "stillness" : undefined;
  }

  /**
   * @param {number} magnitude of the acceleration, in m/s²
   * @param {number} intervalMs since the previous sample
   * @param {number} timeMs
   */
  #detectFall(magnitude, intervalMs, timeMs) {
    if (timeMs - this.#droppedAtMs > MAX_FALL_DURATION_MS) this.#dropSpeedMps = 0;
    if (magnitude < MAX_FREE_FALL_M_S2) {
      this.#droppedAtMs = timeMs;
      this.#dropSpeedMps += ((GRAVITY_M_S2 - magnitude) * intervalMs) / 1000;
    } else if (magnitude > MIN_IMPACT_M_S2 && this.#dropSpeedMps >= MIN_FALL_SPEED_M_S) {
      this.#fellAtMs = timeMs;
    }
  }
}
