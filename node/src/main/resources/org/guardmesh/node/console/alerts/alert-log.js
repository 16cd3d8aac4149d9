import { ignoreDisconnection } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
import { getHolderKey } from "../api/roster.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Entry, GuardIdentity} from "../api/types.d.ts" */

/** A page that stays open for many nights forgets the older half of its records at this size. */
const MAX_RECORDS = 200_000;
const ANSWERS = ["on_way", "on_scene", "cannot_go"];

/** The `type` of a resolution by which a sender takes its own record back. */
export const FALSE_ALARM = "false_alarm";
export const WITHDRAWN = "withdrawn";
/** The `type` of an alert that opens an incident by hand. Its `subject` is the zone. */
export const OPENING_TYPE = "incident";

/**
 * Returns whether `record` sends guards to an alert, whose ID is then its `type`.
 * @param {{kind: string, type?: string}} record
 */
export function isDispatch({ kind, type = "" }) {
  return kind === "order" && /^\d+-[\da-f]{16}-\d+$/.test(type);
}

/** @param {{kind: string, emergency?: boolean}} record */
export function isEmergency({ kind, emergency }) {
  return kind === "alert" && emergency === true;
}

/**
 * Returns a key that two entries share if one is a resubmission of the other. That happens when
 * the sender's node loses its disk before it reports the first as saved.
 * @param {Pick<Entry, "sender" | "request_id" | "id">} entry
 */
function getEntryKey({ sender, request_id, id }) {
  return request_id ? `${sender}/${request_id}` : id;
}

/**
 * The node's alert log, once each, with acknowledgements and resolutions joined to their subjects.
 * The node has checked that each sender had the authority, so today's roster changes no outcome.
 * @extends {Emitter<{change: undefined}>}
 */
export class AlertLog extends Emitter {
  /** @type {Entry[]} Alerts and orders, in the order of the node's log. */
  entries = [];
  /** @type {Entry[]} The orders among them. */
  orders = [];
  /** Whether the node has caught up, and this connection has delivered all that it has. */
  isCurrent = false;

  /** @type {Map<string, Entry>} */
  #entriesByKey = new Map();
  /** @type {Map<string, Entry[]>} A response can arrive before its subject. */
  #responsesBySubject = new Map();
  /** @type {Map<string, string[]>} The IDs of an entry's resubmissions. */
  #aliasesById = new Map();
  /** @type {Set<Entry>} The emergencies and orders that are known to be open. */
  #openEntries = new Set();
  /** @type {Entry[]} Emergencies and orders of the backlog, whose resolution may still follow. */
  #unverifiedEntries = [];
  /** @type {Map<Entry, Map<string, GuardIdentity>>} Cleared whenever entries are added. */
  #confirmationCache = new Map();
  /** @type {Set<Entry>} Urgent entries that the backlog has not reached. They are the last of `entries`. */
  #earlyEntries = new Set();
  #cursor = "";
  /** @type {string | undefined} The ID of the oldest record in the node's log. */
  #firstId;
  /** @type {{ids: Set<string>, isAccepted: boolean} | undefined} What a reread has delivered so far. */
  #reread;
  #connection;

