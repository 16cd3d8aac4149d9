import { isEmergency } from "../alerts/alert-log.js";
import { fillSlots, getElement, getSlot, setState } from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { ListView } from "../ui/list-view.js";
import { describeProgress, describeQueuedState, getQueuedSubmissions } from "../ui/progress.js";
import { findOwnPosition } from "./proximity.js";
/** @import {Submission} from "../alerts/outbox.js" */
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {LivePanel} from "./live-panel.js" */

/** @typedef {{key: unknown, state: string, label: string, cancel: () => void}} OwnEmergency */

/**
 * The emergency button, and the guard's own emergencies, from the hold until command has closed
 * them or knows of their cancellation.
 * @param {Session} session
 * @param {LivePanel} livePanel
 * @returns {() => void} the render function
 */
export function createEmergencyPanel(session, livePanel) {
  const { log, outbox, device, cues } = session;
  /** @type {ListView<OwnEmergency>} */
  const list = new ListView("own-emergencies", {
    getKey: ({ key }) => key,
    updateRow: (row, { state, label }) => {
      const isCancelling = state === "cancelling";
      setState(getSlot(row, "progress"), state);
      fillSlots(row, {
        title:
          livePanel.isCameraOn || isCancelling ? "Your emergency" : "Your emergency · no video",
        progress: label,
        cancel: !isCancelling,
      });
    },
    actions: { cancel: cancelEmergency },
  });
  bindHold(getElement("emergency"), raiseEmergency);
  return () => list.render(listEmergencies());

  /** A repeated hold only reopens the media, unless command has answered and needs a new alarm. */
  function raiseEmergency() {
    // The node starts the feed towards command if it is publishing when the alert arrives. Neither
    // request waits for the camera to open.
    livePanel.startEmergencyMedia();
    if (listActiveEmergencies().every(({ state }) => state === "acknowledged")) {
      const position = findOwnPosition(session);
      outbox.submit({ kind: "alert", type: "emergency", emergency: true, position });
    }
    cues.play("sent");
  }

  /** @param {OwnEmergency} emergency */
  function cancelEmergency({ cancel }) {
    cancel();
    if (listActiveEmergencies().length === 0) livePanel.stop();
  }

  function listActiveEmergencies() {
    return listEmergencies().filter(({ state }) => state !== "cancelling");
  }

  /** Returns the newest first. */
  function listEmergencies() {
    const open = new Set(log.getOpenEmergencies());
    const logged = log.entries
      .filter((entry) => entry.sender === device.id && isEmergency(entry))
      .filter((entry) => open.has(entry) || log.findResolution(entry))
      .map(describeEntry)
      .filter(({ state }) => state !== "resolved");
    const queued = getQueuedSubmissions(session).filter(
      ({ draft, isExpired }) => isEmergency(draft) && !isExpired,
    );
    return [...logged, ...queued.map(describeSubmission)].reverse();
  }

  /**
   * @param {Entry} entry
   * @returns {OwnEmergency}
   */
  function describeEntry(entry) {
    const cancel = () => outbox.cancelEntry(entry);
    return { key: entry.request_id || entry.id, cancel, ...describeProgress(session, entry) };
  }

  /**
   * @param {Submission} submission
   * @returns {OwnEmergency}
   */
  function describeSubmission(submission) {
    return {
      key: submission.requestId,
      state: submission.isWithdrawn ? "cancelling" : "sending",
      label: describeQueuedState(session, submission),
      cancel: () => outbox.withdraw(submission),
    };
  }
}
