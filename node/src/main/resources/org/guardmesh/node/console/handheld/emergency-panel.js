import { isEmergency } from "../alerts/alert-log.js";
import { StoredValue } from "../api/stored-value.js";
import { fillSlots, getElement, getSlot, setState } from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { ListView } from "../ui/list-view.js";
import { describeProgress, describeQueuedState, getQueuedSubmissions } from "../ui/progress.js";
import { createManDownPanel } from "./man-down-panel.js";
import { findOwnPosition } from "./proximity.js";
/** @import {Submission} from "../alerts/outbox.js" */
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {PrivateCall} from "../ui/private-call.js" */
/** @import {EmergencyCache, EmergencyProgress} from "./emergency-cache.js" */
/** @import {LivePanel} from "./live-panel.js" */
/** @import {NoticeList} from "./notice-list.js" */
/** @import {OwnIncidents} from "./own-incidents.js" */

/** An older emergency has its own row, so that the False alarm of a new hold does not cancel it. */
const MAX_REPEAT_AGE_MS = 10 * 60_000;
const NOTICE_TOPIC = "emergency";

/**
 * @typedef {object} OwnEmergency
 * @property {unknown} key
 * @property {string} state
 * @property {string} label
 * @property {() => void} cancel
 * @property {string} [staffId] who raised it
 * @property {Entry} [entry]
 * @property {string} [detachedTitle] set if its guard and its device have parted; it is then only shown
 */

/**
 * The emergency button, and the guard's own emergencies, from the hold until command has closed
 * them or knows of their cancellation.
 * @param {Session} session
 * @param {LivePanel} livePanel
 * @param {PrivateCall} call
 * @param {EmergencyCache} cache
 * @param {NoticeList} notices
 * @param {OwnIncidents} incidents
 * @returns {() => void} the render function
 */
export function createEmergencyPanel(session, livePanel, call, cache, notices, incidents) {
  const { log, outbox, roster, device, cues, sync, connection } = session;
  /** @type {Submission | undefined} On a slow link it leaves the outbox before the log has it. */
  let awaitedAlert;
  /** Whether this tab has seen an emergency of this device, and not yet its end. */
  const hadEmergency = new StoredValue(sessionStorage, "had-emergency", false);
  /** @type {ListView<OwnEmergency>} */
  const list = new ListView("own-emergencies", {
    getKey: ({ key }) => key,
    updateRow: (row, { state, label, detachedTitle, entry }) => {
      const isCancelling = state === "cancelling";
      setState(getSlot(row, "progress"), state);
      const ownTitle =
        livePanel.hasVideo || isCancelling ? "Your emergency" : "Your emergency · no video";
      const isAnonymous = entry && !entry.sender_staff_id && getHolderId();
      fillSlots(row, {
        title: detachedTitle ?? (isAnonymous ? "Emergency raised here before sign-in" : ownTitle),
        progress: label || `Not acknowledged${sync.staleReason ? ", as far as known" : ""}`,
        responders: isCancelling ? "" : describeHelp(),
        cancel: !isCancelling && !detachedTitle,
      });
    },
    actions: { cancel: cancelEmergency },
  });
  bindHold(getElement("emergency"), () => raiseEmergency("emergency", ""));
  const renderManDown = createManDownPanel(session, raiseEmergency);
  return () => {
    renderManDown();
    const emergencies = listEmergencies();
    // Repeated holds share a row, which has the progress of the last.
    list.render([...Map.groupBy(emergencies, getRowKey).values()].map(([newest]) => newest));
    const hasChannel = emergencies.some(
      ({ state, entry }) => state !== "cancelling" && (!entry || entry.sender === device.id),
    );
    if (
      awaitedAlert &&
      (awaitedAlert.isExpired || log.findRequest(device.id, awaitedAlert.requestId))
    ) {
      awaitedAlert = undefined;
    }
    if (hasChannel || awaitedAlert) {
      if (!hadEmergency.value) notices.removeNotice(NOTICE_TOPIC);
      hadEmergency.value ||= true;
    } else if (hadEmergency.value && (log.isCurrent || emergencies.length > 0)) {
      endEmergency();
    }
  };

  /** The device's last emergency is closed, by this page, another one or command. */
  function endEmergency() {
    hadEmergency.value = false;
    livePanel.stop();
    const last = log.entries.findLast((entry) => isEmergency(entry) && entry.sender === device.id);
    const resolution = last && log.findResolution(last);
    if (last && resolution && resolution.sender !== device.id) {
      const text = `${describeProgress(session, last).label}. Camera and microphone are off.`;
      notices.showNotice(NOTICE_TOPIC, "Your emergency is closed", text);
    }
  }

  /**
   * @param {string} type
   * @param {string} text
   */
  function raiseEmergency(type, text) {
    // The node starts the feed towards command if it is publishing when the alert arrives. Neither
    // request waits for the camera to open.
    livePanel.startEmergencyMedia();
    call.endCall();
    hadEmergency.value = true;
    notices.removeNotice(NOTICE_TOPIC);
    // Every hold is an alert: this page cannot know whether command has answered an earlier one.
    awaitedAlert = outbox.submit({
      kind: "alert",
      type,
      text,
      emergency: true,
      position: findOwnPosition(session),
    });
    cues.play("sent");
  }

  /** @param {OwnEmergency} emergency */
  function cancelEmergency(emergency) {
    listEmergencies()
      .filter((other) => other.key !== emergency.key && getRowKey(other) === getRowKey(emergency))
      .forEach(({ cancel }) => cancel());
    emergency.cancel();
    awaitedAlert = undefined;
    if (listActiveEmergencies().length === 0) {
      hadEmergency.value = false;
      livePanel.stop();
    }
  }

  /** Help for an incident is sent to one of its guards, who may be a neighbor. */
  function describeHelp() {
    const own = log
      .getOpenEmergencies()
      .filter(
        (alert) => alert.sender === device.id || roster.findAuthorDeviceId(alert) === device.id,
      );
    return incidents.describeResponders(own);
  }

  function getHolderId() {
    return roster.findDevice(device.id)?.staff_id ?? "";
  }

  /**
   * Returns a key that the present holder's recent holds share, if command has answered all or none.
   * @param {OwnEmergency} emergency
   */
  function getRowKey({ key, state, detachedTitle, staffId = "", entry }) {
    const isRecentHold =
      !detachedTitle &&
      staffId === getHolderId() &&
      (!entry || connection.getAgeMs(entry) < MAX_REPEAT_AGE_MS);
    if (!isRecentHold) return key;
    return ["acknowledged", "cancelling"].includes(state) ? state : "unanswered";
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
      .map((entry) => ({ entry, ...describeProgress(session, entry) }));
    const queued = getQueuedSubmissions(session).filter(
      ({ draft, isExpired }) => isEmergency(draft) && !isExpired,
    );
    return [
      ...cache.mergeEmergencies(logged).map(describeEntry),
      ...queued.map(describeSubmission),
    ].reverse();
  }

  /**
   * @param {EmergencyProgress} progress
   * @returns {OwnEmergency}
   */
  function describeEntry({ entry, state, label }) {
    const cancel = () => outbox.cancelEntry(entry);
    return {
      key: entry.request_id || entry.id,
      cancel,
      detachedTitle: describeDetachment(entry),
      staffId: entry.sender_staff_id,
      entry,
      state,
      label,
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
      staffId: submission.author?.staff_id,
      state: submission.isWithdrawn ? "cancelling" : "sending",
      label: describeQueuedState(session, submission),
      cancel: () => outbox.withdraw(submission),
    };
  }
}