  /** @param {Connection} connection */
  constructor(connection) {
    super();
    this.#connection = connection;
    connection.on("open", () =>
      this.#reread
        ? this.#rereadLog()
        : connection.send("subscribe_alerts", { cursor: this.#cursor }),
    );
    connection.on("close", () => (this.isCurrent = false));
    connection.on("urgent_alerts", ({ alerts }) => {
      for (const entry of alerts) {
        const stored = this.#addEntry(entry);
        this.#openEntries.add(stored);
        if (stored === entry) this.#earlyEntries.add(entry);
      }
      this.#onEntriesAdded();
    });
    connection.on("alerts", ({ alerts, cursor, current }) => {
      this.#appendBacklog(alerts);
      this.#cursor = cursor;
      this.#firstId ??= alerts.at(0)?.id;
      this.isCurrent = current;
      if (current && this.#reread?.isAccepted) {
        const { ids } = this.#reread;
        this.#reread = undefined;
        this.#retainRecords((entry) => ids.has(entry.id));
      }
      this.#onEntriesAdded();
    });
  }

  /**
   * Drops the records that the node has expired. No event reports that, but its oldest record changes.
   */
  async checkExpiry() {
    const page = await this.#connection.call("read_alerts", { limit: 1 }).catch(() => undefined);
    if (!this.isCurrent || this.#reread || !(page?.current || page?.alerts?.length)) return;
    const firstId = page.alerts.at(0)?.id;
    if (this.#firstId === undefined || firstId === this.#firstId) return;
    this.#firstId = firstId;
    this.#rereadLog();
  }

  #rereadLog() {
    const reread = (this.#reread = { ids: new Set(), isAccepted: /** @type {boolean} */ (false) });
    // Events before the reply belong to the earlier subscription. A new connection starts again.
    this.#connection
      .call("subscribe_alerts", { cursor: "" })
      .then(() => (reread.isAccepted = true), ignoreDisconnection);
  }

  /**
   * Adds a response that an earlier page received, ahead of the backlog.
   * @param {Entry} response
   */
  restoreResponse(response) {
    this.#addEntry(response);
  }

  /** Returns the unresolved emergencies, in order of arrival. */
  getOpenEmergencies() {
    return [...this.#openEntries].filter(isEmergency);
  }

  /** Returns the orders that have not ended, oldest first. A later one can arrive earlier. */
  getOpenOrders() {
    return [...this.#openEntries].filter(({ kind }) => kind === "order").sort(compareByCreation);
  }

  /**
   * @param {number} sender
   * @param {number} requestId
   */
  findRequest(sender, requestId) {
    return this.#entriesByKey.get(getEntryKey({ sender, request_id: requestId, id: "" }));
  }

  /**
   * Returns the acknowledgements and resolutions that the device `id` has sent.
   * @param {number} id
   */
  listResponsesOf(id) {
    return [...this.#responsesBySubject.values()]
      .flat()
      .filter(({ sender, kind }) => sender === id && kind !== "confirmed");
  }

  /**
   * Returns the ID of `entry`, and those of its resubmissions.
   * @param {Entry} entry
   */
  getIds({ id }) {
    return [id, ...(this.#aliasesById.get(id) ?? [])];
  }

  /**
   * Returns each person's last answer to the alert or dispatch `entry`. A device's records are in order.
   * @param {Entry} entry
   */
  listAnswers(entry) {
    const answers = this.#getResponses(entry)
      .filter(({ kind, type }) => kind === "incident" && ANSWERS.includes(type))
      .map((answer) => /** @type {const} */ ([getAuthorKey(answer), answer]));
    return [...new Map(answers).values()];
  }

  /** @param {Entry} alert */
  findAcknowledgement(alert) {
    return this.#findFirstResponse(alert, "acknowledge");
  }

  /**
   * Returns the resolution that counts: an operator's, or else the sender's own.
   * @param {Entry} entry
   */
  findResolution(entry) {
    return this.#findFirstResponse(entry, "resolve");
  }

  /**
   * Returns the guards who have confirmed `order` by {@link getHolderKey}, as they were known then.
   * @param {Entry} order
   * @returns {Map<string, GuardIdentity>}
   */
  getConfirmations(order) {
    const cached = this.#confirmationCache.get(order);
    if (cached) return cached;
    const guards = this.#getResponses(order).flatMap((response) => response.guards ?? []);
    const confirmations = new Map(guards.map((guard) => [getHolderKey(guard), guard]));
    this.#confirmationCache.set(order, confirmations);
    return confirmations;
  }

  /**
   * The choice does not depend on the order of arrival, so every page shows the same outcome.
   * @param {Entry} entry
   * @param {Entry["kind"]} kind
   */
  #findFirstResponse(entry, kind) {
    return this.#getResponses(entry)
      .filter((response) => response.kind === kind)
      .sort(
        (a, b) =>
          Number(a.sender === entry.sender) - Number(b.sender === entry.sender) ||
          compareByCreation(a, b),
      )
      .at(0);
  }

  /** @param {Entry} entry */
  #getResponses(entry) {
    return this.getIds(entry).flatMap((id) => this.#responsesBySubject.get(id) ?? []);
  }

  /** @param {Entry[]} records the next ones of the node's log */
  #appendBacklog(records) {
    this.entries.length -= this.#earlyEntries.size;
    for (const record of records) {
      const stored = this.#addEntry(record);
      if (this.#earlyEntries.delete(stored)) this.entries.push(stored);
    }
    this.#earlyEntries.forEach((entry) => this.entries.push(entry));
  }

  #onEntriesAdded() {
    this.#confirmationCache.clear();
    if (this.isCurrent) {
      this.#unverifiedEntries.splice(0).forEach((entry) => this.#openEntries.add(entry));
    }
    for (const entry of this.#openEntries) {
      if (this.findResolution(entry)) this.#openEntries.delete(entry);
    }
    if (this.#entriesByKey.size > MAX_RECORDS) this.#discardOldRecords();
    this.emit("change");
  }

  /** Keeps the newer half, whatever is open, and the responses to both. */
  #discardOldRecords() {
    const records = [...this.#entriesByKey.values()];
    const unresolved = this.#unverifiedEntries.filter((entry) => !this.findResolution(entry));
    const retainedIds = new Set(
      [...this.#openEntries, ...unresolved, ...records.slice(-MAX_RECORDS / 2)].map(({ id }) => id),
    );
    this.#retainRecords(({ id, subject }) => retainedIds.has(id) || retainedIds.has(subject));
  }

  /** @param {(entry: Entry) => boolean} isRetained */
  #retainRecords(isRetained) {
    const records = [...this.#entriesByKey.values()];
    const orderedEntries = this.entries;
    this.#openEntries = new Set([...this.#openEntries].filter(isRetained));
    this.#entriesByKey.clear();
    this.#responsesBySubject.clear();
    this.entries = [];
    this.orders = [];
    this.#unverifiedEntries = [];
    records.filter(isRetained).forEach((entry) => this.#addEntry(entry));
    this.entries = orderedEntries.filter(isRetained);
    this.#earlyEntries = new Set(this.entries.filter((entry) => this.#earlyEntries.has(entry)));
  }

  /**
   * Stores `entry` unless it is a duplicate, and returns the stored entry.
   * @param {Entry} entry
   */
  #addEntry(entry) {
    const key = getEntryKey(entry);
    const original = this.#entriesByKey.get(key);
    this.#reread?.ids.add((original ?? entry).id);
    if (original) {
      if (!this.getIds(original).includes(entry.id)) {
        appendValue(this.#aliasesById, original.id, entry.id);
      }
      return original;
    }
    this.#entriesByKey.set(key, entry);
    if (entry.kind === "alert" || entry.kind === "order") this.entries.push(entry);
    else appendValue(this.#responsesBySubject, entry.subject, entry);
    if (entry.kind === "order") this.orders.push(entry);
    if (entry.kind === "order" || isEmergency(entry)) this.#unverifiedEntries.push(entry);
    return entry;
  }
}

/**
 * Returns the {@link getHolderKey} of the person who wrote `entry`.
 * @param {Entry} entry
 */
export function getAuthorKey({ sender, sender_staff_id = "" }) {
  return getHolderKey({ id: sender, staff_id: sender_staff_id });
}

/**
 * An order that every device computes alike, oldest first.
 * @param {Entry} first
 * @param {Entry} second
 */
export function compareByCreation(first, second) {
  return first.created_at_ms - second.created_at_ms || (first.id < second.id ? -1 : 1);
}

/**
 * @template Value
 * @param {Map<string, Value[]>} lists
 * @param {string} key
 * @param {Value} value
 */
function appendValue(lists, key, value) {
  const list = lists.get(key);
  if (list) list.push(value);
  else lists.set(key, [value]);
}
