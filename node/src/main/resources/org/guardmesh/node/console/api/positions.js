/** @import {Contact, Device, Entry, Point, ReportedPosition} from "./types.d.ts" */

/** A position that is older than this is shown as stale. The node's dispatch has the same limit. */
const MAX_FRESH_AGE_MS = 120_000;

/** @param {ReportedPosition | null | undefined} position */
export function isFresh(position) {
  return Boolean(position && position.age_ms <= MAX_FRESH_AGE_MS);
}

/** @param {Point} point */
export function getLevel({ level = 0 }) {
  return level;
}

/**
 * Returns the horizontal distance.
 * @param {Point} first
 * @param {Point} second
 */
export function getDistanceM(first, second) {
  return Math.hypot(first.x_m - second.x_m, first.y_m - second.y_m);
}

/**
 * Returns the guard whose post is nearest to `point`, on its level if that has any.
 * @param {Device[]} guards
 * @param {Point} point
 * @returns {Device | undefined}
 */
export function findNearestPost(guards, point) {
  const sameLevel = guards.filter(({ post }) => getLevel(post) === getLevel(point));
  const candidates = sameLevel.length > 0 ? sameLevel : guards;
  return candidates.reduce(
    (nearest, guard) =>
      getDistanceM(guard.post, point) < getDistanceM(nearest.post, point) ? guard : nearest,
    candidates[0],
  );
}

/**
 * Returns the reported position of an alert with its present age, or undefined if only the post is
 * known. A position that was already stale when the alert was raised does not count.
 * @param {Entry} alert
 * @param {number} alertAgeMs
 * @param {Contact} [contact] the sender's, for an open emergency, which follows its guard
 * @returns {ReportedPosition | undefined}
 */
export function findAlertPosition({ position }, alertAgeMs, contact) {
  return [position && { ...position, age_ms: position.age_ms + alertAgeMs }, contact?.position]
    .flatMap((candidate) => candidate ?? [])
    .filter(({ age_ms }) => age_ms <= alertAgeMs + MAX_FRESH_AGE_MS)
    .sort((a, b) => a.age_ms - b.age_ms)
    .at(0);
}
