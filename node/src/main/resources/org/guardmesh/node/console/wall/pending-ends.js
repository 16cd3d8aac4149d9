import { getHolderKey } from "../api/roster.js";
import { StoredValue } from "../api/stored-value.js";
/** @import {Entry, GuardIdentity} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/** A guard reports at least this often, and can receive an order for this long after a report. */
const REPORT_INTERVAL_MS = 8000;
const MAX_DISMISSED_COUNT = 200;

/** Finds the guards who may have an order, and have made no report since it ended. */
export class PendingEnds {
  #session;
  #dismissedIds;
  /** @type {Map<Entry, GuardIdentity[]>} An order without such guards is never checked again. */
  #guardsByOrder = new Map();
  /** @type {unknown} The roll call from which the nonempty lists were computed. */
  #contactsById;

  /**
   * @param {Pick<Session, "log" | "roster" | "contacts" | "sync">} session
   * @param {Storage} storage
   */
  constructor(session, storage) {
    this.#session = session;
    this.#dismissedIds = new StoredValue(storage, "dismissed-ends", /** @type {string[]} */ ([]));
  }

  /** @param {Entry} order */
  listGuards(order) {
    const { log, contacts } = this.#session;
    if (contacts.byId && contacts.byId !== this.#contactsById) {
      this.#contactsById = contacts.byId;
      this.#guardsByOrder = new Map(
        [...this.#guardsByOrder].filter(([, { length }]) => length === 0),
      );
    }
    const known = this.#guardsByOrder.get(order);
    const resolution = known ? undefined : log.findResolution(order);
    if (!resolution || !contacts.byId) return known ?? [];
    const guards = this.#dismissedIds.value.includes(order.id)
      ? []
      : this.#findGuards(order, resolution);
    this.#guardsByOrder.set(order, guards);
    return guards;
  }

  /**
   * Returns those of {@link listGuards} who have also missed a report.
   * @param {Entry} order
   */
  listOverdueGuards(order) {
    const { byId } = this.#session.contacts;
    return this.listGuards(order).filter(
      ({ id }) => Number(byId?.get(id)?.silence_ms) > REPORT_INTERVAL_MS,
    );
  }

  /** @param {Entry} order */
  dismissOrder(order) {
    this.#dismissedIds.value = [...this.#dismissedIds.value, order.id].slice(-MAX_DISMISSED_COUNT);
    this.#guardsByOrder.set(order, []);
  }

  /**
   * @param {Entry} order
   * @param {Entry} resolution
   */
  #findGuards(order, resolution) {
    const { log, roster, contacts, sync } = this.#session;
    const confirmations = log.getConfirmations(order);
    const [orderAgeMs, endAgeMs] = [sync.getAgeMs(order), sync.getAgeMs(resolution)];
    return roster.getRecipients(order).filter((guard) => {
      const silenceMs = contacts.findSilenceMs(guard.id);
      return (
        silenceMs !== undefined &&
        silenceMs > endAgeMs &&
        (silenceMs < orderAgeMs + REPORT_INTERVAL_MS || confirmations.has(getHolderKey(guard)))
      );
    });
  }
}
