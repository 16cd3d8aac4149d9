import { getAuthorKey } from "../alerts/alert-log.js";
import { listActiveResponders } from "../alerts/incident-records.js";
import { isHeard } from "../api/contacts.js";
import { fillSlots, getSlot } from "../ui/dom.js";
import { ANSWER_LABELS, formatCount, formatNames, formatTitle } from "../ui/labels.js";
import { renderAlert } from "./alert-row.js";
import { getLeadAlert } from "./incidents.js";
import { getRepeatKey } from "./wall-state.js";
/** @import {IncidentChange, IncidentRecord} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {Incident} from "./incidents.js" */
/** @import {WallState} from "./wall-state.js" */

const MAX_NAME_COUNT = 2;

/**
 * Shows an incident in one row, which has the state of its longest waiting emergency.
 * @param {Session} session
 * @param {WallState} state
 * @param {HTMLElement} row
 * @param {Incident} incident
 */
export function renderIncident(session, state, row, incident) {
  const { log, outbox, roster, voicePlayer } = session;
  const { alerts, record } = incident;
  const lead = getLeadAlert(incident);
  const waitingCount = alerts.filter(
    (alert) => !log.findAcknowledgement(alert) && !outbox.hasResponse("acknowledge", alert),
  ).length;
  const isGroup = alerts.some((alert) => getRepeatKey(alert) !== getRepeatKey(lead));
  renderAlert(session, state, row, lead, isGroup ? describeGroup(incident) : {});
  row.ariaCurrent = String(
    state.selectedAlert && state.findIncident(state.selectedAlert) === incident,
  );
  row.classList.toggle("group", isGroup);
  row.classList.toggle("waiting", waitingCount > 0);
  row.classList.toggle("routine", !alerts.some(({ emergency }) => emergency));
  const silentCount = countSilentGuards(session, incident);
  const hasRefusal = record?.responders.some(
    ({ active, status }) => active && status === "cannot_go",
  );
  getSlot(row, "response").classList.toggle("warning", silentCount > 0 || hasRefusal === true);
  const talker = voicePlayer.getTalkers().find(({ talkgroup }) => talkgroup === record?.talkgroup);
  const action = isGroup ? `Acknowledge ${waitingCount}` : "Acknowledge";
  fillSlots(row, {
    acknowledge: waitingCount > 0 ? action : "",
    response: [
      talker ? `${roster.getName(talker.source)} speaks` : "",
      silentCount > 0 ? `${formatCount(silentCount, "guard")} not heard` : "",
      record?.owner ? `Owner: ${describeOwner(record.owner)}` : "",
      record?.share ? "Shared" : "",
      ...(record ? countResponders(record) : []),
    ]
      .filter(Boolean)
      .join(" · "),
  });
}

/** @param {IncidentChange} owner */
export function describeOwner({ text, sender_name }) {
  return text || sender_name;
}

/**
 * The guards' own words come first, newest first, and otherwise their names.
 * @param {Incident} incident
 */
function describeGroup({ alerts }) {
  const names = [
    ...new Map(alerts.map((alert) => [getAuthorKey(alert), alert.sender_name])).values(),
  ];
  const zones = [...Map.groupBy(alerts, ({ sender_zone }) => sender_zone)];
  const [zone] = zones.sort(([, a], [, b]) => b.length - a.length)[0];
  const count = alerts.every(({ emergency }) => emergency)
    ? formatCount(alerts.length, "emergency", "emergencies")
    : formatCount(alerts.length, "alert");
  const texts = alerts
    .map((alert) => alert.text || (formatTitle(alert) === "Emergency" ? "" : formatTitle(alert)))
    .filter(Boolean);
  return {
    title: `${count} · ${zone}`,
    text: [...new Set(texts.reverse())].join(" · "),
    origin: formatNames(names, MAX_NAME_COUNT),
  };
}

/** @param {IncidentRecord} record */
function countResponders({ responders }) {
  return Object.entries(ANSWER_LABELS).flatMap(([status, label]) => {
    const count = responders.filter((guard) => guard.active && guard.status === status).length;
    return count > 0 ? [`${count} ${label}`] : [];
  });
}

/**
 * Counts the devices of the incident's guards and responders that have stopped reporting.
 * @param {Session} session
 * @param {Incident} incident
 */
function countSilentGuards(session, { alerts, record }) {
  const { roster } = session;
  const deviceIds = new Set([
    ...alerts.filter(({ emergency }) => emergency).map((alert) => roster.findAuthorDeviceId(alert)),
    ...listActiveResponders(record).map((responder) => roster.findHeldDevice(responder)?.id),
  ]);
  return [...deviceIds].filter((id) => findSilentContact(session, id)).length;
}

/**
 * Returns the contact of a device that has stopped reporting, unless this screen's outage explains that.
 * @param {Session} session
 * @param {number | undefined} deviceId
 */
export function findSilentContact({ contacts, sync }, deviceId) {
  const contact = contacts.findAgedContact(deviceId ?? 0);
  return isHeard(contact) || sync.staleReason || sync.mayLackReports ? undefined : contact;
}
