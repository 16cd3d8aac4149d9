// An alert names its sender's assigned zone, which is its location only near the sender's post.
import { getDistanceM } from "../api/positions.js";
/** @import {Entry, Point} from "../api/types.d.ts" */

const MAX_POST_DISTANCE_M = 15;

/**
 * Returns a phrase such as "in stand-a", or "44 m from post (assigned to stand-a)".
 * @param {Entry} alert
 * @param {Point} [position] the reported position of `alert`, if any
 * @param {string} [zonePrefix] precedes a zone that is the location
 */
export function describeAlertLocation({ post, sender_zone }, position = post, zonePrefix = "in ") {
  const distanceM = getDistanceM(post, position);
  return distanceM > MAX_POST_DISTANCE_M
    ? `${Math.round(distanceM)} m from post (assigned to ${sender_zone})`
    : zonePrefix + sender_zone;
}
