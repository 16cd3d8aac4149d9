import { StoredValue } from "../api/stored-value.js";
import { describeProgress } from "../ui/progress.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/** @typedef {{entry: Entry, state: string, label: string}} EmergencyProgress */

/** Keeps the guard's unclosed emergencies for a page that reloads while its node is down. */
export class EmergencyCache {
  #session;
  #stored;
  /** Those of the previous page that the node has not reported to this one yet. */
  #unreported;
  #wasDisconnected = false;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    this.#stored = new StoredValue(
      localStorage,
      `own-emergencies/${session.device.id}`,
      /** @type {EmergencyProgress[]} */ ([]),
    );
    this.#unreported = this.#stored.value;
  }

  /** Returns the cached emergencies that the node has not reported to this page yet. */
  listUnreportedEntries() {
    return this.#unreported.map(({ entry }) => entry);
  }

  /**
   * Stores `logged`, and returns it after the cached emergencies that the node could not report.
   * @param {EmergencyProgress[]} logged
   */
  mergeEmergencies(logged) {
    const { log, connection } = this.#session;
    this.#wasDisconnected ||= !connection.isOpen;
    this.#unreported = this.#unreported.filter(
      ({ entry }) => !log.isCurrent && !logged.some((other) => other.entry.id === entry.id),
    );
    const unclosed = logged.filter(({ state }) => state !== "resolved");
    const all = [...this.#unreported, ...unclosed];
    if (JSON.stringify(all) !== JSON.stringify(this.#stored.value)) this.#stored.value = all;
    if (!this.#wasDisconnected) return unclosed;
    return [...this.#unreported.map((cached) => this.#addCancellation(cached)), ...unclosed];
  }

  /** @param {EmergencyProgress} cached */
  #addCancellation(cached) {
    return this.#session.outbox.hasResponse("resolve", cached.entry)
      ? { ...cached, ...describeProgress(this.#session, cached.entry) }
      : cached;
  }
}
