import { Emitter } from "./emitter.js";
/** @import {Connection} from "./connection.js" */
/** @import {Roster} from "./roster.js" */
/** @import {Contact} from "./types.d.ts" */

const POLL_INTERVAL_MS = 2000;
/** Each guard reports every 6 s, so this much silence from all of them is a lost mesh. */
const MAX_MESH_SILENCE_MS = 15_000;

/**
 * Whom this device reaches. A screen has the roll call; a handheld knows only its links.
 * @extends {Emitter<{change: undefined}>}
 */
export class Contacts extends Emitter {
  /** @type {Map<number, Contact> | undefined} Replaced on a change. Undefined while unknown. */
  byId;

  #connection;
  #isAnyGuardHeard = false;

  /**
   * @param {Connection} connection
   * @param {Roster} roster
   * @param {boolean} isScreen
   */
  constructor(connection, roster, isScreen) {
    super();
    this.#connection = connection;
    if (!isScreen) return;
    connection.on("close", () => (this.byId = undefined));
    connection.poll(
      "get_contacts",
      POLL_INTERVAL_MS,
      (/** @type {{contacts: Contact[]}} */ result) => {
        const byId = (this.byId = new Map(result.contacts.map((contact) => [contact.id, contact])));
        this.#isAnyGuardHeard = roster.guards.some(
          ({ id }) =>
            byId.get(id)?.in_contact && Number(byId.get(id)?.silence_ms) < MAX_MESH_SILENCE_MS,
        );
        this.emit("change");
      },
    );
  }

  /** Whether a handheld reaches no other device, or a screen reaches no guard. */
  get isIsolated() {
    const { status } = this.#connection;
    if (!status) return true;
    if (status.role === "screen") return status.neighbor_count === 0 || !this.#isAnyGuardHeard;
    return status.neighbor_count === 0 && !status.command_reachable;
  }
}
