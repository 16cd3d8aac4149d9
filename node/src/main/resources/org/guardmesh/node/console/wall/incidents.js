import { compareByCreation } from "../alerts/alert-log.js";
/** @import {Entry, IncidentRecord} from "../api/types.d.ts" */

/**
 * @typedef {object} Incident
 * @property {Entry[]} alerts the open ones, oldest first; never empty
 * @property {Entry[]} unacknowledged the emergencies among them that no screen has acknowledged
 * @property {IncidentRecord | undefined} record undefined until the node has grouped the alerts
 */

/**
 * Returns the open incidents: those with an unacknowledged emergency first, and then oldest first.
 * Only the page's own log decides what is open, so a stale record hides no emergency.
 * @param {Entry[]} openAlerts
 * @param {Map<string, IncidentRecord>} recordsByAlertId
 * @param {(alert: Entry) => boolean} isAcknowledged
 * @returns {Incident[]}
 */
export function groupIncidents(openAlerts, recordsByAlertId, isAcknowledged) {
  const members = openAlerts
    .filter(({ id, emergency }) => emergency || recordsByAlertId.has(id))
    .sort(compareByCreation);
  return [...Map.groupBy(members, ({ id }) => recordsByAlertId.get(id) ?? id).values()]
    .map((alerts) => ({
      alerts,
      unacknowledged: alerts.filter((alert) => alert.emergency && !isAcknowledged(alert)),
      record: recordsByAlertId.get(alerts[0].id),
    }))
    .sort((a, b) => Number(b.unacknowledged.length > 0) - Number(a.unacknowledged.length > 0));
}

/**
 * Returns the alert that stands for `incident`: the longest waiting, or else the oldest.
 * @param {Incident} incident
 */
export function getLeadAlert({ alerts, unacknowledged }) {
  return unacknowledged.at(0) ?? alerts[0];
}
