import { getLocalWallTimeMs, scheduleInterval } from "../api/clock.js";
import { ApiError, isDisconnection } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
import { storeJson } from "../api/stored-value.js";
import { FALSE_ALARM, WITHDRAWN } from "./alert-log.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Draft, Entry} from "../api/types.d.ts" */
/** @import {AlertLog} from "./alert-log.js" */

const RETRY_INTERVAL_MS = 2000;
/** The limit of `submit_alert`'s `text`. */
const MAX_TEXT_BYTES = 700;
/** An order that the node has not taken after this long waits for the operator. */
const MAX_ORDER_AGE_MS = 60_000;
/** An alert that a closed page left this long ago waits for the user. */
const MAX_RESTORED_AGE_MS = 10 * 60_000;
/** The limit of `submit_alert`'s `age_ms`. */
export const MAX_REPORTED_AGE_MS = 2 ** 31 - 1;
/** A withdrawn draft is watched for this long, in case a peer has the only copy of its record. */
const WITHDRAWAL_RETENTION_MS = 24 * 3_600_000;

/**
 * @typedef {{staff_id: string, name: string}} Holder
 *
 * @typedef {object} StoredSubmission
 * @property {number} requestId
 * @property {Draft} draft
 * @property {number} createdAtMs
 * @property {boolean} [isTransmitted] whether the node may have accepted the draft
 * @property {boolean} [isWithdrawn]
 * @property {boolean} [isAbsent] whether a node that had caught up lacked the withdrawn draft
 * @property {string} [staffId] the only holder in whose name the draft may be sent
 * @property {Holder} [author] who wrote an alert
 *
 * @typedef {object} SubmissionState
 * @property {string} [id] set while the connected node has accepted the draft
 * @property {string} [refusal] why the node refuses the draft
 * @property {boolean} [isExpired] whether its age or a handover makes it wait for the user
 * @property {boolean} [isInFlight]
 *
 * @typedef {StoredSubmission & SubmissionState} Submission
 */

/**
 * Keeps each submitted record in local storage until the node reports it saved, and submits it
 * again with the same `request_id` after a reconnection, a reload or a refusal.
 * @extends {Emitter<{change: undefined}>}
 */
export class Outbox extends Emitter {
  /** @type {Map<number, Submission>} In order of creation. */
  #submissions = new Map();
  #connection;
  #log;
  #storage;
  #deviceId;
  #getHolder;
  #keyPrefix;

