import { OPENING_TYPE } from "../alerts/alert-log.js";
import { isHeard } from "../api/contacts.js";
import { fillSlots, getSlot, setState } from "../ui/dom.js";
import {
  PENDING_CHANGE_NOTICE,
  describeTime,
  describeWait,
  formatLevelSuffix,
  formatTitle,
} from "../ui/labels.js";
import { describeProgress } from "../ui/progress.js";
import { describeAlertLocation } from "./alert-location.js";
import { ESCALATION_DELAY_MS } from "./escalation.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {WallState} from "./wall-state.js" */

/**
 * Shows one alert with its own sender, time and outcome, and returns the state of its progress.
 * @param {Session} session
 * @param {WallState} wallState
 * @param {HTMLElement} root has the slots `title`, `text`, `origin` and `progress`
 * @param {Entry} alert
 * @param {{title?: string, text?: string, origin?: string}} [labels] shown in place of its own
 */
export function renderAlert(session, wallState, root, alert, labels) {
  const position = wallState.findPosition(alert);
  const holdCount = wallState.listRepeats(alert).length;
  const { state, label, caveat } = describeProgress(session, alert);
  const warning = caveat || describeAbsence(session, alert, state);
  const level = formatLevelSuffix(session.roster, position ?? alert.post);
  const isWaiting = alert.emergency && state === "open";
  const waitMs = session.sync.getAgeMs(alert);
  const isEscalated = isWaiting && waitMs >= ESCALATION_DELAY_MS;
  const qualifier = state === "open" && session.sync.mayLackResponses ? ", as far as known" : "";
  root.dataset.sender = String(alert.sender);
  setState(root, isWaiting ? "emergency" : state);
  setState(getSlot(root, "progress"), isEscalated ? "escalated" : warning ? "undelivered" : state);
  fillSlots(root, {
    title: `${formatTitle(alert)} · ${alert.sender_name}${holdCount > 1 ? ` · held ${holdCount} times` : ""}`,
    text: alert.text,
    origin: `${alert.type === OPENING_TYPE && alert.subject ? alert.subject : describeAlertLocation(session.roster, alert, position, "")}${level} · ${describeTime(alert)}`,
    progress: isEscalated
      ? `Unanswered for ${describeWait(alert, waitMs)}${qualifier}`
      : [label || `Not acknowledged${qualifier}`, warning].filter(Boolean).join(". "),
    ...labels,
  });
  return state;
}

/**
 * Warns that the guard may not have seen an acknowledgement.
 * @param {Session} session
 * @param {Entry} alert
 * @param {string} state of its progress
 */
function describeAbsence({ contacts, roster }, alert, state) {
  if (state !== "acknowledged") return "";
  const deviceId = roster.findAuthorDeviceId(alert);
  if (deviceId === undefined) return "The guard has signed out";
  if (roster.findDevice(deviceId)?.suspended) {
    const caveat = contacts.hasPendingChange(deviceId) ? `. ${PENDING_CHANGE_NOTICE}` : "";
    return `The guard's device is suspended${caveat}`;
  }
  const contact = contacts.byId?.get(deviceId);
  return contact && !isHeard(contact) ? "The guard is out of contact" : "";
}
