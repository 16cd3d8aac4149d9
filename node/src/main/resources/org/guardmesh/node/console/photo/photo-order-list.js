import { findOwnPosition } from "../handheld/proximity.js";
import { fillSlots, getSlot, setState } from "../ui/dom.js";
import { ListView } from "../ui/list-view.js";
import { describeProgress, describeQueuedState } from "../ui/progress.js";
import { SIGHTING_TYPE, drawPhoto } from "./order-photos.js";
/** @import {Submission} from "../alerts/outbox.js" */
/** @import {Entry} from "../api/types.d.ts" */
/** @import {OrderStates} from "../handheld/order-states.js" */
/** @import {Session} from "../ui/session.js" */

/**
 * Keeps each photo that the guard has confirmed on top until its order ends, with "Seen here".
 * @param {Session} session
 * @param {OrderStates} orderStates
 * @returns {() => void} the render function
 */
export function createPhotoOrderList(session, orderStates) {
  const { log, outbox, cues, device } = session;
  const { photos } = orderStates;
  /** @type {Entry | undefined} */
  let enlargedOrder;
  /** @type {WeakMap<Entry, Submission>} This page's last sighting for each order. */
  const sightings = new WeakMap();
  /** @type {ListView<Entry>} */
  const list = new ListView("photo-orders", {
    getKey: ({ id }) => id,
    updateRow: (row, order) => {
      setState(row, order === enlargedOrder ? "enlarged" : "small");
      getSlot(row, "photo").ariaExpanded = String(order === enlargedOrder);
      drawPhoto(getSlot(row, "photo"), photos.findBitmap(order));
      fillSlots(row, {
        text: order.text,
        absence: photos.describeAbsence(order),
        sighting: describeSighting(order),
      });
    },
    actions: {
      enlarge: (order) => (enlargedOrder = order === enlargedOrder ? undefined : order),
      report: submitSighting,
    },
    revealsFirstRow: true,
  });
  return () => {
    const unconfirmed = orderStates.getUnconfirmedOrders();
    list.render(
      orderStates.getOpenOrders().filter((order) => order.photo && !unconfirmed.includes(order)),
    );
  };

  /** @param {Entry} order */
  function submitSighting(order) {
    const submission = outbox.submit({
      kind: "alert",
      type: SIGHTING_TYPE,
      subject: order.id,
      text: order.text,
      position: findOwnPosition(session),
    });
    sightings.set(order, submission);
    cues.play("sent");
  }

  /** @param {Entry} order */
  function describeSighting(order) {
    const submission = sightings.get(order);
    if (!submission || submission.isWithdrawn) return "";
    const entry = log.findRequest(device.id, submission.requestId);
    const label = entry
      ? describeProgress(session, entry).label
      : describeQueuedState(session, submission);
    return `Seen here: ${label}`;
  }
}
