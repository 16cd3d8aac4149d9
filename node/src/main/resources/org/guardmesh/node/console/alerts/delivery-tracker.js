import { ApiError } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {AlertStatus, Entry} from "../api/types.d.ts" */
/** @import {AlertLog} from "./alert-log.js" */

/** A node that lost its disk knows a record only after catching up, so queries are repeated. */
const QUERY_INTERVAL_MS = 3000;

/**
 * The delivery status of this device's own records, as the connected node reports it.
 * @extends {Emitter<{change: undefined}>}
 */
export class DeliveryTracker extends Emitter {
  /** @type {Map<string, AlertStatus>} */
  #statuses = new Map();
  /** @type {Set<string>} */
  #recentlyQueriedIds = new Set();
  #connection;
  #log;

  /**
   * @param {Connection} connection
   * @param {AlertLog} log
   */
  constructor(connection, log) {
    super();
    this.#connection = connection;
    this.#log = log;
    setInterval(() => this.#recentlyQueriedIds.clear(), QUERY_INTERVAL_MS);
    connection.on("alert_status", (report) => this.#onReport(report));
  }

  /**
   * Returns the best status reported so far for `entry` or a resubmission of it.
   * @param {Entry} entry
   * @returns {AlertStatus}
   */
  getStatus(entry) {
    const ids = this.#log.getIds(entry);
    const statuses = ids.map((id) => this.#statuses.get(id));
    if (statuses.includes("delivered")) return "delivered";
    ids.forEach((id) => this.#queryStatus(id));
    return statuses.includes("saved") ? "saved" : "sending";
  }

  /** @param {string} id */
  #queryStatus(id) {
    if (this.#recentlyQueriedIds.has(id)) return;
    this.#recentlyQueriedIds.add(id);
    this.#connection.call("get_alert_status", { id }).then(
      (report) => this.#onReport(report),
      (error) => {
        if (!(error instanceof ApiError)) throw error;
      },
    );
  }

  /** @param {{id: string, status: AlertStatus}} report */
  #onReport({ id, status }) {
    // A restarted node has forgotten its acknowledgements, but the copies still exist.
    if (status === "sending" || this.#statuses.get(id) === "delivered") return;
    this.#statuses.set(id, status);
    this.emit("change");
  }
}
