import { setClock } from "#console/api/clock.js";

/** Replaces the console's clock with one that only the test advances, and returns it. */
export function installVirtualClock() {
  const clock = new VirtualClock();
  setClock(clock);
  return clock;
}

class VirtualClock {
  /** The wall clock minus the monotonic clock. A change is a step of the wall clock. */
  wallOffsetMs = Date.UTC(2030, 0, 1);

  #nowMs = 0;
  /** @type {Set<{dueMs: number, callback: () => void}>} */
  #timeouts = new Set();

  getMonotonicTimeMs() {
    return this.#nowMs;
  }

  getLocalWallTimeMs() {
    return this.#nowMs + this.wallOffsetMs;
  }

  /**
   * @param {() => void} callback
   * @param {number} delayMs
   */
  scheduleTimeout(callback, delayMs) {
    const timeout = { dueMs: this.#nowMs + Math.max(0, delayMs), callback };
    this.#timeouts.add(timeout);
    return () => this.#timeouts.delete(timeout);
  }

  scheduleThrottledTimeout = this.scheduleTimeout;

  /** @param {number} durationMs in which each timeout runs at its due time */
  advance(durationMs) {
    const endMs = this.#nowMs + durationMs;
    for (;;) {
      const [next] = [...this.#timeouts].sort((first, second) => first.dueMs - second.dueMs);
      if (!next || next.dueMs > endMs) break;
      this.#timeouts.delete(next);
      this.#nowMs = next.dueMs;
      next.callback();
    }
    this.#nowMs = endMs;
  }
}
