import { OPEN_MICROPHONE_MS } from "../api/roster.js";
/** @import {Entry} from "../api/types.d.ts" */

/** A mix of more open microphones than this is unintelligible on a handheld. */
const MAX_CHANNEL_COUNT = 3;

/**
 * Returns the emergencies whose channels a handheld plays. A new one replaces the oldest, unless
 * that one's microphone is still open: in a mass emergency, the newest change many times a second,
 * so that no sentence is heard, and each builds a tree to every guard nearby.
 * @template {Pick<Entry, "sender" | "created_at_ms">} T
 * @param {T[]} emergencies in order of arrival
 */
export function selectAudibleEmergencies(emergencies) {
  /** @type {T[]} */
  let audible = [];
  for (const alert of emergencies) {
    audible = audible.filter(({ sender }) => sender !== alert.sender);
    // A device with a wrong clock is heard too, hence the absolute difference.
    if (
      audible.length === MAX_CHANNEL_COUNT &&
      Math.abs(alert.created_at_ms - audible[0].created_at_ms) >= OPEN_MICROPHONE_MS
    ) {
      audible.shift();
    }
    if (audible.length < MAX_CHANNEL_COUNT) audible.push(alert);
  }
  return audible;
}
