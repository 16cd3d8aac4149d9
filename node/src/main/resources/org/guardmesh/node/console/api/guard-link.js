import { getMonotonicTimeMs } from "./clock.js";
import { isHeard } from "./contacts.js";
/** @import {Connection} from "./connection.js" */
/** @import {Contacts} from "./contacts.js" */
/** @import {Roster} from "./roster.js" */

// The status comes once a second, so each limit is passed one status after the previous one.
const PING_SILENCE_MS = 500;
const RETRY_SILENCE_MS = 1500;
const MAX_SILENCE_MS = 2500;
const RETRY_TARGET_COUNT = 3;
const PING_TIMEOUT_MS = 3000;

/**
 * Whether a screen still hears any guard. Its LAN keeps it in sync after the radios have failed,
 * and roll call takes 15 s to show that, so it pings a guard whenever the node has heard none.
 */
export class GuardLink {
  /** When a guard was last heard, on the monotonic clock. */
  heardAtMs = -Infinity;
  /** Changes only with a status or a reply, so that a stalled page does not blame the mesh. */
  isSilent = false;

  #connection;
  #contacts;
  #roster;
  /** @type {number | undefined} */
  #responderId;
  #nextTargetIndex = 0;

  /**
   * @param {Connection} connection
   * @param {Contacts} contacts
   * @param {Roster} roster
   */
  constructor(connection, contacts, roster) {
    this.#connection = connection;
    this.#contacts = contacts;
    this.#roster = roster;
    connection.on("status", ({ guard_silence_ms }) => this.#onStatus(guard_silence_ms ?? Infinity));
    this.#onStatus(connection.status?.guard_silence_ms ?? Infinity);
  }

  /** @param {number} nodeSilenceMs */
  #onStatus(nodeSilenceMs) {
    this.heardAtMs = Math.max(this.heardAtMs, getMonotonicTimeMs() - nodeSilenceMs);
    const silenceMs = getMonotonicTimeMs() - this.heardAtMs;
    this.isSilent = silenceMs > MAX_SILENCE_MS;
    if (silenceMs > PING_SILENCE_MS) {
      this.#selectTargets(silenceMs).forEach((id) => this.#pingGuard(id));
    }
  }

  /**
   * Returns the guard that replied last, or else the next ones that roll call still has in contact.
   * @param {number} silenceMs
   */
  #selectTargets(silenceMs) {
    if (silenceMs > RETRY_SILENCE_MS) this.#responderId = undefined;
    if (this.#responderId !== undefined) return [this.#responderId];
    const guards = this.#roster.guards.filter(({ id }) => isHeard(this.#contacts.byId?.get(id)));
    return Array.from(
      { length: Math.min(RETRY_TARGET_COUNT, guards.length) },
      () => guards[this.#nextTargetIndex++ % guards.length].id,
    );
  }

  /** @param {number} id */
  async #pingGuard(id) {
    if (!(await this.#connection.pingDevice(id, PING_TIMEOUT_MS))) return;
    this.#responderId ??= id;
    this.heardAtMs = getMonotonicTimeMs();
    this.isSilent = false;
  }
}
