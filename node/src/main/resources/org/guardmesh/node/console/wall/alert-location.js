// An alert names its sender's assigned zone, which its reported position can contradict.
import { getDistanceM } from "../api/positions.js";
/** @import {Roster} from "../api/roster.js" */
/** @import {Entry, Point} from "../api/types.d.ts" */

/** A position is outside a zone if another zone has a post that is nearer by more than this. */
const ZONE_MARGIN_M = 10;

/**
 * Returns a phrase such as "in stand-a", or "44 m from post (assigned to stand-a)".
 * @param {Roster} roster
 * @param {Entry} alert
 * @param {Point} [position] the reported position of `alert`, if any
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
  return isOutsideZone
    ? `${Math.round(distanceM)} m from post (assigned to ${sender_zone})`
    : zonePrefix + sender_zone;
}
