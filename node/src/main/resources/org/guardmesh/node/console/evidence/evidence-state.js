/** @import {Session} from "../ui/session.js" */
/** @import {Evidence} from "./types.d.ts" */

const POLL_INTERVAL_MS = 1000;

/** What the node knows of the venue's recorders and of its own stored footage. */
export class EvidenceState {
  /** @type {Evidence | undefined} Undefined while the node does not answer. */
  value;

  /** @param {Session} session */
  constructor({ connection, requestRender }) {
    connection.on("close", () => (this.value = undefined));
    connection.poll("get_evidence", POLL_INTERVAL_MS, (evidence) => {
      this.value = evidence;
      requestRender();
    });
  }
}
