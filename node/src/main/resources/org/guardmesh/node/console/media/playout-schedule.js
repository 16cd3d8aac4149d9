/** The delay before a talker's first frame, while the jitter is unknown. */
const INITIAL_MARGIN_MS = 50;
/** The lead that the slowest recent frame should have. */
const MARGIN_MS = 25;
/** The audio thread needs this much notice to start a frame on time. */
const MIN_LEAD_MS = 5;
/** The buffer shrinks by the lead that no frame of this period needed. */
const WINDOW_MS = 200;
/** A pause is shortened inaudibly. Without one, at most one frame is dropped in this period. */
const AUDIBLE_DROP_INTERVAL_MS = 100;

/**
 * The jitter buffer of one talker, as start times on the audio clock. Frames play back to back,
 * with silence for missing ones. An underrun lengthens the buffer; a deadline or surplus drops a
 * frame and so shortens it. See journal/design/browser-voice.md.
 */
export class PlayoutSchedule {
  #nextNumber = 0;
  #nextStartMs = -Infinity;
  #windowEndMs = -Infinity;
  #minLeadMs = 0;
  #surplusMs = 0;
  #lastDropMs = -Infinity;

  /**
   * Returns when to start a frame, which must end by its deadline, or undefined to drop it.
   * @param {{number: number, durationMs: number, deadlineMs: number, isQuiet: boolean}} frame
   * @param {number} nowMs
   */
  scheduleFrame({ number, durationMs, deadlineMs, isQuiet }, nowMs) {
    const latestStartMs = deadlineMs - durationMs;
    const isFirst = this.#nextStartMs === -Infinity;
    const missingCount = isFirst ? 0 : Math.max(0, number - this.#nextNumber);
    this.#nextNumber = number + 1;
    let startMs = Math.min(this.#nextStartMs + missingCount * durationMs, latestStartMs);
    if (startMs < nowMs + MIN_LEAD_MS) {
      startMs = Math.min(nowMs + (isFirst ? INITIAL_MARGIN_MS : MARGIN_MS), latestStartMs);
    }
    if (startMs < Math.max(nowMs + MIN_LEAD_MS, this.#nextStartMs)) return undefined;

    this.#updateSurplus(startMs - nowMs, nowMs);
    const mayDrop = isQuiet || nowMs - this.#lastDropMs >= AUDIBLE_DROP_INTERVAL_MS;
    if (mayDrop && this.#surplusMs >= (isQuiet ? 1 : 2) * durationMs) {
      this.#surplusMs -= durationMs;
      this.#minLeadMs -= durationMs;
      this.#lastDropMs = nowMs;
      this.#nextStartMs = startMs;
      return undefined;
    }
    this.#nextStartMs = startMs + durationMs;
    return startMs;
  }

  /**
   * @param {number} leadMs how early a frame has arrived
   * @param {number} nowMs
   */
  #updateSurplus(leadMs, nowMs) {
    if (nowMs >= this.#windowEndMs) {
      this.#surplusMs = this.#minLeadMs - MARGIN_MS;
      this.#minLeadMs = leadMs;
      this.#windowEndMs = nowMs + WINDOW_MS;
    }
    this.#minLeadMs = Math.min(this.#minLeadMs, leadMs);
    this.#surplusMs = Math.min(this.#surplusMs, leadMs - MARGIN_MS);
  }
}
