import { StoredValue } from "../api/stored-value.js";
import { fillSlots } from "../ui/dom.js";
import { formatTitle } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { describeProgress } from "../ui/progress.js";
import { describeDistance } from "./proximity.js";
import { listOwnResponses, submitAnswer } from "./responses.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {NoticeList} from "./notice-list.js" */
/** @import {Response} from "./responses.js" */
/** @import {Viewer} from "./viewer.js" */

/**
 * Keeps each emergency and dispatch that the guard follows on top, until it ends or they withdraw.
 * @param {Session} session
 * @param {Viewer} viewer
 * @param {NoticeList} notices
 * @returns {() => void} the render function
 */
export function createResponseList(session, viewer, notices) {
  const { log, deliveries, device } = session;
  /** The emergencies that the guard followed by themselves at the last render, also before a reload. */
  const followedIds = new StoredValue(sessionStorage, "followed", /** @type {string[]} */ ([]));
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
  return () => {
    const responses = listOwnResponses(session);
    list.render(responses);
    announceResolutions(responses);
  };

  /**
   * Tells a guard who was not sent that their emergency has ended. A dispatch announces its own end.
   * @param {Response[]} responses
   */
  function announceResolutions(responses) {
    const ids = responses.flatMap(({ subject }) => (subject.kind === "alert" ? subject.id : []));
    const endedIds = followedIds.value.filter((id) => !ids.includes(id));
    // While the log is read, an emergency may only be missing so far.
    if (endedIds.length > 0 && !log.isCurrent) return;
    for (const id of endedIds) {
      const alert = log.entries.find((entry) => entry.id === id);
      if (!alert || !log.findResolution(alert)) continue;
      const hasOpenEmergency = log
        .getOpenEmergencies()
        .some(({ sender }) => sender === alert.sender);
      const suffix = hasOpenEmergency ? ". They have another open emergency." : "";
      const text = describeProgress(session, alert).label + suffix;
      notices.showNotice(
        `response/${alert.sender}`,
        `Emergency of ${alert.sender_name} is closed`,
        text,
      );
    }
    if (String(ids) !== String(followedIds.value)) followedIds.value = ids;
  }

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
