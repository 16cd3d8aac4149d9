import { Emitter } from "#console/api/emitter.js";
import { Roster } from "#console/api/roster.js";
import { AlertLog } from "#console/alerts/alert-log.js";
/** @import {Connection} from "#console/api/connection.js" */
/** @import {Device, Entry} from "#console/api/types.d.ts" */

export const GUARD = 1;
export const SAME_ZONE_GUARD = 2;
export const OTHER_ZONE_GUARD = 3;
export const SCREEN = 9;

/** @typedef {{op: string, fields: any} & Omit<PromiseWithResolvers<any>, "promise">} Call */

/** Returns an open connection that records its calls, which the test settles. */
export function createConnection() {
  /** @type {Call[]} */
  const calls = [];
  const call = (/** @type {string} */ op, /** @type {object} */ fields) => {
    return new Promise((resolve, reject) => calls.push({ op, fields, resolve, reject }));
  };
  /** @type {any} */
  const connection = Object.assign(new Emitter(), { isOpen: true, call, send: call });
  return { connection: /** @type {Connection} */ (connection), calls };
}

/** Returns a log, and a function that delivers entries to it. */
export function createLog() {
  const roster = new Roster();
  const post = { x_m: 0, y_m: 0 };
  roster.update({
    devices: [
      { id: GUARD, name: "a", role: "guard", post, talkgroups: ["north", "all"] },
      { id: SAME_ZONE_GUARD, name: "b", role: "guard", post, talkgroups: ["all", "north"] },
      { id: OTHER_ZONE_GUARD, name: "c", role: "guard", post, talkgroups: ["south"] },
      { id: SCREEN, name: "d", role: "screen", post, talkgroups: [] },
    ].map(
      (device) =>
        /** @type {Device} */ ({
          ...device,
          zone: device.talkgroups.find((name) => name !== "all") ?? "all",
        }),
    ),
    talkgroups: [],
  });
  const { connection, calls } = createConnection();
  const log = new AlertLog(connection, roster);
  const deliver = (/** @type {Entry[]} */ alerts, current = true) =>
    connection.emit("alerts", { alerts, cursor: alerts.at(-1)?.id ?? "", current });
  return { log, roster, connection, calls, deliver };
}

/**
 * @param {string} id
 * @param {Partial<Entry>} [fields]
 * @returns {Entry}
 */
export function createEntry(id, fields) {
  return {
    id,
    request_id: 0,
    sender: GUARD,
    sender_name: "a",
    sender_zone: "north",
    received_at_ms: Date.now(),
    created_at_ms: Date.now(),
    post: { x_m: 0, y_m: 0 },
    position: null,
    late: false,
    kind: "alert",
    type: "",
    emergency: false,
    text: "",
    subject: "",
    ...fields,
  };
}
