import { getLocalWallTimeMs } from "../api/clock.js";
import { parseDeviceList } from "../api/roster.js";
import { fillSlots } from "./dom.js";
import { describeAudience, formatCount, formatTitle } from "./labels.js";
import { ListView } from "./list-view.js";
import { describeQueuedState, getQueuedSubmissions } from "./progress.js";
/** @import {Submission} from "../alerts/outbox.js" */
/** @import {Session} from "./session.js" */

/** A healthy node stores a draft sooner, so that its row would only flicker. */
const SYNC_TIMEOUT_MS = 1000;
const KIND_LABELS = {
  acknowledge: "Acknowledgement",
  resolve: "Resolution",
  incident: "Incident change",
};

/**
 * Lists the drafts that the node has not stored, with the reason. Equal responses share a row.
 * @param {Session} session
 * @param {(submission: Submission) => boolean} isListed false for drafts that another view shows
 * @returns {() => void} the render function
 */
export function createUnsentList(session, isListed = () => true) {
  const { outbox, connection, roster } = session;
  /** @type {ListView<Submission[]>} */
  const list = new ListView("unsent", {
    getKey: ([first]) => first.requestId,
    updateRow: (row, submissions) => {
      const [first] = submissions;
      const suffix =
        submissions.length > 1 ? ` (${formatCount(submissions.length, "record")})` : "";
      fillSlots(row, {
        title: describeDraft(roster, first) + suffix,
        reason: describeQueuedState(session, first),
        renew: first.isExpired === true && !first.isWithdrawn,
        discard: submissions.every(isDiscardable),
      });
    },
    actions: {
      renew: (submissions) => submissions.forEach((submission) => outbox.renew(submission)),
      discard: (submissions) => submissions.forEach((submission) => outbox.withdraw(submission)),
    },
  });

  return () => {
    const overdue = getQueuedSubmissions(session)
      .filter(isListed)
      .filter(
        ({ createdAtMs }) =>
          !connection.isOpen || getLocalWallTimeMs() - createdAtMs > SYNC_TIMEOUT_MS,
      );
    const groups = Map.groupBy(overdue, (submission) =>
      isResponse(submission)
        ? describeDraft(roster, submission) + describeQueuedState(session, submission)
        : submission.requestId,
    );
    list.render([...groups.values()]);
  };
}

/**
 * An alert or order that the node has accepted can be cancelled, but a response cannot.
 * @param {Submission} submission
 */
function isDiscardable(submission) {
  return !submission.isWithdrawn && !(submission.isTransmitted && isResponse(submission));
}

/** @param {Submission} submission */
function isResponse({ draft }) {
  return draft.kind in KIND_LABELS;
}

/**
 * @param {Session["roster"]} roster
 * @param {Submission} submission
 */
function describeDraft(roster, { draft }) {
  if (draft.kind === "order") {
    const subject = String(draft.subject);
    const guards = parseDeviceList(subject)
      ?.map((id, index) => ({ id, staff_id: draft.staff_ids?.[index] ?? "", name: "", zone: "" }))
      .filter(({ staff_id }) => staff_id);
    return `Order to ${describeAudience(roster, { subject, guards })}: ${draft.text}`;
  }
  const title = draft.kind === "alert" ? formatTitle(draft) : KIND_LABELS[draft.kind];
  return draft.text ? `${title}: ${draft.text}` : title;
}
