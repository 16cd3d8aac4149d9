import { isDispatch } from "../alerts/alert-log.js";
import { parseDeviceList } from "../api/roster.js";

import { drawPhoto } from "../photo/order-photos.js";
import { fillSlots, getElement, getSlot, setState } from "../ui/dom.js";
import { describeAudience, describeTime } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { describeProgress } from "../ui/progress.js";
import { describeDistance } from "./proximity.js";
import { installReadingGuard } from "./reading-guard.js";
import { submitAnswer } from "./responses.js";
/** @import {Answer, Entry} from "../api/types.d.ts" */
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
  const { log, roster, alarms } = session;
  const { photos } = orderStates;
  alarms.addAlarm({
    cueName: "order",
    title: "ORDER",
    getItems: () => {
      // An order that sounds can end before the next render, which must then show its end.
      const unconfirmed = orderStates.getUnconfirmedOrders();
      orderStates.markShown(unconfirmed);
      return unconfirmed.map((order) => ({ id: `${order.id}/${orderStates.isRead(order)}` }));
    },
    getRepeatIntervalMs: () => REMINDER_INTERVAL_MS,
  });
  alarms.addAlarm({
    cueName: "orderEnded",
    title: "Order ended",
    getItems: () => orderStates.getEndedOrders(),
  });
  const renderButtons = installReadingGuard(getElement("orders"));
  /** @type {Entry[]} */
  let orders = [];

  /** @type {ListView<Entry>} */
  const list = new ListView("orders", {
    // A photo starts a new row, and so a new reading.
    getKey: (order) => `${order.id}/${findPhoto(order) !== undefined}`,
    updateRow,
    actions: {
      confirm: (order) => confirmOrder(order, "on_way"),
      decline: (order) => confirmOrder(order, "cannot_go"),
      dismiss: (order) => {
        orderStates.setState(order, "dismissed");
        session.requestRender();
      },
    },
    revealsFirstRow: true,
  });
  return () => {
    photos.retainPhotos(orderStates.getOpenOrders());
    orderStates.markShown(orderStates.getOpenOrders());
    const [unconfirmed, ended] = [orderStates.getUnconfirmedOrders(), orderStates.getEndedOrders()];
    orders = [...unconfirmed, ...ended];
    list.render(orders);
    renderButtons();
  };

  /**
   * @param {Entry} order
   * @param {Answer} answer applies if `order` is a dispatch
   */
  function confirmOrder(order, answer) {
    const isAnswerDue = needsAnswer(order);
    orderStates.confirmOrder(order);
    if (isAnswerDue) submitAnswer(session, order, answer);
  }

  /** @param {Entry} order */
  function needsAnswer(order) {
    return isDispatch(order) && !orderStates.isRead(order);
  }

  /**
   * Another open order can have the photo of one that has ended.
   * @param {Entry} order
   */
  function findPhoto(order) {
    return log.findResolution(order) ? undefined : photos.findBitmap(order);
  }

  /**
   * @param {HTMLElement} row
   * @param {Entry} order
   */
  function updateRow(row, order) {
    const isEnded = log.findResolution(order) !== undefined;
    const audience = parseDeviceList(order.subject) ? "you" : describeAudience(roster, order);
    const count = orders.length > 1 ? ` (${orders.indexOf(order) + 1} of ${orders.length})` : "";
    const distance = order.position ? `${describeDistance(session, order)} · ` : "";
    row.dataset.confirmLabel = needsAnswer(order) ? "On my way" : "Confirm";
    drawPhoto(getSlot(row, "photo"), findPhoto(order));
    setState(row, isEnded ? "ended" : "open");
    fillSlots(row, {
      title: (isEnded ? "ORDER ENDED" : `ORDER to ${audience}`) + count,
      text: order.text,
      origin: isEnded
        ? describeProgress(session, order).label
        : distance + (photos.describeAbsence(order) || describeTime(order)),
      confirm: !isEnded,
      decline: !isEnded && needsAnswer(order),
      dismiss: isEnded,
    });
  }
}
