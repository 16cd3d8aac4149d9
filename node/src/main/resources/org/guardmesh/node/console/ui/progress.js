// What has happened to a record, in words that claim no more than the page knows.
import { FALSE_ALARM, WITHDRAWN } from "../alerts/alert-log.js";
import { getLocalWallTimeMs } from "../api/clock.js";
import { formatDuration } from "./labels.js";
/** @import {Submission} from "../alerts/outbox.js" */
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "./session.js" */

const DELIVERY_LABELS = {
  unknown: "Checking delivery",
  sending: "Sending",
  saved: "Saved nearby, command not reached",
  delivered: "Delivered to command",
};
const CANCELLING = { state: "cancelling", label: "Cancelling: command does not know yet" };
const CHECKING_CANCELLATION = { state: "cancelling", label: "Cancelled here: checking delivery" };

/**
 * Returns the furthest state of an alert or order: empty for another device's unanswered alert.
 * @param {Session} session
 * @param {Entry} entry
 * @returns {{state: string, label: string, caveat?: string}} `caveat` is that of {@link describeNonDelivery}
 */
export function describeProgress(session, entry) {
  const { log, outbox, deliveries, contacts, device } = session;
  const isOwnAlert = entry.sender === device.id && device.role === "guard";
  const resolution = log.findResolution(entry);
  if (resolution) {
    if (isOwnAlert && resolution.sender === device.id) {
      const status = deliveries.getStatus(resolution);
      if (status === "unknown") return CHECKING_CANCELLATION;
      if (status !== "delivered") return CANCELLING;
    }
    return {
      state: "resolved",
      label: describeResolution(entry, resolution),
      caveat: describeNonDelivery(session, resolution),
    };
  }
  if (isOwnAlert && outbox.hasResponse("resolve", entry)) return CANCELLING;
  const acknowledgement = log.findAcknowledgement(entry);
  if (acknowledgement) {
    return {
      state: "acknowledged",
      label: `Acknowledged by ${describeOperator(acknowledgement)}`,
      caveat: describeNonDelivery(session, acknowledgement),
    };
  }
  if (!isOwnAlert) return { state: "open", label: "" };
  const state = deliveries.getStatus(entry);
  const isStranded = state === "sending" && contacts.isIsolated;
  return {
    state,
    label: isStranded ? "Not delivered yet: nobody is reached" : DELIVERY_LABELS[state],
  };
}

/**
 * Returns a caveat for a record of this screen that no other device is known to have, or else an empty string.
 * @param {Session} session
 * @param {Entry} record
 */
export function describeNonDelivery({ device, sync }, record) {
  if (device.role !== "screen" || record.sender !== device.id || sync.isShared(record)) return "";
  return sync.staleReason ? "Not delivered, as far as this screen knows" : "Sending";
}

/**
 * Returns the drafts that the log does not show yet. A withdrawn one is left out once the node has
 * shown that it does not have it.
 * @param {Session} session
 */
export function getQueuedSubmissions({ outbox, log, device }) {
  return outbox
    .getSubmissions()
    .filter(({ requestId }) => !log.findRequest(device.id, requestId))
    .filter(({ isWithdrawn, isAbsent }) => !(isWithdrawn && (isAbsent || log.isCurrent)));
}

/**
 * Says why a draft of {@link getQueuedSubmissions} has not left the device.
 * @param {Session} session
 * @param {Submission} submission
 */
export function describeQueuedState(
  { connection },
  { isWithdrawn, isExpired, isTransmitted, refusal, createdAtMs, author, draft },
) {
  if (isWithdrawn) return "Cancelling: the node may already have sent it";
  if (isExpired) {
    // An old alert may have been delivered, and have expired since.
    const isUncertain = !connection.isOpen || draft.kind === "alert";
    const outcome = isTransmitted && isUncertain ? "May not have been sent" : "Not sent";
    return `${outcome}: written ${formatDuration(getLocalWallTimeMs() - createdAtMs)} ago${author ? ` by ${author.name}` : ""}`;
  }
  const reason = connection.isOpen
    ? (refusal ?? "the node has not stored it")
    : "the node is not running";
  return `Not saved yet: ${reason}. Retrying.`;
}

/**
 * @param {Entry} entry
 * @param {Entry} resolution
 */
function describeResolution({ kind }, resolution) {
  if (resolution.type === FALSE_ALARM) return "False alarm";
  if (resolution.type === "incident_closed") return "Ended with its incident";
  if (resolution.type === WITHDRAWN) return `Withdrawn by ${describeOperator(resolution)}`;
  return `${kind === "order" ? "Ended" : "Resolved"} by ${describeOperator(resolution)}`;
}

/** @param {Entry} response */
function describeOperator({ text, sender_name }) {
  return text ? `${text} (${sender_name})` : sender_name;
}