  /**
   * @param {Connection} connection
   * @param {AlertLog} log
   * @param {Storage} storage
   * @param {number} deviceId
   * @param {() => Holder | undefined} getHolder
   */
  constructor(connection, log, storage, deviceId, getHolder) {
    super();
    this.#getHolder = getHolder;
    this.#connection = connection;
    this.#log = log;
    this.#storage = storage;
    this.#deviceId = deviceId;
    this.#keyPrefix = `outbox/${deviceId}/`;
    this.#restoreSubmissions();
    connection.on("open", () => this.#sendAll());
    connection.on("close", () => this.#submissions.forEach((submission) => delete submission.id));
    connection.on("alert_status", ({ id, status }) => {
      const submission = this.getSubmissions().find((candidate) => candidate.id === id);
      if (submission && status !== "sending") this.#onSaved(submission);
    });
    log.on("change", () => {
      this.#completeWithdrawals();
      if (log.isCurrent) this.#markAbsentDrafts();
    });
    scheduleInterval(() => this.#sendAll(), RETRY_INTERVAL_MS);
  }

  getSubmissions() {
    return [...this.#submissions.values()];
  }

  /**
   * Returns whether a response of `kind` to `entry` is waiting to be saved.
   * @param {Draft["kind"]} kind
   * @param {Entry} entry
   */
  hasResponse(kind, entry) {
    const ids = this.#log.getIds(entry);
    return this.getSubmissions().some(
      ({ draft }) => draft.kind === kind && ids.includes(String(draft.subject)),
    );
  }

  /**
   * @param {Draft} draft
   * @param {string} [staffId] if given, the draft waits while the device has another holder
   */
  submit(draft, staffId) {
    const [random] = crypto.getRandomValues(new BigUint64Array(1));
    /** @type {Submission} */
    const submission = {
      requestId: Number(random >> 12n) + 1,
      draft,
      staffId,
      author: this.#findAuthor(draft),
      createdAtMs: getLocalWallTimeMs(),
    };
    this.#submissions.set(submission.requestId, submission);
    this.#update(submission, {});
    this.#send(submission);
    return submission;
  }

  /**
   * A node that looks connected may have failed, so every alert records its author.
   * @param {Draft} draft
   */
  #findAuthor({ kind }) {
    const holder = this.#connection.isOpen ? this.#connection.status : this.#getHolder();
    return kind === "alert" && holder
      ? { staff_id: holder.staff_id, name: holder.name }
      : undefined;
  }

  /**
   * Takes back an alert or order of this device that is in the log.
   * @param {Entry} entry
   */
  cancelEntry(entry) {
    const type = entry.kind === "alert" ? FALSE_ALARM : WITHDRAWN;
    for (const subject of this.#log.getIds(entry)) {
      this.submit({ kind: "resolve", type, emergency: entry.emergency, subject });
    }
  }

  /**
   * Takes back a draft. If the node may have accepted it, its record is cancelled when it appears.
   * @param {Submission} submission
   */
  withdraw(submission) {
    if (submission.isTransmitted) this.#update(submission, { isWithdrawn: true });
    else this.#remove(submission);
    this.#completeWithdrawals();
  }

  /**
   * Sends an expired draft, which is then dated now. Its position keeps its true age.
   * @param {Submission} submission
   */
  renew(submission) {
    submission.isExpired = false;
    this.#addPreviousAuthor(submission);
    const { draft } = submission;
    const position = draft.position && {
      ...draft.position,
      age_ms: Math.min(draft.position.age_ms + getAgeMs(submission), MAX_REPORTED_AGE_MS),
    };
    this.#update(submission, {
      draft: { ...draft, position },
      createdAtMs: getLocalWallTimeMs(),
      author: this.#findAuthor(draft),
    });
    this.#send(submission);
  }

  /**
   * Applies what another page of this browser did to a draft that both have restored.
   * @param {{key: string | null, newValue: string | null}} event
   */
  onStorageChanged({ key, newValue }) {
    const submission = this.getSubmissions().find((candidate) => this.#getKey(candidate) === key);
    if (!submission) return;
    if (newValue === null) this.#submissions.delete(submission.requestId);
    else Object.assign(submission, JSON.parse(newValue));
    this.emit("change");
  }

  /** @param {Submission} submission */
  #getKey({ requestId }) {
    return this.#keyPrefix + requestId;
  }

  /**
   * @param {Submission} submission
   * @param {Partial<StoredSubmission>} changes
   */
  #update(submission, changes) {
    if (!this.#submissions.has(submission.requestId)) return;
    const { requestId, draft, staffId, author, createdAtMs, isTransmitted, isWithdrawn, isAbsent } =
      Object.assign(submission, changes);
    const stored = {
      requestId,
      draft,
      staffId,
      author,
      createdAtMs,
      isTransmitted,
      isWithdrawn,
      isAbsent,
    };
    storeJson(this.#storage, this.#getKey(submission), stored);
    this.emit("change");
  }

  /** @param {Submission} submission */
  #remove(submission) {
    this.#submissions.delete(submission.requestId);
    this.#storage.removeItem(this.#getKey(submission));
    this.emit("change");
  }

  /** @param {Submission} submission */
  #onSaved(submission) {
    if (!submission.isWithdrawn) this.#remove(submission);
  }

  #completeWithdrawals() {
    for (const submission of this.getSubmissions().filter(({ isWithdrawn }) => isWithdrawn)) {
      const entry = this.#log.findRequest(this.#deviceId, submission.requestId);
      if (entry && !this.#log.findResolution(entry)) this.cancelEntry(entry);
      if (entry || getAgeMs(submission) > WITHDRAWAL_RETENTION_MS) this.#remove(submission);
    }
  }

