// The wording that both pages share.
import { getLocalWallTimeMs } from "../api/clock.js";
import { getLevel } from "../api/positions.js";
import {
  EVERYONE,
  isCallChannel,
  isEmergencyChannel,
  isIncidentTalkgroup,
  parseDeviceList,
} from "../api/roster.js";
/** @import {Addressing, Roster} from "../api/roster.js" */
/** @import {Entry, Point, ReportedPosition} from "../api/types.d.ts" */

/** @type {Intl.DateTimeFormatOptions} */
const TIME_OPTIONS = {
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  hourCycle: "h23",
};
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, TIME_OPTIONS);
const OTHER_YEAR_FORMAT = new Intl.DateTimeFormat(undefined, { ...TIME_OPTIONS, year: "numeric" });
const COUNT_FORMAT = new Intl.NumberFormat("en");
/** A sender's time that is further than this from the time of receipt is shown beside it. */
const MAX_TIME_DIFFERENCE_MS = 60_000;
/** A longer delivery delay makes the time since receipt understate an emergency's wait. */
const MAX_UNSTATED_DELAY_MS = 5000;

/** @type {Record<string, string>} */
export const ANSWER_LABELS = {
  sent: "sent",
  on_way: "on the way",
  on_scene: "on scene",
  cannot_go: "cannot go",
};

export const PENDING_CHANGE_NOTICE = "Change may not have arrived";

export const NOT_DURABLE_NOTICE =
  "Done, but this device's disk has not stored it. A restart can undo it.";

/**
 * Formats a date and time, with the year if it is not the current one.
 * @param {number} wallTimeMs can be any value, as a sender's clock can
 */
export function formatTime(wallTimeMs) {
  const date = new Date(wallTimeMs);
  if (Number.isNaN(date.getTime())) return "Invalid time";
  return (
    date.getFullYear() === new Date(getLocalWallTimeMs()).getFullYear()
      ? TIME_FORMAT
      : OTHER_YEAR_FORMAT
  ).format(date);
}

/**
 * Gives the time at which this device received `entry`. The sender's time is only quoted, because a
 * delay and a wrong clock look the same.
 * @param {Entry} entry
 */
export function describeTime({ received_at_ms, created_at_ms, late }) {
  const time = formatTime(received_at_ms) + (late ? " (arrived late)" : "");
  const delayMs = received_at_ms - created_at_ms;
  if (Math.abs(delayMs) > MAX_TIME_DIFFERENCE_MS) {
    return `received ${time}, dated ${formatTime(created_at_ms)} by its sender`;
  }
  return delayMs > MAX_UNSTATED_DELAY_MS
    ? `received ${time}, dated ${formatDuration(delayMs)} earlier`
    : time;
}

/**
 * Formats `waitMs`, the time since the receipt of `entry`, and says so if it is dated much earlier.
 * @param {Entry} entry
 * @param {number} waitMs
 */
export function describeWait({ received_at_ms, created_at_ms }, waitMs) {
  const isDelayed = received_at_ms - created_at_ms > MAX_UNSTATED_DELAY_MS;
  return formatDuration(waitMs) + (isDelayed ? " since receipt" : "");
}

/** @param {ReportedPosition} position */
export function describePosition({ source, age_ms, radius_m }) {
  return `${source} position${formatRadiusSuffix(radius_m)}, ${formatDuration(age_ms)} old`;
}

/** @param {number | null | undefined} radiusM a position's or a distance's, if it is known */
export function formatRadiusSuffix(radiusM) {
  return radiusM ? ` ±${Math.ceil(radiusM)}\u00a0m` : "";
}

/**
 * Names the devices that hear the guard at `position` best, or returns "".
 * @param {Roster} roster
 * @param {ReportedPosition | null | undefined} position
 */
export function describeHeardBy(roster, position) {
  const names = position?.heard_by?.map((id) => roster.getName(id));
  return names ? `heard by ${names.join(", ")}` : "";
}

/**
 * Names the recipients of an order.
 * @param {Roster} roster
 * @param {Addressing} order
 */
export function describeAudience(roster, order) {
  const { subject } = order;
  if (!parseDeviceList(subject)) return subject === EVERYONE ? "everyone" : subject;
  return roster
    .getRecipients(order)
    .map(({ name }) => name)
    .join(", ");
}

/**
 * Names the level of `point`, unless the venue has no other.
 * @param {Roster} roster
 * @param {Point} point
 */
export function formatLevelSuffix({ levels }, point) {
  return levels.length > 1 || getLevel(point) !== (levels.at(0) ?? 0)
    ? `, level ${getLevel(point)}`
    : "";
}

/**
 * Returns the suffix of a horizontal distance.
 * @param {number} levelCount positive upwards
 */
export function formatLevelDifference(levelCount) {
  return levelCount
    ? `, ${formatCount(Math.abs(levelCount), "level")} ${levelCount > 0 ? "up" : "down"}`
    : "";
}

/** @param {string} talkgroup */
export function describeTalkgroup(talkgroup) {
  if (isCallChannel(talkgroup)) return "private call";
  if (isIncidentTalkgroup(talkgroup)) return "responders";
  return isEmergencyChannel(talkgroup) ? "emergency" : talkgroup;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  if (seconds < 120) return `${seconds}\u00a0s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/**
 * @param {number} count
 * @param {string} noun in the singular
 * @param {string} [plural]
 */
export function formatCount(count, noun, plural = `${noun}s`) {
  return `${COUNT_FORMAT.format(count)} ${count === 1 ? noun : plural}`;
}

/**
 * Lists the first `maxCount` of `names`, and counts the rest.
 * @param {string[]} names
 * @param {number} maxCount
 */
export function formatNames(names, maxCount) {
  const restCount = names.length - maxCount;
  const suffix = restCount > 0 ? ` and ${COUNT_FORMAT.format(restCount)} more` : "";
  return names.slice(0, maxCount).join(", ") + suffix;
}

/**
 * A direction override in `text` would also reverse what follows it, such as a name.
 * @param {string} text
 */
export function removeBidiControls(text) {
  return text.replace(/\p{Bidi_Control}/gu, "");
}

/** @param {{type?: string, emergency?: boolean}} alert */
export function formatTitle({ type = "", emergency }) {
  const name = removeBidiControls(type)
    .replaceAll("_", " ")
    .replace(/^./, (letter) => letter.toUpperCase());
  if (!emergency) return name || "Alert";
  return name && type !== "emergency" ? `Emergency: ${name}` : "Emergency";
}
