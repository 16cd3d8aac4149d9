/** @import {CueName} from "../media/cues.js" */
/** @import {Status} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {OrderStates} from "./order-states.js" */

/** @type {CueName[]} The alarms that `guardmesh headset` plays. */
const HEADSET_CUES = ["emergency", "order", "orderEnded", "notice", "call", "callEnded"];
/** Keeps the request under the API's size limit. */
const MAX_ORDER_COUNT = 500;

/**
 * Leaves speech and alarms to the device's headset while that plays, and tells it where its talk key
 * sends and which orders need no reminder.
 */
export class HeadsetLink {
  /** @type {Status["headset"]} */
  #state = null;
  #sentUpdate = "";
  #session;
  #orderStates;

  /**
   * @param {Session} session
   * @param {OrderStates} orderStates
   */
  constructor(session, orderStates) {
    this.#session = session;
    this.#orderStates = orderStates;
    const { connection } = session;
    connection.on("open", () => this.#setState(connection.status?.headset ?? null));
    connection.on("headset", ({ state }) => this.#setState(state));
  }

  /**
   * @param {string} name the talkgroup that the page shows outside a call
   * @param {boolean} isPrivate
   */
  updateHeadset(name, isPrivate) {
    const { connection, roster, device } = this.#session;
    if (!this.#state || !connection.isOpen) return;
    const unconfirmed = new Set(this.#orderStates.getUnconfirmedOrders());
    const update = {
      talkgroup: name === roster.getZone(device.id) && !isPrivate ? "" : name,
      private: isPrivate,
      answered_orders: this.#orderStates
        .getOpenOrders()
        .filter((order) => !unconfirmed.has(order))
        .slice(0, MAX_ORDER_COUNT)
        .map(({ id }) => id),
    };
    const json = JSON.stringify(update);
    if (json === this.#sentUpdate) return;
    this.#sentUpdate = json;
    connection.send("update_headset", update);
  }

  /** @param {Status["headset"]} state */
  #setState(state) {
    const { cues, voicePlayer, requestRender } = this.#session;
    this.#state = state;
    this.#sentUpdate = "";
    voicePlayer.setMuted(state === "playing");
    cues.mutedNames = state === "playing" ? HEADSET_CUES : [];
    requestRender();
  }
}
