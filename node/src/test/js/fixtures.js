import { getLocalWallTimeMs } from "#console/api/clock.js";
import { Emitter } from "#console/api/emitter.js";
import { AlertLog } from "#console/alerts/alert-log.js";
/** @import {Connection} from "#console/api/connection.js" */
/** @import {Entry} from "#console/api/types.d.ts" */

// Node 20 lacks this function of the browsers.
Map.groupBy ??= (items, getKey) => {
  const groups = new Map();
  [...items].forEach((item, index) => {
    const key = getKey(item, index);
    groups.set(key, [...(groups.get(key) ?? []), item]);
  });
  return groups;
};

export const GUARD = 1;
export const SCREEN = 9;

/** @typedef {{op: string, fields: any} & Omit<PromiseWithResolvers<any>, "promise">} Call */

/** Returns an open connection that records its calls, which the test settles. */
function createConnection() {
  /** @type {Call[]} */
  const calls = [];
  const call = (/** @type {string} */ op, /** @type {object} */ fields) => {
    return new Promise((resolve, reject) => calls.push({ op, fields, resolve, reject }));
  };
  /** @type {any} */
  const connection = Object.assign(new Emitter(), {
    isOpen: true,
    getWallTimeMs: getLocalWallTimeMs,
    call,
    send: call,
  });
  return { connection: /** @type {Connection} */ (connection), calls };
}

/** Returns an empty stand-in for a browser's storage. */
export function createStorage() {
  /** @type {Storage} */
  const storage = Object.create({
    getItem: (/** @type {string} */ key) => storage[key] ?? null,
    setItem: (/** @type {string} */ key, /** @type {string} */ value) => (storage[key] = value),
    removeItem: (/** @type {string} */ key) => delete storage[key],
  });
  return storage;
}

/** Returns a log, and a function that delivers entries to it. */
export function createLog() {
  const { connection, calls } = createConnection();
  const log = new AlertLog(connection);
  const deliver = (/** @type {Entry[]} */ alerts, current = true) =>
    connection.emit("alerts", { alerts, cursor: alerts.at(-1)?.id ?? "", current });
  return { log, connection, calls, deliver };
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
    received_at_ms: getLocalWallTimeMs(),
    created_at_ms: getLocalWallTimeMs(),
    post: { x_m: 0, y_m: 0 },
    position: null,
    late: false,
    kind: "alert",
    type: "",
    emergency: false,
    text: "",
    subject: "",
    photo: null,
    ...fields,
  };
}
