import { getAuthorKey, isDispatch } from "../alerts/alert-log.js";
import { getHolderKey } from "../api/roster.js";
import { getQueuedSubmissions } from "../ui/progress.js";
/** @import {Answer, Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/**
 * @typedef {object} Response
 * @property {Entry} subject an open emergency or dispatch
 * @property {string} answer `on_way` or `on_scene`
 * @property {Entry} [record] undefined until the log has the answer
 */

/**
 * Answers an emergency or a dispatch. It is a record of the alert log, and so needs no screen.
 * @param {Session} session
 * @param {Entry} subject
 * @param {Answer} answer
 */
export function submitAnswer({ outbox, roster, device }, subject, answer) {
  outbox.submit(
    { kind: "incident", type: answer, emergency: true, subject: subject.id },
    roster.findDevice(device.id)?.staff_id ?? "",
  );
}

/**
 * Returns where the device's holder has said that they are going, or have arrived.
 * @param {Session} session
 * @returns {Response[]}
 */
export function listOwnResponses(session) {
  const { log, roster, device } = session;
  const holder = { id: device.id, staff_id: roster.findDevice(device.id)?.staff_id ?? "" };
  const queued = getQueuedSubmissions(session).filter(
    ({ draft, staffId }) => draft.kind === "incident" && staffId === holder.staff_id,
  );
  return [...log.getOpenOrders().filter(isDispatch), ...log.getOpenEmergencies()].flatMap(
    (subject) => {
      const draft = queued.findLast((submission) => submission.draft.subject === subject.id)?.draft;
      const record = draft
        ? undefined
        : log.listAnswers(subject).find((entry) => getAuthorKey(entry) === getHolderKey(holder));
      const answer = (draft ?? record)?.type;
      return answer && answer !== "cannot_go" ? [{ subject, answer, record }] : [];
    },
  );
}

/**
 * Returns the open emergencies that the guard follows, by themselves or by a dispatch.
 * @param {Session} session
 */
export function listFollowedEmergencies(session) {
  const ids = listOwnResponses(session).flatMap(({ subject }) => [subject.id, subject.type]);
  return session.log.getOpenEmergencies().filter(({ id }) => ids.includes(id));
}
