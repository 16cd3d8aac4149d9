import { findAlertPosition, getDistanceM, getLevel, isFresh } from "../api/positions.js";
import { formatLevelDifference } from "../ui/labels.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

const NEARBY_M = 75;
/** The walk that takes as long as the stairs between two levels. The node's dispatch has the same. */
const LEVEL_LENGTH_M = 25;

/**
 * Returns this device's reported position, unless it is stale.
 * @param {Session} session
 */
export function findOwnPosition({ connection }) {
  const position = connection.status?.position;
  return position && isFresh(position) ? { ...position, level: getLevel(position) } : undefined;
}

/**
 * Returns the way to `entry`. Each end is a reported position, or else the assigned post.
 * @param {Session} session
 * @param {Entry} entry
 */
function measureOffset(session, entry) {
  const ownPosition = findOwnPosition(session);
  // An order's position is its destination at any age, and its post is that of the screen.
  const entryPosition = entry.kind === "order" ? entry.position : findAlertPosition(entry, 0);
  const origin = ownPosition ?? session.roster.findDevice(session.device.id)?.post;
  const target = entryPosition ?? entry.post;
  return {
    isByPost: !ownPosition || !entryPosition || entryPosition.source === "post",
    distanceM: getDistanceM(origin ?? target, target),
    levelCount: getLevel(target) - getLevel(origin ?? target),
  };
}

/**
 * @param {Session} session
 * @param {Entry} entry
 */
function estimateWalkM(session, entry) {
  const { distanceM, levelCount } = measureOffset(session, entry);
  return distanceM + Math.abs(levelCount) * LEVEL_LENGTH_M;
}

/**
 * @param {Session} session
 * @param {Entry} entry
 */
export function describeDistance(session, entry) {
  const { distanceM, levelCount, isByPost } = measureOffset(session, entry);
  const basis = isByPost ? " by post" : "";
  return `about ${Math.round(distanceM)}\u00a0m${basis}${formatLevelDifference(levelCount)}`;
}

/**
 * Returns other guards' open emergencies in this zone or within 75 m, newest first.
 * @param {Session} session
 */
export function getNearbyEmergencies(session) {
  const { log, roster, device } = session;
  return log
    .getOpenEmergencies()
    .filter((alert) => alert.sender !== device.id && roster.findAuthorDeviceId(alert) !== device.id)
    .filter(
      (alert) =>
        alert.sender_zone === roster.getZone(device.id) ||
        estimateWalkM(session, alert) <= NEARBY_M,
    )
    .reverse();
}
