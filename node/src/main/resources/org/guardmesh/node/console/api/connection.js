import {
  createTimeoutSignal,
  getLocalWallTimeMs,
  scheduleInterval,
  scheduleTimeout,
} from "./clock.js";
import { DeviceClock, readLocalTime } from "./device-clock.js";
import { Emitter } from "./emitter.js";
import { decodeFrame } from "./frames.js";
/** @import {Entry, Events, Status} from "./types.d.ts" */

const RECONNECT_DELAY_MS = 300;
const HEARTBEAT_INTERVAL_MS = 1000;
/** Counted in heartbeats, not elapsed time, so that a stalled page does not blame its node. */
const MAX_SILENT_HEARTBEATS = 3;
const MAX_BUFFERED_BYTES = 128 * 1024;

/** A request that the node refused, or that the connection lost (`reason` is `disconnected`). */
export class ApiError extends Error {
  /** @param {{reason: string, message: string}} error */
  constructor({ reason, message }) {
    super(message);
    this.reason = reason;
  }
}

/** @param {unknown} error */
export function isDisconnection(error) {
  return error instanceof ApiError && error.reason === "disconnected";
}

/**
 * Handles the rejection of a request that is repeated on the next connection.
 * @param {unknown} error
 */
export function ignoreDisconnection(error) {
  if (!isDisconnection(error)) throw error;
}

/** Returns whether this is a paired phone, which a node serves in this subnet, and not on loopback. */
export function isPhone() {
  return location.hostname.startsWith("10.46.");
}

/**
 * The WebSocket to the device's node. It reconnects forever. The node forgets a closed socket's
 * requests, so each user of the connection repeats its own on `open`.
 * @extends {Emitter<Events>}
 */
export class Connection extends Emitter {
  clock = new DeviceClock();
  /** @type {Status | undefined} The latest status, or undefined while disconnected. */
  status;
  isUnauthorized = false;

  #token;
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {Map<number, PromiseWithResolvers<any>>} */
  #pendingCalls = new Map();
  #lastCall = 0;
  #silentHeartbeats = 0;
  /** The node's wall clock minus the browser's. */
  #wallClockOffsetMs = 0;

