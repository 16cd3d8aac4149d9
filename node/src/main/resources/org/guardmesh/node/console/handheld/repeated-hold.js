/** @import {Submission} from "../alerts/outbox.js" */
/** @import {Draft, Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/** Every loss of the path to command shows within this time. */
const VERIFICATION_MS = 15_000;
/** An answer that is dated this long after its receipt comes from a clock that is ahead. */
const MAX_CLOCK_LEAD_MS = 1000;

/**
 * @typedef {object} PendingHold
 * @property {Submission} submission
 * @property {() => Entry | undefined} findEarlier
 * @property {boolean} wasDelivered
 * @property {number} heldAtMs on the node's wall clock
 * @property {number} [upToDateSinceMs] on the clock of `performance.now()`
 */

/**
 * A hold of the emergency button while an earlier emergency looks unanswered. Command's answer may
 * be on its way, so the hold's alert waits in the outbox. It is discarded only if the earlier one
 * was still sounding at command after the hold.
 */
export class RepeatedHold {
  #session;
  /** @type {PendingHold | undefined} */
  #hold;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    session.log.on("change", () => this.#checkHold());
    session.connection.on("status", () => this.#checkHold());
    session.connection.on("close", () => this.#checkHold());
  }

  /**
   * @param {Draft} draft
   * @param {() => Entry | undefined} findEarlier returns the earlier emergency once it is in the log
   * @param {boolean} wasDelivered whether the page says that command has the earlier emergency
   */
  deferAlert(draft, findEarlier, wasDelivered) {
    const { outbox, connection } = this.#session;
    this.discardAlert();
    const heldAtMs = connection.getWallTimeMs();
    this.#hold = { submission: outbox.deferDraft(draft), findEarlier, wasDelivered, heldAtMs };
    this.#checkHold();
  }

  discardAlert() {
    if (this.#hold) this.#session.outbox.withdraw(this.#hold.submission);
    this.#hold = undefined;
  }

  #sendAlert() {
    if (this.#hold) this.#session.outbox.sendDeferred(this.#hold.submission);
    this.#hold = undefined;
  }

  #checkHold() {
    const { log, sync } = this.#session;
    const hold = this.#hold;
    if (!hold) return;
    const earlier = hold.findEarlier();
    const answer = earlier && (log.findAcknowledgement(earlier) ?? log.findResolution(earlier));
    if (answer) {
      if (isAnsweredAfterHold(answer, hold)) this.discardAlert();
      else this.#sendAlert();
    } else if (sync.staleReason) {
      hold.upToDateSinceMs = undefined;
      if (hold.wasDelivered) this.#sendAlert();
    } else {
      hold.upToDateSinceMs ??= performance.now();
      if (performance.now() - hold.upToDateSinceMs > VERIFICATION_MS) this.discardAlert();
    }
  }
}

/**
 * The screen's date counts only if `answer` arrived while the page was up to date.
 * @param {Entry} answer
 * @param {PendingHold} hold
 */
function isAnsweredAfterHold({ created_at_ms, received_at_ms }, { heldAtMs, upToDateSinceMs }) {
  return (
    upToDateSinceMs !== undefined &&
    created_at_ms > heldAtMs &&
    created_at_ms < received_at_ms + MAX_CLOCK_LEAD_MS
  );
}
