import { getLocalWallTimeMs, scheduleInterval } from "../api/clock.js";
import { ignoreDisconnection } from "../api/connection.js";
/** @import {MapDescription} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

const FIX_INTERVAL_MS = 10_000;
/** A fix from a cell tower would put the guard in the wrong stand, where radio hops would not. */
const MAX_ERROR_M = 50;

/** @type {number | null} */
let mapBearingDeg = null;

/** Returns the compass bearing of the venue's y axis, or null if the node has no `map_origin`. */
export function getMapBearingDeg() {
  return mapBearingDeg;
}

/**
 * Gives the browser's position to the node, if the node can convert it to venue coordinates. It
 * polls, because a watch reports nothing while the guard stands still, and the fix would look stale.
 * @param {Session} session
 */
export function reportPositions({ connection }) {
  let stopPolling = () => {};
  connection.on("close", () => stopPolling());
  connection.on("open", () =>
    connection.call("get_map").then((/** @type {MapDescription} */ { has_origin, bearing_deg }) => {
      mapBearingDeg = bearing_deg ?? null;
      if (!has_origin) return;
      stopPolling = scheduleInterval(requestFix, FIX_INTERVAL_MS);
      requestFix();
    }, ignoreDisconnection),
  );

  function requestFix() {
    const options = { enableHighAccuracy: true, timeout: FIX_INTERVAL_MS };
    navigator.geolocation.getCurrentPosition(sendFix, logFailure, options);
  }

  /** @param {GeolocationPosition} fix */
  function sendFix({ coords: { latitude, longitude, accuracy }, timestamp }) {
    if (accuracy > MAX_ERROR_M) return;
    const age_ms = Math.max(0, Math.round(getLocalWallTimeMs() - timestamp));
    const radius_m = Math.max(1, Math.ceil(accuracy));
    connection
      .call("set_position", { latitude, longitude, source: "gps", age_ms, radius_m })
      .catch(logFailure);
  }
}

/** @param {{message: string}} error */
function logFailure({ message }) {
  console.info("No position:", message);
}
