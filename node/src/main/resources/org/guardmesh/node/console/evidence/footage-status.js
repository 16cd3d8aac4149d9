import { setNotice } from "../ui/dom.js";
/** @import {EvidenceState} from "./evidence-state.js" */
/** @import {Evidence} from "./types.d.ts" */

/** A radio call is below this, so that the notice does not appear and vanish with each one. */
const MIN_SHOWN_BYTES = 500_000;

/**
 * Tells a guard that the handheld holds footage that no recorder has signed for, or has lost some.
 * @param {EvidenceState} evidence
 * @returns {() => void} the render function
 */
export function createFootageStatus(evidence) {
  return () => setNotice("footage-status", evidence.value ? describeFootage(evidence.value) : "");
}

/** @param {Evidence} evidence */
function describeFootage({ footage }) {
  return [
    footage.error && `Footage is not being saved: ${footage.error}.`,
    footage.bytes >= MIN_SHOWN_BYTES &&
      `${Math.round(footage.bytes / 1e6)} MB of footage on this device awaits upload.`,
    footage.evicted_clip_count > 0 && "Storage was full: the oldest footage was deleted.",
  ]
    .filter(Boolean)
    .join(" ");
}
