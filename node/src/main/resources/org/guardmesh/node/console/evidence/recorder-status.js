import { getElement, setNotice, setState } from "../ui/dom.js";
/** @import {Session} from "../ui/session.js" */
/** @import {EvidenceState} from "./evidence-state.js" */
/** @import {Recorder} from "./types.d.ts" */

/** About an hour of six feeds. */
const LOW_SPACE_MIB = 4096;

const FAULT_LABELS = { disk_full: "disk full", disk_error: "disk failing", offline: "not heard" };

/**
 * Shows on the wall who records, and warns when a recorder has a fault or nobody records.
 * @param {Session} session
 * @param {EvidenceState} evidence
 * @returns {() => void} the render function
 */
export function createRecorderStatus({ roster, device, sync }, evidence) {
  return () => {
    const recorders = evidence.value?.recorders;
    if (!recorders || (sync.isOutOfSync && !recorders.some(({ id }) => id === device.id))) {
      setState(getElement("recorder-status"), "warning");
      return setNotice("recorder-status", "Recorders: unknown");
    }
    const isRecording = recorders.some(({ state }) => state === "recording");
    // A recorder that this screen does not hear may still be recording.
    const isKnown = recorders.length > 0 && recorders.every(({ state }) => state !== "offline");
    const warning = isKnown ? "NOT RECORDING" : "NO KNOWN RECORDING";
    const names = recorders.map(
      (recorder) => roster.getName(recorder.id) + describeFault(recorder),
    );
    setNotice(
      "recorder-status",
      `${isRecording ? "Recording" : warning}: ${names.join(", ") || "no recorder heard"}`,
    );
    const hasFault = recorders.some(describeFault);
    setState(getElement("recorder-status"), !isRecording ? "error" : hasFault ? "warning" : "ok");
  };
}

/** @param {Recorder} recorder */
function describeFault({ state, free_mib }) {
  if (state !== "recording") return ` (${FAULT_LABELS[state]})`;
  return free_mib < LOW_SPACE_MIB ? ` (${free_mib} MiB left)` : "";
}
