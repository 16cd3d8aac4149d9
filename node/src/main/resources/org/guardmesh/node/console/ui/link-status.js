import { getElement, setState, setText } from "./dom.js";
import { describeDisconnection } from "./startup.js";
/** @import {Session} from "./session.js" */

/**
 * Shows the state of the node, its disk and its reach in the page header.
 * @param {Session} session
 * @returns {() => void} the render function
 */
export function createLinkStatus(session) {
  return () => {
    const name = session.roster.getName(session.device.id);
    const [state, text] = describeLink(session);

    setText(getElement("device-name"), name);
    setState(getElement("header"), state);
    setText(getElement("link-status"), text);
  };
}

/**
 * @param {Session} session
 * @returns {["ok" | "warning" | "down", string]}
 */
function describeLink({ connection, contacts, sync }) {
  const { status } = connection;
  if (!status) return ["down", describeDisconnection(connection)];
  if (status.revoked) return ["down", "This device is revoked. Nothing is sent or received."];
  if (status.awaiting_key)
    return ["down", "Out of contact. Move near another guard to get the current key."];
  const isScreen = status.role === "screen";
  if (isScreen && !contacts.byId) return ["warning", "Connecting…"];
  if (contacts.isIsolated) {
    return [
      "down",
      `Out of contact. ${isScreen ? "No guard is reached." : "No other device is in range."}`,
    ];
  }
  if (status.disk_error) return ["down", `Alerts cannot be saved: ${status.disk_error}`];
  if (!status.command_reachable) return ["warning", "Command not reachable. Nearby guards only."];
  if (sync.staleReason) return ["warning", sync.describeStaleness()];
  if (status.awaiting_assignments) return ["warning", "Restoring staff data. Private talk is off."];
  if (isScreen) return ["ok", "Connected"];
  // An idle uplink is probed too rarely to prove that it still works.
  if (!status.mesh_path) return ["warning", "No radio path to command. Trying the uplink."];
  return ["ok", "Command connected"];
}
