import { getHolderKey } from "../api/roster.js";
import { StoredValue } from "../api/stored-value.js";
import { OrderPhotos } from "../photo/order-photos.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/** This many of the newest states are kept even if the log lacks their orders, as after a lost disk. */
const MIN_STORED_ORDERS = 200;
const KEY_PREFIX = "order-states/";
/** A spare cannot know which ends its holder has seen, so it announces those that are this recent. */
const RECENT_END_MS = 15 * 60_000;

/**
 * @typedef {"shown" | "read" | "confirmed" | "dismissed"} OrderState `read`: the guard has answered,
 *   but its photo had not arrived; `dismissed`: its end has been seen
 */

/** What the device's present holder has seen and done of each order, across reloads. */
export class OrderStates {
  photos;
  #session;
  /** @type {Map<string, StoredValue<Record<string, OrderState>>>} By holder key, and then by order ID. */
  #statesByHolder = new Map();

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    this.photos = new OrderPhotos(session);
  }

  /**
   * Rereads the states after another page of this browser has changed them.
   * @param {{key: string | null}} event
   */
  onStorageChanged({ key }) {
    if (key?.startsWith(KEY_PREFIX)) this.#statesByHolder.clear();
  }

  get #holder() {
    const { roster, device } = this.#session;
    return { id: device.id, staff_id: roster.findDevice(device.id)?.staff_id ?? "" };
  }

  /** @returns {StoredValue<Record<string, OrderState>>} */
  get #states() {
    const key = getHolderKey(this.#holder);
    const states =
      this.#statesByHolder.get(key) ?? new StoredValue(localStorage, KEY_PREFIX + key, {});
    this.#statesByHolder.set(key, states);
    return states;
  }

  /**
   * An order that this guard was shown, or has confirmed, stays theirs after a move to another zone.
   * @param {Entry} order
   */
  isRecipient(order) {
    const { roster, device } = this.#session;
    return (
      order.id in this.#states.value ||
      roster.isAddressed(order, device.id) ||
      this.#isConfirmed(order)
    );
  }

  /** Returns the orders in force for this guard, newest first. */
  getOpenOrders() {
    const { log, roster, device } = this.#session;
    return log
      .getOpenOrders()
      .filter((order) => roster.isAddressed(order, device.id))
      .reverse();
  }

  /** Returns the orders that await the guard. One that is read does again once its photo arrives. */
  getUnconfirmedOrders() {
    return this.getOpenOrders().filter(
      (order) =>
        this.describeConfirmation(order).state === "open" &&
        !(this.isRead(order) && this.photos.describeAbsence(order)),
    );
  }

  /** @param {Entry} order */
  isRead({ id }) {
    return this.#states.value[id] === "read";
  }

  /** Returns the orders that this guard knows, and whose end they have not seen. */
  getEndedOrders() {
    const { log } = this.#session;
    const states = this.#states.value;
    return log.orders
      .filter((order) => states[order.id] !== "dismissed" && log.findResolution(order))
      .filter((order) => order.id in states || this.#hasEndedAfterMove(order))
      .reverse();
  }

  /**
   * Returns whether the holder confirmed `order` on another device, and it has ended recently.
   * @param {Entry} order
   */
  #hasEndedAfterMove(order) {
    const { log, connection, device } = this.#session;
    const resolution = log.findResolution(order);
    if (!resolution || connection.getAgeMs(resolution) > RECENT_END_MS) return false;
    const confirmation = log.getConfirmations(order).get(getHolderKey(this.#holder));
    return confirmation !== undefined && confirmation.id !== device.id;
  }

  /** @param {Entry} order */
  describeConfirmation(order) {
    if (this.#isConfirmed(order)) {
      return { state: "acknowledged", label: "Confirmed to command" };
    }
    return this.#states.value[order.id] === "confirmed"
      ? { state: "sending", label: "Confirming: command does not know yet" }
      : { state: "open", label: "Not confirmed" };
  }

  /** @param {Entry} order */
  #isConfirmed(order) {
    return this.#session.log.getConfirmations(order).has(getHolderKey(this.#holder));
  }

  /**
   * Command counts a confirmation as having seen the photo, so none is sent without it.
   * @param {Entry} order
   */
  confirmOrder(order) {
    if (this.describeConfirmation(order).state !== "open") return;
    if (this.photos.describeAbsence(order)) return this.setState(order, "read");
    this.#session.outbox.submit({ kind: "acknowledge", subject: order.id }, this.#holder.staff_id);
    this.setState(order, "confirmed");
  }

  /** @param {Entry[]} orders */
  markShown(orders) {
    const states = this.#states.value;
    const newOrders = orders.filter(({ id }) => !(id in states));
    if (newOrders.length > 0) this.#storeStates(newOrders.map(({ id }) => [id, "shown"]));
  }

  /**
   * @param {Entry} order
   * @param {OrderState} state
   */
  setState({ id }, state) {
    this.#storeStates([[id, state]]);
  }

  /**
   * Applies `changes`, and deletes the old states of expired orders.
   * @param {[string, OrderState][]} changes
   */
  #storeStates(changes) {
    const { log } = this.#session;
    const loggedIds = new Set(log.orders.map(({ id }) => id));
    const entries = Object.entries({ ...this.#states.value, ...Object.fromEntries(changes) });
    this.#states.value = Object.fromEntries(
      entries.filter(
        ([id], index) =>
          !log.isCurrent || loggedIds.has(id) || index >= entries.length - MIN_STORED_ORDERS,
      ),
    );
  }
}
