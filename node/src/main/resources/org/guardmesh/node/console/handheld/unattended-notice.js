import { FIXED_RADIO_LABELS } from "../api/roster.js";
import { setNotice } from "../ui/dom.js";

/** @import {Session} from "../ui/session.js" */

/**
 * Replaces the controls on a repeater or wired radio with what its installer needs.
 * @param {Session} session
 * @returns {() => void} the render function
 */
export function createUnattendedNotice({ connection, device }) {
  return () =>
    setNotice(
      "unattended",
      `This ${FIXED_RADIO_LABELS[device.role]} only forwards. It cannot raise an emergency.\n\n` +
        `Neighbors: ${connection.status?.neighbor_count ?? "unknown"}`,
    );
}
