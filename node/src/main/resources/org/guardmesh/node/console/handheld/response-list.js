import { fillSlots } from "../ui/dom.js";
import { formatTitle } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { describeDistance } from "./proximity.js";
import { listOwnResponses, submitAnswer } from "./responses.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {Response} from "./responses.js" */
/** @import {Viewer} from "./viewer.js" */

/**
 * Keeps each emergency and dispatch that the guard follows on top, until it ends or they withdraw.
 * @param {Session} session
 * @param {Viewer} viewer
 * @returns {() => void} the render function
 */
export function createResponseList(session, viewer) {
  const { log, deliveries, device } = session;
  /** @type {ListView<Response>} */
  const list = new ListView("responses", {
    getKey: ({ subject }) => subject.id,
    updateRow,
    fitsFirstRow: true,
    actions: {
      arrive: ({ subject }) => submitAnswer(session, subject, "on_scene"),
      decline: ({ subject }) => submitAnswer(session, subject, "cannot_go"),
      watch: ({ subject }) => {
        const emergency = findEmergency(subject);
        if (emergency) viewer.open(emergency.sender);
      },
    },
  });
  return () => list.render(listOwnResponses(session));

  /** @param {Entry} subject */
  function findEmergency(subject) {
    return log.getOpenEmergencies().find(({ id }) => id === subject.id || id === subject.type);
  }

  /**
   * @param {HTMLElement} row
   * @param {Response} response
   */
  function updateRow(row, { subject, answer, record }) {
    const isOnWay = answer === "on_way";
    const isDelivered =
      record && (record.sender !== device.id || deliveries.getStatus(record) === "delivered");
    const distance = isOnWay && (subject.position || subject.kind === "alert");
    fillSlots(row, {
      title:
        (isOnWay ? "On your way" : "On scene") +
        (distance ? ` · ${describeDistance(session, subject)}` : ""),
      text:
        subject.kind === "order"
          ? subject.text
          : `${formatTitle(subject)} · ${subject.sender_name} · ${subject.sender_zone}`,
      delivery: isDelivered ? "" : "Command does not know yet",
      arrive: isOnWay,
      watch: findEmergency(subject) !== undefined,
      decline: isOnWay ? "Hold: cannot go" : "Hold: leave",
    });
  }
}
