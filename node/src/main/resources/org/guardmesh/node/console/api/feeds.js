/** @import {Entry} from "./types.d.ts" */

const MAX_DEVICE_ID = 0xffff;
const SHOW_TYPE_PATTERN = /^feed\/([1-9]\d{0,7})$/;

/** @param {number} source */
export function isFixedCamera(source) {
  return source > MAX_DEVICE_ID;
}

/**
 * Returns the type of an order that opens the feed `source` for its recipients.
 * @param {number} source
 */
export function formatShowType(source) {
  return `feed/${source}`;
}

/**
 * Returns the source that `order` opens, if any.
 * @param {Pick<Entry, "type">} order
 */
export function findShownSource({ type }) {
  const match = SHOW_TYPE_PATTERN.exec(type);
  return match ? Number(match[1]) : undefined;
}
