// What the roll call and the map say of a guard's device.
import { isHeard } from "../api/contacts.js";
import { describePosition, formatDuration } from "../ui/labels.js";
/** @import {Contact} from "../api/types.d.ts" */

const LOW_BATTERY_PERCENT = 20;

/** The states of {@link getHealth}, worst first. */
export const HEALTH_STATES = ["missing", "unheard", "no-page", "degraded", "present"];

/**
 * A guard can be reached only through an open page, so a running node alone is not contact.
 * @param {Contact | undefined} contact
 */
export function isReachable(contact) {
  return isHeard(contact) && contact?.page_open !== false;
}

/** @param {Contact | undefined} contact */
export function hasLowBattery(contact) {
  return (contact?.battery_percent ?? 100) <= LOW_BATTERY_PERCENT;
}

/** @param {Contact | undefined} contact */
export function hasDiskFault(contact) {
  return (contact?.disk ?? "ok") !== "ok";
}

/** @param {Contact | undefined} contact */
export function getHealth(contact) {
  if (!contact) return "unheard";
  if (!isHeard(contact)) return "missing";
  if (!isReachable(contact)) return "no-page";
  return hasLowBattery(contact) || hasDiskFault(contact) ? "degraded" : "present";
}

/**
 * @param {Contact | undefined} contact
 * @param {{mayBeCutOff?: boolean, mayLackReports?: boolean}} [sync] the state of the screen itself
 */
export function describeContact(contact, { mayBeCutOff, mayLackReports } = {}) {
  if (!contact) return "not heard from";
  if (!contact.in_contact && !mayLackReports)
    return `out of contact for ${formatDuration(contact.silence_ms)}`;
  const age = `${formatDuration(contact.silence_ms)} ago`;
  if (mayBeCutOff || !isHeard(contact)) return `last heard ${age}`;
  return `${isReachable(contact) ? "in contact" : "no page open"} ${age}`;
}

/** @param {Contact | undefined} contact */
export function describeLocation(contact) {
  return contact?.position ? describePosition(contact.position) : "no position";
}
