import { getMonotonicTimeMs } from "../api/clock.js";
/** @import {CueName, Cues} from "./cues.js" */

/**
 * @typedef {object} Alarm
 * @property {CueName} cueName
 * @property {string} title for the tab, while there are items
 * @property {() => {id: string}[]} getItems
 * @property {() => number} [getRepeatIntervalMs] without it, each item sounds once
 */

/**
 * Sounds for what is open, not for what arrives, so a reload, a restart or a time out of contact
 * silences nothing. A cue that the browser blocks is played as soon as it allows sound.
 */
export class Alarms {
  /** Set while the page hides every item. What is still open afterwards sounds again. */
  isMuted = false;

  #cues;
  /** @type {(Alarm & {announcedIds: Set<string>, playedAtMs: number})[]} */
  #alarms = [];

  /** @param {Cues} cues */
  constructor(cues) {
    this.#cues = cues;
  }

  /** @param {Alarm} alarm */
  addAlarm(alarm) {
    this.#alarms.push({ ...alarm, announcedIds: new Set(), playedAtMs: -Infinity });
  }

  /** Sounds each alarm that has a new item or is due to repeat. Returns the titles of those with items. */
  updateAlarms() {
    return this.#alarms.flatMap((alarm) => {
      if (this.isMuted) alarm.announcedIds.clear();
      const items = this.isMuted ? [] : alarm.getItems();
      const isRepeatDue =
        getMonotonicTimeMs() - alarm.playedAtMs > (alarm.getRepeatIntervalMs?.() ?? Infinity);
      const isDue = items.some(({ id }) => isRepeatDue || !alarm.announcedIds.has(id));
      if (isDue && this.#cues.play(alarm.cueName)) {
        alarm.announcedIds = new Set(items.map(({ id }) => id));
        alarm.playedAtMs = getMonotonicTimeMs();
      }
      return items.length > 0 ? [alarm.title] : [];
    });
  }
}