  /** @param {string} token */
  constructor(token) {
    super();
    this.#token = token;
    this.#connect();
    scheduleInterval(() => {
      if (++this.#silentHeartbeats > MAX_SILENT_HEARTBEATS) this.#disconnect();
      else this.refreshStatus();
    }, HEARTBEAT_INTERVAL_MS);
    // A frozen page sounds nothing, but its socket would stay open, and roll call would count it.
    document.addEventListener("freeze", () => this.#disconnect());
  }

  get isOpen() {
    return this.status !== undefined;
  }

  /**
   * Runs an operation. The promise rejects with an {@link ApiError}.
   * @param {string} op
   * @param {object} [fields]
   * @returns {Promise<any>}
   */
  call(op, fields) {
    if (this.#socket?.readyState !== WebSocket.OPEN) return Promise.reject(createDisconnection());
    const pending = Promise.withResolvers();
    this.#pendingCalls.set(++this.#lastCall, pending);
    this.#socket.send(JSON.stringify({ op, call: this.#lastCall, ...fields }));
    return pending.promise;
  }

  /**
   * Runs an operation whose result is not needed. It does nothing while disconnected.
   * @param {string} op
   * @param {object} [fields]
   */
  send(op, fields) {
    this.call(op, fields).catch(ignoreDisconnection);
  }

  /**
   * Sends a GET request over HTTP.
   * @param {string} path under `/api/v1`
   * @param {AbortSignal} [signal]
   */
  fetchPath(path, signal) {
    const headers = { Authorization: `Bearer ${encodeURIComponent(this.#token)}` };
    return fetch(`/api/v1${path}`, { headers, signal });
  }

  /**
   * Runs an operation on each connection, and then every `intervalMs`.
   * @param {string} op
   * @param {number} intervalMs
   * @param {(result: any) => void} onResult
   */
  poll(op, intervalMs, onResult) {
    const request = () => this.call(op).then(onResult, ignoreDisconnection);
    this.on("open", request);
    scheduleInterval(request, intervalMs);
  }

  /**
   * Returns whether the device `target` replies within `timeoutMs`.
   * @param {number} target
   * @param {number} timeoutMs
   * @returns {Promise<boolean>}
   */
  pingDevice(target, timeoutMs) {
    return this.call("ping", { target, timeout_ms: timeoutMs }).then(
      ({ replied }) => replied,
      () => false,
    );
  }

  /** Returns the time on the node's wall clock. */
  getWallTimeMs() {
    return getLocalWallTimeMs() + this.#wallClockOffsetMs;
  }

  /**
   * Returns how long this device has had `entry`. No sender's clock is involved.
   * @param {Entry} entry
   */
  getAgeMs({ received_at_ms }) {
    return Math.max(0, this.getWallTimeMs() - received_at_ms);
  }

  /**
   * Sends a media frame, and returns false if it is dropped because the node is not reading.
   * @param {Uint8Array<ArrayBuffer>} message
   */
  sendFrame(message) {
    if (!this.isOpen || !this.#socket || this.#socket.bufferedAmount > MAX_BUFFERED_BYTES) {
      return false;
    }
    this.#socket.send(message);
    return true;
  }

  #connect() {
    const socket = new WebSocket(`/api/v1/socket?token=${encodeURIComponent(this.#token)}`);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.refreshStatus();
    socket.onmessage = ({ data }) => this.#onMessage(data);
    socket.onclose = () => this.#disconnect();
    this.#socket = socket;
    this.#silentHeartbeats = 0;
  }

  #disconnect() {
    if (!this.#socket) return;
    this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
    this.#socket.close();
    this.#socket = this.status = undefined;
    this.clock.reset();
    this.#pendingCalls.forEach(({ reject }) => reject(createDisconnection()));
    this.#pendingCalls.clear();
    this.emit("close");
    scheduleTimeout(() => this.#probeNode(), RECONNECT_DELAY_MS);
  }

  /**
   * Polls over HTTP until the node answers. A browser hides why a WebSocket handshake failed, and
   * delays each new handshake by up to five seconds after repeated failures.
   */
  async #probeNode() {
    const timeout = createTimeoutSignal(MAX_SILENT_HEARTBEATS * HEARTBEAT_INTERVAL_MS);
    const response = await this.fetchPath("/clock", timeout).catch(() => undefined);
    this.isUnauthorized = response?.status === 401;
    if (response?.ok) this.#connect();
    else scheduleTimeout(() => this.#probeNode(), RECONNECT_DELAY_MS);
  }

  /** Sends a heartbeat, and resolves once {@link status} has its answer or the connection is lost. */
  refreshStatus() {
    const sent = readLocalTime();
    const sampleClock = this.call("get_clock").then(({ time_us, wall_time_ms }) => {
      this.clock.addSample(time_us, sent, readLocalTime());
      this.#wallClockOffsetMs = wall_time_ms - getLocalWallTimeMs();
    });
    return Promise.all([this.call("get_status"), sampleClock]).then(([status]) => {
      const wasOpen = this.isOpen;
      this.status = status;
      if (!wasOpen) this.emit("open");
      this.emit("status", status);
    }, ignoreDisconnection);
  }

  /** @param {string | ArrayBuffer} data */
  #onMessage(data) {
    this.#silentHeartbeats = 0;
    if (typeof data !== "string") {
      const frame = decodeFrame(data);
      if ("talkgroup" in frame) this.emit("voice", frame);
      else if ("layer" in frame) this.emit("video", frame);
      else this.emit("preview", frame);
      return;
    }
    const message = JSON.parse(data);
    const pending = this.#pendingCalls.get(message.call);
    this.#pendingCalls.delete(message.call);
    if (message.event) this.emit(message.event, message);
    else if (!pending) console.warn("The node refused a media frame:", message.error.message);
    else if (message.error) pending.reject(new ApiError(message.error));
    else pending.resolve(message.result);
  }
}

function createDisconnection() {
  return new ApiError({ reason: "disconnected", message: "the node is not connected" });
}
