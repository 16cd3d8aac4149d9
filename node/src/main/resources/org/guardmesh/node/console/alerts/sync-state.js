import { getMonotonicTimeMs, getLocalWallTimeMs } from "../api/clock.js";
import { StoredValue } from "../api/stored-value.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Contacts} from "../api/contacts.js" */
/** @import {GuardLink} from "../api/guard-link.js" */
/** @import {Entry} from "../api/types.d.ts" */
/** @import {AlertLog} from "./alert-log.js" */

/** Neighbors compare their logs at least every 4 s, and mostly several times a second. */
const MAX_SYNC_AGE_MS = 5000;
/** A node compares a new record with its neighbors' logs at most this long after it shows it. */
const MAX_PUBLICATION_DELAY_MS = 500;
/** Every device in contact reports twice within this time. */
const ROLL_CALL_RECOVERY_MS = 15_000;

/** Whether the page's lists can be complete, and whether this device's changes have left it. */
export class SyncState {
  #connection;
  #contacts;
  #log;
  #guardLink;
  /** When a neighbor last had the node's records, on the monotonic clock. */
  #syncedAtMs = -Infinity;
  /** The earlier of that time and the last sign of a guard: the LAN alone delivers nothing. */
  #sharedAtMs = -Infinity;
  /** @type {WeakMap<Entry, number>} On the same clock, so that a step of a wall clock changes nothing. */
  #receiptTimesMs = new WeakMap();
  /** When the node was last down or cut off, on the same clock. */
  #cutOffAtMs = -Infinity;

  /**
   * @param {Connection} connection
   * @param {Contacts} contacts
   * @param {AlertLog} log
   * @param {number} deviceId
   * @param {GuardLink} [guardLink] on a screen
   */
  constructor(connection, contacts, log, deviceId, guardLink) {
    this.#connection = connection;
    this.#contacts = contacts;
    this.#log = log;
    this.#guardLink = guardLink;
    // A restarted node has forgotten its last comparison, and its old records would look undelivered.
    const storedTime = new StoredValue(localStorage, `synced-at/${deviceId}`, 0);
    if (storedTime.value <= getLocalWallTimeMs())
      this.#sharedAtMs = getMonotonicTimeMs() - (getLocalWallTimeMs() - storedTime.value);
    let wasDisconnected = !connection.isOpen;
    connection.on("close", () => (wasDisconnected = true));
    connection.on("status", ({ alerts_sync_age_ms }) => {
      if (this.mayBeCutOff || wasDisconnected) this.#cutOffAtMs = getMonotonicTimeMs();
      wasDisconnected = false;
      if (alerts_sync_age_ms === null) return;
      this.#syncedAtMs = getMonotonicTimeMs() - alerts_sync_age_ms;
      const sharedAtMs = Math.min(this.#syncedAtMs, guardLink?.heardAtMs ?? Infinity);
      if (sharedAtMs <= this.#sharedAtMs) return;
      this.#sharedAtMs = sharedAtMs;
      storedTime.value = getLocalWallTimeMs() - (getMonotonicTimeMs() - sharedAtMs);
    });
  }

  /** Whether no neighbor has recently had the same records as the node. */
  get isOutOfSync() {
    return (this.#connection.status?.alerts_sync_age_ms ?? Infinity) > MAX_SYNC_AGE_MS;
  }

  /** Whether the node is out of sync, or is a screen that has just stopped hearing guards. */
  get mayBeCutOff() {
    return this.isOutOfSync || this.#guardLink?.isSilent === true;
  }

  /** Whether this device's own outage has ended too recently for every guard to have reported. */
  get mayLackReports() {
    return !this.mayBeCutOff && getMonotonicTimeMs() - this.#cutOffAtMs < ROLL_CALL_RECOVERY_MS;
  }

  /** Whether another screen may have answered an alert without this one knowing. */
  get mayLackResponses() {
    return this.staleReason !== "" || this.#contacts.listSilentScreens().length > 0;
  }

  /** Why alerts and orders may be missing or out of date, or an empty string. */
  get staleReason() {
    const { status } = this.#connection;
    if (!status) return "the node is not running";
    if (status.role === "screen" && !this.#contacts.byId) return "connecting";
    if (this.#contacts.isIsolated) {
      return status.role === "screen" ? "no guard is reached" : "nobody is in range";
    }
    if (!status.command_reachable) return "command is not reached";
    if (this.#guardLink?.isSilent) return "no guard answers";
    if (this.isOutOfSync) return "cut off or catching up";
    return status.alerts_current && this.#log.isCurrent ? "" : "catching up on alerts";
  }

  /** Returns the notice for a list, or an empty string if it is up to date. */
  describeStaleness() {
    return this.staleReason && `Not up to date: ${this.staleReason}`;
  }

  /** @param {number} timeMs on the monotonic clock */
  hasSyncedSince(timeMs) {
    return this.#syncedAtMs > timeMs + MAX_PUBLICATION_DELAY_MS;
  }

  /**
   * Returns whether another device is known to have `entry`, and a guard has been heard since. A
   * screen's own receipt makes its record `delivered`, so that status does not show this.
   * @param {Entry} entry
   */
  isShared(entry) {
    return this.#sharedAtMs > this.#getReceiptTimeMs(entry) + MAX_PUBLICATION_DELAY_MS;
  }

  /**
   * Returns how long this device has had `entry`, as an integer. The wall clock can step back, and
   * the monotonic clock can stop during suspend, so the greater age counts.
   * @param {Entry} entry
   */
  getAgeMs(entry) {
    return Math.max(
      this.#connection.getAgeMs(entry),
      Math.floor(getMonotonicTimeMs() - this.#getReceiptTimeMs(entry)),
    );
  }

  /** @param {Entry} entry */
  #getReceiptTimeMs(entry) {
    const receivedAtMs =
      this.#receiptTimesMs.get(entry) ?? getMonotonicTimeMs() - this.#connection.getAgeMs(entry);
    this.#receiptTimesMs.set(entry, receivedAtMs);
    return receivedAtMs;
  }
}
