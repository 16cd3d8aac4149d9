import { parseDeviceList } from "../api/roster.js";
import { Alarm } from "../media/alarm.js";
import { fillSlots, setState } from "../ui/dom.js";
import { describeAudience, describeTime } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { describeProgress } from "../ui/progress.js";
import { describeDistance } from "./proximity.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {OrderStates} from "./order-states.js" */

const REMINDER_INTERVAL_MS = 15_000;

/**
 * Shows and sounds each order to this guard until it is confirmed, and its end until that is seen.
 * @param {Session} session
 * @param {OrderStates} orderStates
 * @returns {() => void} the render function
 */
export function createOrderList(session, orderStates) {
  const { log, roster, outbox, cues } = session;
  const orderAlarm = new Alarm(cues, "order");
  const endAlarm = new Alarm(cues, "orderEnded");
  /** @type {Entry[]} */
  let orders = [];

  /** @type {ListView<Entry>} */
  const list = new ListView("orders", {
    getKey: ({ id }) => id,
    updateRow,
    actions: {
      confirm: (order) => {
        if (orderStates.describeConfirmation(order).state !== "open") return;
        outbox.submit({ kind: "acknowledge", subject: order.id });
        orderStates.setState(order, "confirmed");
      },
      dismiss: (order) => {
        orderStates.setState(order, "dismissed");
        session.requestRender();
      },
    },
    revealsFirstRow: true,
  });
  return () => {
    orderStates.getOpenOrders().forEach((order) => orderStates.markShown(order));
    const [unconfirmed, ended] = [orderStates.getUnconfirmedOrders(), orderStates.getEndedOrders()];
    orders = [...unconfirmed, ...ended];
    list.render(orders);
    orderAlarm.update(unconfirmed, REMINDER_INTERVAL_MS);
    endAlarm.update(ended);
  };

  /**
   * @param {HTMLElement} row
   * @param {Entry} order
   */
  function updateRow(row, order) {
    const isEnded = log.findResolution(order) !== undefined;
    const audience = parseDeviceList(order.subject)
      ? "you"
      : describeAudience(roster, order.subject);
    const count = orders.length > 1 ? ` (${orders.indexOf(order) + 1} of ${orders.length})` : "";
    const distance = order.position ? `${describeDistance(session, order)} · ` : "";
    setState(row, isEnded ? "ended" : "open");
    fillSlots(row, {
      title: (isEnded ? "ORDER ENDED" : `ORDER to ${audience}`) + count,
      text: order.text,
      origin: isEnded ? describeProgress(session, order).label : distance + describeTime(order),
      confirm: !isEnded,
      dismiss: isEnded,
    });
  }
}
