import { EVERYONE } from "../api/roster.js";
import { StoredValue } from "../api/stored-value.js";
import { setOptions } from "./dom.js";
import { describeTalkgroup } from "./labels.js";
/** @import {Session} from "./session.js" */

/** @typedef {{name: string, isPrivate: boolean, staffId: string}} Choice */

/**
 * The talkgroup that the user chose to talk on. It outlasts a call, a move, a reload and the loss of
 * the group, so that speech goes there or nowhere. The next person to sign in starts on their zone.
 */
export class TalkgroupChoice {
  #session;
  #stored;
  /** The zone at the last change of the roster, which a user without a choice talks on. */
  #lastZone;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    const key = `talkgroup/${session.device.id}`;
    this.#stored = new StoredValue(sessionStorage, key, /** @type {Choice?} */ (null));
    this.#lastZone = new StoredValue(sessionStorage, `${key}/zone`, /** @type {Choice?} */ (null));
    session.roster.on("change", () => this.#followRoster());
    this.#followRoster();
  }

  get talkgroup() {
    return this.#stored.value?.name ?? this.#zone;
  }

  /** Whether the chosen talkgroup has been private, so that it must not be used while it is public. */
  get isPrivate() {
    return this.#stored.value?.isPrivate === true;
  }

  get #zone() {
    return this.#session.roster.getZone(this.#session.device.id);
  }

  get #staffId() {
    return this.#session.roster.findDevice(this.#session.device.id)?.staff_id ?? "";
  }

  /**
   * A user who chooses their own zone follows it through a move.
   * @param {string} name
   */
  selectTalkgroup(name) {
    const isPrivate = this.#isPrivate(name);
    this.#stored.value =
      name === this.#zone && !isPrivate ? null : { name, isPrivate, staffId: this.#staffId };
  }

  /**
   * Returns why no speech may be sent on `name`, if it has changed since the user chose it.
   * @param {string} name
   */
  findRefusal(name) {
    const choice = this.#stored.value;
    if (choice?.name !== name || name === EVERYONE) return undefined;
    if (!this.#session.roster.listAudibleTalkgroups().includes(name)) return "talkgroup_lost";
    return choice.isPrivate && !this.#isPrivate(name) ? "talkgroup_public" : undefined;
  }

  /** @param {string} name */
  #isPrivate(name) {
    return this.#session.roster.talkgroups.some((group) => group.name === name && group.private);
  }

  #followRoster() {
    // A zone that becomes private is no longer the zone, and that is no move.
    const current = this.#stored.value ?? this.#lastZone.value;
    if (current && this.#isPrivate(current.name))
      this.#stored.value = { ...current, isPrivate: true };
    this.#lastZone.value = { name: this.#zone, isPrivate: false, staffId: this.#staffId };
    if (this.#staffId && this.#staffId !== this.#stored.value?.staffId) this.#stored.value = null;
  }
}

/**
 * Offers `names` in `select`, and shows `selectedName` even if it is not among them.
 * @param {HTMLSelectElement} select
 * @param {string[]} names
 * @param {string} selectedName
 */
export function renderTalkgroups(select, names, selectedName) {
  setOptions(select, [...new Set([...names, selectedName])], selectedName, describeTalkgroup);
  if (select.value !== selectedName) select.value = selectedName;
}
