import { getMonotonicTimeMs } from "../api/clock.js";
import { setNotice } from "../ui/dom.js";
/** @import {EvidenceState} from "./evidence-state.js" */
/** @import {Evidence} from "./types.d.ts" */

/** More than this is shown at once. */
const MIN_SHOWN_BYTES = 500_000;

/** A radio call is uploaded within this time of its end, so the notice does not flash with each. */
const UPLOAD_DELAY_MS = 6000;

/**
 * Tells a guard that the handheld holds footage that no recorder has signed for, or has lost some.
 * @param {EvidenceState} evidence
 * @returns {() => void} the render function
 */
export function createFootageStatus(evidence) {
  let bytes = 0;
  let changedMs = -Infinity;
  let isFirstReport = true;
  return () => {
    const { value } = evidence;
    if (value) {
      if (!isFirstReport && value.footage.bytes > bytes) changedMs = getMonotonicTimeMs();
      bytes = value.footage.bytes;
      isFirstReport = false;
    }
    setNotice(
      "footage-status",
      value ? describeFootage(value, getMonotonicTimeMs() - changedMs) : "",
    );
  };
}

/**
 * @param {Evidence} evidence
 * @param {number} waitedMs the time since the stored footage last grew
 */
export function describeFootage({ footage, recorders }, waitedMs) {
  const isLarge = footage.bytes >= MIN_SHOWN_BYTES;
  const isDelayed =
    waitedMs >= UPLOAD_DELAY_MS || !recorders.some(({ state }) => state === "recording");
  const size = isLarge
    ? `${Math.round(footage.bytes / 1e6)} MB`
    : `${Math.ceil(footage.bytes / 1e3)} kB`;
  return [
    footage.error && `Footage is not being saved: ${footage.error}.`,
    (isLarge || (footage.bytes > 0 && isDelayed)) &&
      `${size} of footage on this device awaits upload.`,
    footage.evicted_clip_count > 0 && "Storage was full: the oldest footage was deleted.",
  ]
    .filter(Boolean)
    .join(" ");
}
