import { isEmergency } from "../alerts/alert-log.js";
import { fillSlots, getElement, getSlot, setState } from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { ListView } from "../ui/list-view.js";
import { describeProgress, describeQueuedState, getQueuedSubmissions } from "../ui/progress.js";
import { findOwnPosition } from "./proximity.js";
/** @import {Submission} from "../alerts/outbox.js" */
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {PrivateCall} from "../ui/private-call.js" */
/** @import {LivePanel} from "./live-panel.js" */

/**
 * @typedef {object} OwnEmergency
 * @property {unknown} key
 * @property {string} state
 * @property {string} label
 * @property {() => void} cancel
 * @property {string} [detachedTitle] set if its guard and its device have parted; it is then only shown
 */

/**
 * The emergency button, and the guard's own emergencies, from the hold until command has closed
 * them or knows of their cancellation.
 * @param {Session} session
 * @param {LivePanel} livePanel
 * @param {PrivateCall} call
 * @returns {() => void} the render function
 */
export function createEmergencyPanel(session, livePanel, call) {
  const { log, outbox, roster, device, cues, sync } = session;
  /** @type {ListView<OwnEmergency>} */
  const list = new ListView("own-emergencies", {
    getKey: ({ key }) => key,
    updateRow: (row, { state, label, detachedTitle }) => {
      const isCancelling = state === "cancelling";
      setState(getSlot(row, "progress"), state);
      const ownTitle =
        livePanel.hasVideo || isCancelling ? "Your emergency" : "Your emergency · no video";
      fillSlots(row, {
        title: detachedTitle ?? ownTitle,
        progress: label || `Not acknowledged${sync.staleReason ? ", as far as known" : ""}`,
        cancel: !isCancelling && !detachedTitle,
      });
    },
    actions: { cancel: cancelEmergency },
  });
  bindHold(getElement("emergency"), raiseEmergency);
  return () => {
    list.render(listEmergencies());
    if (listActiveEmergencies().length === 0) livePanel.cancelMicrophoneRetry();
  };

  /** A repeated hold only reopens the media, unless command has answered and needs a new alarm. */
  function raiseEmergency() {
    // The node starts the feed towards command if it is publishing when the alert arrives. Neither
    // request waits for the camera to open.
    livePanel.startEmergencyMedia();
    call.endCall();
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
    return listEmergencies().filter(
      ({ state, detachedTitle }) => state !== "cancelling" && !detachedTitle,
    );
  }

  /** Returns the newest first. */
  function listEmergencies() {
    const open = new Set(log.getOpenEmergencies());
    const logged = log.entries
      .filter(isEmergency)
      .filter((entry) =>
        entry.sender === device.id
          ? open.has(entry) || log.findResolution(entry)
          : open.has(entry) && roster.findAuthorDeviceId(entry) === device.id,
      )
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
    return {
      key: entry.request_id || entry.id,
      cancel,
      detachedTitle: describeDetachment(entry),
      ...describeProgress(session, entry),
    };
  }

  /** @param {Entry} entry */
  function describeDetachment(entry) {
    if (entry.sender !== device.id) return "Your emergency, raised on another device";
    return roster.findAuthorDeviceId(entry) === device.id
      ? undefined
      : `Emergency of ${entry.sender_name}, who held this device`;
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
