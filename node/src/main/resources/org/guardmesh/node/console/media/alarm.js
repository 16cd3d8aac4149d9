/** @import {CueName, Cues} from "./cues.js" */

/**
 * Sounds for what is open, not for what arrives, so a reload, a restart or a time out of contact
 * silences nothing. A cue that the browser blocks is played as soon as it allows sound.
 */
export class Alarm {
  #cues;
  #cueName;
  /** @type {Set<string>} */
  #announcedIds = new Set();
  #playedAtMs = -Infinity;

  /**
   * @param {Cues} cues
   * @param {CueName} cueName
   */
  constructor(cues, cueName) {
    this.#cues = cues;
    this.#cueName = cueName;
  }

  /**
   * Sounds if one of `items` is new, and every `repeatIntervalMs` while there are any.
   * @param {{id: string}[]} items
   * @param {number} repeatIntervalMs
   */
  update(items, repeatIntervalMs = Infinity) {
    const isRepeatDue = performance.now() - this.#playedAtMs > repeatIntervalMs;
    const isDue = items.some(({ id }) => isRepeatDue || !this.#announcedIds.has(id));
    if (!isDue || !this.#cues.play(this.#cueName)) return;
    this.#announcedIds = new Set(items.map(({ id }) => id));
    this.#playedAtMs = performance.now();
  }
}
