// The wording that both pages share.
import { EVERYONE, isCallChannel, isEmergencyChannel, parseDeviceList } from "../api/roster.js";
/** @import {Roster} from "../api/roster.js" */
/** @import {Entry, ReportedPosition} from "../api/types.d.ts" */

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
/** A sender's time that is further than this from the time of receipt is shown beside it. */
const MAX_TIME_DIFFERENCE_MS = 60_000;

/**
 * Formats a date and time, with the year if it is not the current one.
 * @param {number} wallTimeMs can be any value, as a sender's clock can
 */
export function formatTime(wallTimeMs) {
  const date = new Date(wallTimeMs);
  if (Number.isNaN(date.getTime())) return "Invalid time";
  return (date.getFullYear() === new Date().getFullYear() ? TIME_FORMAT : OTHER_YEAR_FORMAT).format(
    date,
  );
}

/**
 * Gives the time at which this device received `entry`. The sender's time is only quoted, because a
 * delay and a wrong clock look the same.
 * @param {Entry} entry
 */
export function describeTime({ received_at_ms, created_at_ms, late }) {
  const time = formatTime(received_at_ms) + (late ? " (arrived late)" : "");
  return Math.abs(received_at_ms - created_at_ms) > MAX_TIME_DIFFERENCE_MS
    ? `received ${time}, dated ${formatTime(created_at_ms)} by its sender`
    : time;
}

/** @param {ReportedPosition} position */
export function describePosition({ source, age_ms }) {
  return `${source} position, ${formatDuration(age_ms)} old`;
}

/**
 * Names the recipients of an order.
 * @param {Roster} roster
 * @param {string} subject
 */
export function describeAudience(roster, subject) {
  const names = parseDeviceList(subject)?.map((id) => roster.getName(id));
  return names?.join(", ") ?? (subject === EVERYONE ? "everyone" : subject);
}

/** @param {string} talkgroup */
export function describeTalkgroup(talkgroup) {
  if (isCallChannel(talkgroup)) return "private call";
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
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {{type?: string, emergency?: boolean}} alert */
export function formatTitle({ type = "", emergency }) {
  const name = type.replaceAll("_", " ").replace(/^./, (letter) => letter.toUpperCase());
  if (!emergency) return name || "Alert";
  return name && type !== "emergency" ? `Emergency: ${name}` : "Emergency";
}
