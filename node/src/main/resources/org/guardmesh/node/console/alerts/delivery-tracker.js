import { scheduleInterval } from "../api/clock.js";
import { ApiError } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
import { StoredValue } from "../api/stored-value.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {AlertStatus, Entry} from "../api/types.d.ts" */
/** @import {AlertLog} from "./alert-log.js" */

/** A node that lost its disk knows a record only after catching up, so queries are repeated. */
const QUERY_INTERVAL_MS = 3000;
const MAX_STORED_STATUSES = 200;
/** @type {AlertStatus[]} */
const STATUSES_BEST_FIRST = ["delivered", "saved", "sending"];

/**
 * The delivery status of this device's own records, as the connected node reports it.
 * @extends {Emitter<{change: undefined}>}
 */
export class DeliveryTracker extends Emitter {
  /** @type {Map<string, AlertStatus>} */
  #statuses = new Map();
  /** A restarted node has forgotten its acknowledgements, but the copies still exist. */
  #storedStatuses = new StoredValue(
    localStorage,
    "delivery-statuses",
    /** @type {[string, AlertStatus][]} */ ([]),
  );
  /** Statuses beyond `sending`, by record ID and creation time: another venue can repeat an ID. */
  #provenStatuses = new Map(this.#storedStatuses.value);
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
    scheduleInterval(() => this.#recentlyQueriedIds.clear(), QUERY_INTERVAL_MS);
    connection.on("alert_status", (report) => this.#onReport(report));
  }

  /**
   * Returns the best status reported so far for `entry` or a resubmission of it, or `unknown` until
   * the node has answered.
   * @param {Entry} entry
   * @returns {AlertStatus | "unknown"}
   */
  getStatus(entry) {
    const ids = this.#log.getIds(entry);
    const key = `${entry.id}/${entry.created_at_ms}`;
    const provenStatus = this.#provenStatuses.get(key);
    const statuses = [provenStatus, ...ids.map((id) => this.#statuses.get(id))];
    const status = findBestStatus(statuses);
    if (status !== "delivered") ids.forEach((id) => this.#queryStatus(id));
    if (status && status !== "sending" && status !== provenStatus) {
      this.#provenStatuses.set(key, status);
      this.#storedStatuses.value = [...this.#provenStatuses].slice(-MAX_STORED_STATUSES);
    }
    return status ?? "unknown";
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
    const previousStatus = this.#statuses.get(id);
    if (findBestStatus([previousStatus, status]) === previousStatus) return;
    this.#statuses.set(id, status);
    this.emit("change");
  }
}

/** @param {(AlertStatus | undefined)[]} statuses */
function findBestStatus(statuses) {
  return STATUSES_BEST_FIRST.find((status) => statuses.includes(status));
}
