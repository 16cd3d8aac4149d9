// An alert names its sender's assigned zone, which its reported position can contradict.
import { findNearestPost, getDistanceM } from "../api/positions.js";
/** @import {Roster} from "../api/roster.js" */
/** @import {Entry, Point, ReportedPosition} from "../api/types.d.ts" */

/** A position is outside a zone if another zone has a post that is nearer by more than this. */
const ZONE_MARGIN_M = 10;

/**
 * Returns a phrase such as "in stand-a", or "44 m from post (assigned to stand-a)".
 * For a position with a radius, the latter is "near stand-b, 44 m from post".
 * @param {Roster} roster
 * @param {Entry} alert
 * @param {Point & Partial<ReportedPosition>} [position] the reported position of `alert`, if any
 * @param {string} [zonePrefix] precedes a zone that is the location
 */
export function describeAlertLocation(
  { guards },
  { post, sender_zone },
  position = post,
  zonePrefix = "in ",
) {
  const distanceM = getDistanceM(post, position);
  const getMinDistanceM = (/** @type {{post: Point}[]} */ devices) =>
    devices.reduce(
      (minM, device) => Math.min(minM, getDistanceM(device.post, position)),
      distanceM,
    );
  const isOutsideZone =
    distanceM > ZONE_MARGIN_M &&
    getMinDistanceM(guards.filter(({ zone }) => zone === sender_zone)) >
      getMinDistanceM(guards) + ZONE_MARGIN_M;
  if (!isOutsideZone) return zonePrefix + sender_zone;
  const zone = position.radius_m && findNearestPost(guards, position)?.zone;
  const displacement = `${Math.round(distanceM)} m from post`;
  return zone ? `near ${zone}, ${displacement}` : `${displacement} (assigned to ${sender_zone})`;
}
