import { StoredValue } from "../api/stored-value.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

const MAX_STORED_ORDERS = 200;

/** @typedef {"shown" | "confirmed" | "dismissed"} OrderState `dismissed`: its end has been seen */

/** What this guard has seen and done of each order, across reloads. */
export class OrderStates {
  #session;
  /** @type {StoredValue<Record<string, OrderState>>} By order ID. */
  #states;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    this.#states = new StoredValue(localStorage, `order-states/${session.device.id}`, {});
  }

  /**
   * An order that this guard was shown stays theirs after a move to another zone.
   * @param {Entry} order
   */
  isRecipient({ id, subject }) {
    const { roster, device } = this.#session;
    return id in this.#states.value || roster.isAddressed(subject, device.id);
  }

  /** Returns the orders in force for this guard, newest first. */
  getOpenOrders() {
    const { log, roster, device } = this.#session;
    return log
      .getOpenOrders()
      .filter(({ subject }) => roster.isAddressed(subject, device.id))
      .reverse();
  }

  getUnconfirmedOrders() {
    return this.getOpenOrders().filter(
      (order) => this.describeConfirmation(order).state === "open",
    );
  }

  /** Returns the orders that this guard was shown, and whose end they have not seen. */
  getEndedOrders() {
    const { log } = this.#session;
    return log.entries
      .filter(
        ({ kind, id }) =>
          kind === "order" && (this.#states.value[id] ?? "dismissed") !== "dismissed",
      )
      .filter((order) => log.findResolution(order))
      .reverse();
  }

  /** @param {Entry} order */
  describeConfirmation(order) {
    const { log, device } = this.#session;
    if (log.getConfirmations(order).has(device.id)) {
      return { state: "acknowledged", label: "Confirmed to command" };
    }
    return this.#states.value[order.id] === "confirmed"
      ? { state: "sending", label: "Confirming: command does not know yet" }
      : { state: "open", label: "Not confirmed" };
  }

  /** @param {Entry} order */
  markShown(order) {
    if (!(order.id in this.#states.value)) this.setState(order, "shown");
  }

  /**
   * @param {Entry} order
   * @param {OrderState} state
   */
  setState({ id }, state) {
    const entries = Object.entries({ ...this.#states.value, [id]: state });
    this.#states.value = Object.fromEntries(entries.slice(-MAX_STORED_ORDERS));
  }
}
