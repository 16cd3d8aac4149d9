import {
  findAlertPosition,
  findNearestPost,
  getDistanceM,
  getLevel,
  isFresh,
} from "../api/positions.js";
import { formatLevelDifference, formatRadiusSuffix } from "../ui/labels.js";
import { getMapBearingDeg } from "./position-reporter.js";
/** @import {Entry, Point} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

const NEARBY_M = 75;
/** The walk that takes as long as the stairs between two levels. The node's dispatch has the same. */
const LEVEL_LENGTH_M = 25;
const COMPASS_POINTS = [
  "north",
  "north-east",
  "east",
  "south-east",
  "south",
  "south-west",
  "west",
  "north-west",
];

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
    origin: origin ?? target,
    target,
    entryPosition,
    radiusM: Math.hypot(ownPosition?.radius_m ?? 0, entryPosition?.radius_m ?? 0),
    isByPost: !ownPosition || !entryPosition || entryPosition.source === "post",
    distanceM: getDistanceM(origin ?? target, target),
    levelCount: getLevel(target) - getLevel(origin ?? target),
  };
}

/**
 * Returns the shortest walk that the radii allow, so that an uncertain position silences no alarm.
 * @param {Session} session
 * @param {Entry} entry
 */
function estimateWalkM(session, entry) {
  const { distanceM, levelCount, radiusM } = measureOffset(session, entry);
  return distanceM - Math.min(radiusM, NEARBY_M) + Math.abs(levelCount) * LEVEL_LENGTH_M;
}

/**
 * Returns the way to `entry`, such as "about 40 m ±5 m north-east, 1 level up, near gate-4".
 * @param {Session} session
 * @param {Entry} entry
 */
export function describeDistance(session, entry) {
  const { origin, target, entryPosition, distanceM, levelCount, radiusM, isByPost } = measureOffset(
    session,
    entry,
  );
  const distance = `about ${Math.round(distanceM)}\u00a0m`;
  const isDirectionKnown = !isByPost && radiusM > 0 && distanceM > radiusM;
  return [
    distance + formatRadiusSuffix(radiusM) + (isByPost ? " if at post" : ""),
    isDirectionKnown ? formatDirectionSuffix(origin, target) : "",
    formatLevelDifference(levelCount),
    entryPosition?.radius_m ? formatLandmarkSuffix(session, target) : "",
  ].join("");
}

/**
 * @param {Point} origin
 * @param {Point} target
 */
function formatDirectionSuffix(origin, target) {
  const mapBearingDeg = getMapBearingDeg();
  if (mapBearingDeg === null) return "";
  const turnCount =
    Math.atan2(target.x_m - origin.x_m, target.y_m - origin.y_m) / (2 * Math.PI) +
    mapBearingDeg / 360;
  const pointCount = COMPASS_POINTS.length;
  return ` ${COMPASS_POINTS.at(Math.round(turnCount * pointCount) % pointCount)}`;
}

/**
 * Names the zone of the nearest post, which a guard can find without a compass.
 * @param {Session} session
 * @param {Point} target
 */
function formatLandmarkSuffix({ roster }, target) {
  const zone = findNearestPost(roster.guards, target)?.zone;
  return zone ? `, near ${zone}` : "";
}

/**
 * Returns whether `alert` is in this zone or within 75 m.
 * @param {Session} session
 * @param {Entry} alert
 */
export function isNearby(session, alert) {
  return (
    alert.sender_zone === session.roster.getZone(session.device.id) ||
    estimateWalkM(session, alert) <= NEARBY_M
  );
}

/**
 * Returns other guards' open emergencies that are nearby, newest first.
 * @param {Session} session
 */
export function getNearbyEmergencies(session) {
  const { log, roster, device } = session;
  return log
    .getOpenEmergencies()
    .filter((alert) => alert.sender !== device.id && roster.findAuthorDeviceId(alert) !== device.id)
    .filter((alert) => isNearby(session, alert))
    .reverse();
}
