import { scheduleInterval } from "../api/clock.js";
import { ignoreDisconnection } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
import { throttleRender } from "../ui/dom.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {IncidentRecord} from "../api/types.d.ts" */
/** @import {AlertLog} from "./alert-log.js" */

const MIN_REQUEST_INTERVAL_MS = 200;
/** A node that is reading its backlog has a longer list without a new record. */
const POLL_INTERVAL_MS = 2000;
/** The limit of `get_incidents`'s `closed_limit`. */
const MAX_CLOSED_COUNT = 1000;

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
   * @param {() => boolean} [isNeeded] a handheld's node reads its log for incidents only on request
   */
  constructor(connection, log, isNeeded = () => true) {
    super();
    this.#request = throttleRender(
      () =>
        isNeeded() &&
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
 * Returns the guards who are sent to the incident, on their way or on scene.
 * @param {IncidentRecord | undefined} record
 */
export function listActiveResponders(record) {
  return record?.responders.filter(({ active, status }) => active && status !== "cannot_go") ?? [];
}
