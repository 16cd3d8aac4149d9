/** A tile gets a new picture at least this often, well within the 1.5 s that one may be shown. */
const MAX_INTERVAL_MS = 400;

/**
 * Limits the time that one feed spends on converting pictures, which costs several times their
 * decoding without a GPU. A slow screen then shows fewer pictures a second, instead of late ones.
 */
export class PictureBudget {
  coreShare = 1;
  #dueMs = -Infinity;

  /** @param {number} nowMs */
  isDue(nowMs) {
    return this.coreShare >= 1 || nowMs >= this.#dueMs;
  }

  /**
   * Records a conversion.
   * @param {number} startMs
   * @param {number} endMs
   */
  addPicture(startMs, endMs) {
    this.#dueMs = startMs + Math.min(MAX_INTERVAL_MS, (endMs - startMs) / this.coreShare);
  }
}
