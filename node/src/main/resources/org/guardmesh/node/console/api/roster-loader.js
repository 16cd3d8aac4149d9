import { createTimeoutSignal, waitForMs } from "./clock.js";
/** @import {Connection} from "./connection.js" */
/** @import {Roster} from "./roster.js" */
/** @import {Status} from "./types.d.ts" */

const FETCH_TIMEOUT_MS = 15_000;
const RETRY_DELAY_MS = 300;

/**
 * Fetches the roster on each connection and after each change, one request at a time. It uses HTTP,
 * because on the WebSocket a whole venue's roster would hold up speech, alerts and heartbeats.
 * @param {Connection} connection
 * @param {(result: Parameters<Roster["update"]>[0], status: Status) => void} onRoster
 */
export function followRoster(connection, onRoster) {
  let isOutdated = false;
  let isLoading = false;
  let disconnection = new AbortController();
  connection.on("open", loadRoster);
  connection.on("roster_changed", loadRoster);
  connection.on("close", () => {
    disconnection.abort();
    disconnection = new AbortController();
  });

  async function loadRoster() {
    isOutdated = true;
    if (isLoading) return;
    isLoading = true;
    try {
      while (isOutdated && connection.status) {
        const { status } = connection;
        isOutdated = false;
        const result = await fetchRoster().catch(() => undefined);
        if (result) {
          onRoster(result, status);
        } else {
          isOutdated = true;
          await waitForMs(RETRY_DELAY_MS);
        }
      }
    } finally {
      isLoading = false;
    }
  }

  async function fetchRoster() {
    const signal = AbortSignal.any([disconnection.signal, createTimeoutSignal(FETCH_TIMEOUT_MS)]);
    const response = await connection.fetchPath("/roster", signal);
    return response.ok ? response.json() : undefined;
  }
}
