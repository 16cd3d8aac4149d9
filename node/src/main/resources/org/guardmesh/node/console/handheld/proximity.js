import { findAlertPosition, getDistanceM, isFresh } from "../api/positions.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

const NEARBY_M = 75;

/**
 * Returns this device's reported position, unless it is stale.
 * @param {Session} session
 */
export function findOwnPosition({ connection }) {
  const position = connection.status?.position;
  return position && isFresh(position) ? position : undefined;
}

/**
 * Returns the distance to `entry`. Each end is a reported position, or else the assigned post.
 * @param {Session} session
 * @param {Entry} entry
 */
export function estimateDistanceM(session, entry) {
  const origin = findOwnPosition(session) ?? session.roster.findDevice(session.device.id)?.post;
  return origin ? getDistanceM(origin, findAlertPosition(entry, 0) ?? entry.post) : 0;
}

/**
 * @param {Session} session
 * @param {Entry} entry
 */
export function describeDistance(session, entry) {
  return `about ${Math.round(estimateDistanceM(session, entry))}\u00a0m`;
}

/**
 * Returns other devices' open emergencies in this zone or within 75 m, newest first.
 * @param {Session} session
 */
export function getNearbyEmergencies(session) {
  const { log, roster, device } = session;
  return log
    .getOpenEmergencies()
    .filter(({ sender }) => sender !== device.id)
    .filter(
      (alert) =>
        alert.sender_zone === roster.getZone(device.id) ||
        estimateDistanceM(session, alert) <= NEARBY_M,
    )
    .reverse();
}