  #markAbsentDrafts() {
    this.getSubmissions()
      .filter(
        ({ isWithdrawn, isAbsent, isInFlight, id }) =>
          isWithdrawn && !isAbsent && !isInFlight && !id,
      )
      .forEach((submission) => this.#update(submission, { isAbsent: true }));
  }

  #restoreSubmissions() {
    /** @type {Submission[]} */
    const stored = Object.entries(this.#storage)
      .filter(([key]) => key.startsWith(this.#keyPrefix))
      .map(([, json]) => JSON.parse(json));
    for (const submission of stored.sort((a, b) => a.createdAtMs - b.createdAtMs)) {
      submission.isExpired =
        submission.draft.kind === "alert" && getAgeMs(submission) > MAX_RESTORED_AGE_MS;
      this.#submissions.set(submission.requestId, submission);
    }
  }

  /**
   * Returns whether one person wrote the alert, and it would now summon help to another.
   * @param {Submission} submission
   */
  #isInherited({ author }) {
    const holderId = this.#connection.status?.staff_id;
    return Boolean(author?.staff_id && holderId && author.staff_id !== holderId);
  }

  /**
   * Says in the text that the author has left the device, whose position the alert has.
   * @param {Submission} submission
   */
  #addPreviousAuthor(submission) {
    const { author, draft } = submission;
    if (!author || author.staff_id === this.#connection.status?.staff_id) return;
    const prefix = `Written by ${author.name}, before this device changed holder.`;
    if (draft.text?.startsWith(prefix)) return;
    const text = `${prefix} ${draft.text ?? ""}`;
    const fits = new Blob([text]).size <= MAX_TEXT_BYTES;
    this.#update(submission, {
      draft: fits ? { ...draft, text: text.trim() } : draft,
    });
  }

  #sendAll() {
    this.#submissions.forEach((submission) => this.#send(submission));
  }

  /** @param {Submission} submission */
  async #send(submission) {
    const { id, isInFlight, isWithdrawn, isTransmitted, draft, requestId, staffId } = submission;
    if (id || isInFlight || isWithdrawn) return;
    const ageMs = getAgeMs(submission);
    submission.isExpired ||= draft.kind === "order" && ageMs > MAX_ORDER_AGE_MS;
    submission.isExpired ||= this.#isInherited(submission);
    if (submission.isExpired && this.#log.findRequest(this.#deviceId, requestId)) {
      this.#remove(submission);
    }
    if (submission.isExpired || !this.#connection.isOpen) return;
    if (staffId !== undefined && staffId !== this.#connection.status?.staff_id) {
      if (ageMs > WITHDRAWAL_RETENTION_MS) this.#remove(submission);
      return;
    }
    if (!this.#log.findRequest(this.#deviceId, requestId)) this.#addPreviousAuthor(submission);
    submission.isInFlight = true;
    this.#update(submission, { isTransmitted: true });
    try {
      const fields = {
        ...submission.draft,
        request_id: requestId,
        author_staff_id: submission.author?.staff_id,
        age_ms: draft.age_ms ?? Math.min(ageMs, MAX_REPORTED_AGE_MS),
        // A paused node reads the request from its socket whenever it resumes.
        expires_at_ms:
          draft.kind === "order"
            ? this.#connection.getWallTimeMs() - ageMs + MAX_ORDER_AGE_MS
            : undefined,
      };
      const result = await this.#connection.call("submit_alert", fields);
      submission.id = result.id;
      delete submission.refusal;
      if (result.status !== "sending") this.#onSaved(submission);
    } catch (error) {
      if (error instanceof ApiError && error.reason === "request_id_reused") {
        // The node had stored the alert before its text named the author.
        this.#onSaved(submission);
      } else if (!isDisconnection(error)) {
        submission.refusal = /** @type {Error} */ (error).message;
        // A refusal changes nothing in the node.
        this.#update(submission, { isTransmitted });
      }
    }
    submission.isInFlight = false;
    this.emit("change");
  }
}

/** @param {Submission} submission */
function getAgeMs({ createdAtMs }) {
  return Math.max(0, getLocalWallTimeMs() - createdAtMs);
}
