import { getLocalWallTimeMs } from "./clock.js";
import { Emitter } from "./emitter.js";
import { StoredValue } from "./stored-value.js";
/** @import {Connection} from "./connection.js" */
/** @import {Roster} from "./roster.js" */
/** @import {Contact} from "./types.d.ts" */

const POLL_INTERVAL_MS = 2000;
/** Two reports in a row are missing. The node counts 30 s of silence as a loss of contact. */
const MAX_SILENCE_MS = 15_000;
/** Fewer silent guards in a zone have flat batteries or are on a break, as some always are. */
const MIN_CUT_OFF_SHARE = 0.2;

/** @param {Contact | undefined} contact */
export function isHeard(contact) {
  return contact !== undefined && contact.in_contact && contact.silence_ms < MAX_SILENCE_MS;
}

/**
 * Whom this device reaches. A screen has the roll call; a handheld knows only its links.
 * @extends {Emitter<{change: undefined}>}
 */
export class Contacts extends Emitter {
  /** @type {Map<number, Contact> | undefined} Replaced on a change. Undefined while unknown. */
  byId;

  #connection;
  #roster;
  /** When {@link byId} arrived, on the browser's wall clock. */
  #polledAtMs = 0;
  #isAnyGuardHeard = false;
  /** @type {Map<number, number>} When each screen that has left the LAN did so, on the same clock. */
  #lanLossTimesMs = new Map();
  /** When this page last changed each device that has not reported since, on the same clock. */
  #changeTimesMs = new StoredValue(
    localStorage,
    "staff-changed-at",
    /** @type {Record<string, number>} */ ({}),
  );

  /**
   * @param {Connection} connection
   * @param {Roster} roster
   * @param {boolean} isScreen
   */
  constructor(connection, roster, isScreen) {
    super();
    this.#connection = connection;
    this.#roster = roster;
    if (!isScreen) return;
    connection.on("close", () => (this.byId = undefined));
    connection.poll(
      "get_contacts",
      POLL_INTERVAL_MS,
      (/** @type {{contacts: Contact[]}} */ result) => {
        const previousById = this.byId;
        const byId = (this.byId = new Map(result.contacts.map((contact) => [contact.id, contact])));
        this.#isAnyGuardHeard = roster.guards.some(({ id }) => isHeard(byId.get(id)));
        this.#polledAtMs = getLocalWallTimeMs();
        for (const { id } of roster.screens) {
          if (byId.get(id)?.on_lan) this.#lanLossTimesMs.delete(id);
          else if (previousById?.get(id)?.on_lan) this.#lanLossTimesMs.set(id, this.#polledAtMs);
        }
        this.#clearReportedChanges();
        this.emit("change");
      },
    );
  }

  /**
   * Returns the contact of the device `id`, with its position's age now instead of at the last poll.
   * @param {number} id
   */
  findAgedContact(id) {
    const contact = this.byId?.get(id);
    if (!contact?.position) return contact;
    const age_ms = contact.position.age_ms + Math.max(0, getLocalWallTimeMs() - this.#polledAtMs);
    return { ...contact, position: { ...contact.position, age_ms } };
  }

  /**
   * Returns the time since the last report of the device `id`, now instead of at the last poll.
   * @param {number} id
   */
  findSilenceMs(id) {
    const contact = this.byId?.get(id);
    return contact && contact.silence_ms + Math.max(0, getLocalWallTimeMs() - this.#polledAtMs);
  }

  /**
   * Records that this page has moved, suspended or reinstated the device `id`.
   * @param {number} id
   */
  markChanged(id) {
    this.#changeTimesMs.value = { ...this.#changeTimesMs.value, [id]: getLocalWallTimeMs() };
    this.emit("change");
  }

  /**
   * Returns whether the device `id` has made no report since {@link markChanged}.
   * @param {number} id
   */
  hasPendingChange(id) {
    return id in this.#changeTimesMs.value;
  }

  /** Whether a handheld reaches no other device, or a screen reaches no guard. */
  get isIsolated() {
    const { status } = this.#connection;
    if (!status) return true;
    if (status.role === "screen") return status.neighbor_count === 0 || !this.#isAnyGuardHeard;
    return status.neighbor_count === 0 && !status.command_reachable;
  }

  /**
   * Returns how many of `guards` have no recent report.
   * @param {Roster["guards"]} guards
   */
  countSilentGuards(guards = this.#roster.guards) {
    return guards.filter(({ id, suspended }) => !suspended && !isHeard(this.byId?.get(id))).length;
  }

  /** Returns how many guards are silent in the zones that may be cut off, with their alerts. */
  countCutOffGuards() {
    return [...Map.groupBy(this.#roster.guards, ({ zone }) => zone).values()]
      .map((guards) => ({ guards, silentCount: this.countSilentGuards(guards) }))
      .filter(({ guards, silentCount }) => silentCount >= MIN_CUT_OFF_SHARE * guards.length)
      .reduce((sum, { silentCount }) => sum + silentCount, 0);
  }

  /**
   * Returns the names of the other screens that are silent. One that was never heard is not in use.
   * One that has left the LAN is silent until it reports over the mesh.
   * @param {number} [sinceMs] on the browser's wall clock; without it, {@link isHeard} decides
   */
  listSilentScreens(sinceMs) {
    return this.#roster.screens
      .filter(({ id }) => {
        const contact = this.byId?.get(id);
        if (!contact || id === this.#connection.status?.id) return false;
        const heardAtMs = this.#polledAtMs - contact.silence_ms;
        return sinceMs === undefined
          ? !isHeard(contact) || heardAtMs < (this.#lanLossTimesMs.get(id) ?? -Infinity)
          : heardAtMs < sinceMs;
      })
      .map(({ name }) => name);
  }

  #clearReportedChanges() {
    const changes = Object.entries(this.#changeTimesMs.value);
    const pendingChanges = changes.filter(
      ([id, changedAtMs]) =>
        this.#polledAtMs - (this.byId?.get(Number(id))?.silence_ms ?? Infinity) <= changedAtMs,
    );
    if (pendingChanges.length < changes.length)
      this.#changeTimesMs.value = Object.fromEntries(pendingChanges);
  }
}
