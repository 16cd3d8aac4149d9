import { compareByCreation } from "../alerts/alert-log.js";
import { scheduleInterval } from "../api/clock.js";
import { ignoreDisconnection } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
import { throttleRender } from "../ui/dom.js";
/** @import {AlertLog} from "../alerts/alert-log.js" */
/** @import {Connection} from "../api/connection.js" */
/** @import {Entry, IncidentRecord} from "../api/types.d.ts" */

const MIN_REQUEST_INTERVAL_MS = 200;
/** A node that is reading its backlog has a longer list without a new record. */
const POLL_INTERVAL_MS = 2000;
/** The limit of `get_incidents`'s `closed_limit`. */
const MAX_CLOSED_COUNT = 1000;

/**
 * @typedef {object} Incident
 * @property {Entry[]} alerts the open ones, oldest first; never empty
 * @property {Entry[]} unacknowledged the emergencies among them that no screen has acknowledged
 * @property {IncidentRecord | undefined} record undefined until the node has grouped the alerts
 */

/**
 * The node's incidents, which it derives from the alert log. The list outlasts a disconnection.
 * @extends {Emitter<{change: undefined}>}
 */
export class IncidentRecords extends Emitter {
  /** @type {Map<string, IncidentRecord>} */
  byAlertId = new Map();
  #json = "";
  #request;
  /** @type {number | undefined} */
  #closedLimit;

  /**
   * @param {Connection} connection
   * @param {AlertLog} log
   */
  constructor(connection, log) {
    super();
    this.#request = throttleRender(
      () =>
        connection
          .call("get_incidents", { closed_limit: this.#closedLimit })
          .then((list) => this.#update(list), ignoreDisconnection),
      MIN_REQUEST_INTERVAL_MS,
    );
    log.on("change", this.#request);
    scheduleInterval(this.#request, POLL_INTERVAL_MS);
  }

  /** @param {boolean} isIncluded whether to request more than the newest closed incidents */
  setOlderIncluded(isIncluded) {
    const closedLimit = isIncluded ? MAX_CLOSED_COUNT : undefined;
    if (closedLimit === this.#closedLimit) return;
    this.#closedLimit = closedLimit;
    this.#request();
  }

  /** @param {{incidents: IncidentRecord[], current: boolean}} list */
  #update({ incidents, current }) {
    const json = JSON.stringify([incidents, current]);
    if (json === this.#json) return;
    this.#json = json;
    // A node that is reading its log has not reached every incident yet.
    const byAlertId = new Map(current ? [] : this.byAlertId);
    incidents.forEach((record) => record.alerts.forEach((id) => byAlertId.set(id, record)));
    this.byAlertId = byAlertId;
    this.emit("change");
  }
}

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
