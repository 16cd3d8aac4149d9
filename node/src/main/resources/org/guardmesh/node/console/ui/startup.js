import { scheduleInterval } from "../api/clock.js";
import { Connection, isPhone } from "../api/connection.js";
import { Roster } from "../api/roster.js";
import { followRoster } from "../api/roster-loader.js";
import { StoredValue } from "../api/stored-value.js";
import { getElement, setText } from "./dom.js";
/** @import {Device} from "../api/types.d.ts" */

const TOKEN_KEY = "token";
const MESSAGE_INTERVAL_MS = 500;

/**
 * @typedef {object} Snapshot what a page needs in order to start while its node is down
 * @property {string} token
 * @property {Pick<Device, "id" | "role">} device
 * @property {Parameters<Roster["update"]>[0]} roster
 */

/** Moves the token from the URL fragment to local storage, out of sight on a shared screen. */
function readToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get(TOKEN_KEY);
  if (token) {
    localStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", location.pathname + location.search);
  }
  return token ?? localStorage.getItem(TOKEN_KEY) ?? "";
}

/**
 * Describes a connection that is not open.
 * @param {Connection} connection
 */
export function describeDisconnection(connection) {
  // A phone has a cable, and no api-token.
  if (isPhone()) {
    return connection.isUnauthorized
      ? "Token refused. Pair this phone again with a new QR code."
      : "Radio not connected: check its cable and power. Nothing is sent or received.";
  }
  return connection.isUnauthorized
    ? "Token refused. Open this page as /#token=TOKEN, with the node's api-token."
    : "Node not running. Nothing is sent or received.";
}

/**
 * Resolves with the device's identity and a roster that follows the node's. If the node is down,
 * both are those of the last connection with this token. Without one, it shows why it waits.
 */
export async function connectToNode() {
  addEventListener("hashchange", () => location.reload());
  const token = readToken();
  const connection = new Connection(token);
  const roster = new Roster();
  const snapshot = new StoredValue(localStorage, "snapshot", /** @type {Snapshot?} */ (null));
  /** @type {PromiseWithResolvers<Snapshot["device"]>} */
  const identity = Promise.withResolvers();
  followRoster(connection, (result, { id, role }) => {
    snapshot.value = { token, device: { id, role }, roster: result };
    roster.update(result);
    identity.resolve(snapshot.value.device);
  });
  const stopPolling = scheduleInterval(() => {
    if (connection.isOpen) return;
    setText(getElement("startup"), describeDisconnection(connection));
    if (snapshot.value?.token !== token) return;
    roster.update(snapshot.value.roster);
    identity.resolve(snapshot.value.device);
  }, MESSAGE_INTERVAL_MS);

  const device = await identity.promise;
  stopPolling();
  roster.on("change", () => {
    const { id, role } = connection.status ?? device;
    if (id !== device.id || role !== device.role) location.replace("./" + location.search);
  });
  return { connection, device, roster };
}
