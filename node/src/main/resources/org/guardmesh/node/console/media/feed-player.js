import { getMonotonicTimeMs } from "../api/clock.js";
import { isDisconnection } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
import { NO_REFERENCE } from "../api/frames.js";
import { ExpiringCanvas } from "./expiring-canvas.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Events} from "../api/types.d.ts" */
/** @import {DecodeResult} from "./decoder-worker.js" */

/** With this many frames waiting for the decoder, enhancement frames are skipped. */
const MAX_PENDING_ENHANCEMENT = 4;
/** With this many, decoding stops until the next keyframe. */
const MAX_PENDING_BASE = 24;
/** Each restart costs the whole feed a keyframe, so the interval doubles while none helps. */
const MIN_RESTART_INTERVAL_MS = 1000;
const MAX_RESTART_INTERVAL_MS = 16_000;
const LAYER_WINDOW_MS = 1000;
/** The share of the cores that all feeds together may spend on scaling pictures. */
const SCALING_SHARE = 0.25;
/** A late picture that spent this long in the decoder is this page's fault. */
const SLOW_DECODING_MS = 500;

/** @typedef {Events["video"]} ReceivedFrame */

/**
 * Watches one source and shows it on a canvas, which is blank whenever its picture would be past
 * the deadline. `change` is emitted when the picture appears or disappears, or the reason changes.
 * @extends {Emitter<{change: undefined}>}
 */
export class FeedPlayer extends Emitter {
  static #openCount = 0;

  /** @type {string | undefined} Why there is no picture, or undefined if there is one. */
  blankReason = "connecting";

  #connection;
  #source;
  #canvas;
  #worker = new Worker(new URL("decoder-worker.js", import.meta.url), { type: "module" });
  #resizeObserver;
  #bounds = { width: 1280, height: 720 };
  #removeListeners;
  #codec = "";
  /** @type {string | undefined} The standing refusal, which applies once the picture expires. */
  #refusal;
  /** @type {Map<number, ReceivedFrame & {queuedAtMs: number}>} */
  #pendingFrames = new Map();
  /** The last frame of each layer that the decoder was given. VP8 and VP9 do not detect a gap. */
  #decodedNumbers = [NO_REFERENCE, NO_REFERENCE, NO_REFERENCE];
  #layerShownAtMs = [-Infinity, -Infinity, -Infinity];
  #restartedAtMs = -Infinity;
  #restartIntervalMs = MIN_RESTART_INTERVAL_MS;

  /**
   * @param {Connection} connection
   * @param {number} source
   * @param {HTMLCanvasElement} canvas
   */
  constructor(connection, source, canvas) {
    super();
    this.#connection = connection;
    this.#source = source;
    FeedPlayer.#openCount++;
    this.#canvas = new ExpiringCanvas(
      canvas,
      () => connection.clock,
      () => this.#blankPicture(this.#refusal ?? "stale"),
    );
    this.#worker.onmessage = ({ data }) => this.#onDecoded(data);
    this.#resizeObserver = new ResizeObserver(([{ contentRect }]) => {
      const { width, height } = contentRect;
      if (width > 0 && height > 0) {
        this.#bounds = { width: width * devicePixelRatio, height: height * devicePixelRatio };
      }
    });
    this.#resizeObserver.observe(canvas);
    this.#removeListeners = [
      connection.on("open", () => this.#onConnected()),
      connection.on("close", () => this.#onDisconnected()),
      connection.on("video", (frame) => frame.source === source && this.#onFrame(frame)),
      connection.on("video_codec", (event) => {
        if (event.source === source) this.#codec = event.codec;
      }),
      connection.on("video_refused", (event) => {
        if (event.source === source) this.#setRefusal(event.reason);
      }),
    ];
    if (connection.isOpen) this.#watch();
    else this.#onDisconnected();
  }

  /** Returns an upper bound on the age of the picture, and the highest layer of the last second. */
  getQuality() {
    const ageMs = this.#canvas.getAgeMs();
    if (ageMs === undefined) return undefined;
    const windowStartMs = getMonotonicTimeMs() - LAYER_WINDOW_MS;
    return {
      ageMs,
      layer: Math.max(
        0,
        this.#layerShownAtMs.findLastIndex((timeMs) => timeMs > windowStartMs),
      ),
    };
  }

  close() {
    FeedPlayer.#openCount--;
    this.#removeListeners.forEach((removeListener) => removeListener());
    this.#worker.terminate();
    this.#resizeObserver.disconnect();
    this.#canvas.clearPicture();
    this.#connection.send("unwatch", { source: this.#source });
  }

  #watch() {
    this.#restartedAtMs = getMonotonicTimeMs();
    this.#connection.call("watch", { source: this.#source, previews: true }).catch((error) => {
      if (!isDisconnection(error)) this.#setRefusal(error.reason);
    });
  }

  #onConnected() {
    this.#setBlankReason("connecting");
    this.#watch();
  }

  #onDisconnected() {
    // Pending deadlines are on the old connection's clock.
    this.#resetDecoding();
    this.#refusal = undefined;
    this.#blankPicture("node_down");
  }

  #resetDecoding() {
    this.#pendingFrames.clear();
    this.#decodedNumbers.fill(NO_REFERENCE);
  }

  /** @param {string} reason */
  #setRefusal(reason) {
    this.#refusal = reason;
    if (!this.#canvas.shownFrame) this.#blankPicture(reason);
  }

  /** @param {ReceivedFrame} frame */
  #onFrame(frame) {
    // A frame ends a refusal when it arrives. By the time it is decoded, a newer one may stand.
    this.#refusal = undefined;
    const isKeyframe = frame.reference === NO_REFERENCE;
    const isDecodable = isKeyframe || this.#decodedNumbers.includes(frame.reference);
    const maxPending = frame.layer === 0 ? MAX_PENDING_BASE : MAX_PENDING_ENHANCEMENT;
    if (isDecodable && this.#pendingFrames.size < maxPending) {
      if (isKeyframe) this.#decodedNumbers.fill(NO_REFERENCE);
      this.#decodedNumbers[frame.layer] = frame.number;
      this.#pendingFrames.set(frame.number, { ...frame, queuedAtMs: getMonotonicTimeMs() });
      // A single feed is not limited.
      const coreShare =
        FeedPlayer.#openCount > 1
          ? (SCALING_SHARE * navigator.hardwareConcurrency) / FeedPlayer.#openCount
          : 1;
      this.#worker.postMessage({ frame, codec: this.#codec, coreShare, ...this.#bounds });
    } else if (
      frame.layer === 0 &&
      getMonotonicTimeMs() - this.#restartedAtMs > this.#restartIntervalMs
    ) {
      this.#restartIntervalMs = Math.min(2 * this.#restartIntervalMs, MAX_RESTART_INTERVAL_MS);
      this.#resetDecoding();
      this.#watch();
    }
  }

  /** @param {DecodeResult} result */
  #onDecoded(result) {
    if (!result) {
      this.#resetDecoding();
      this.#setRefusal("undecodable");
      return;
    }
    const { number, bitmap } = result;
    const frame = this.#pendingFrames.get(number);
    if (frame) {
      // Earlier frames that are still pending produced no picture.
      for (const pendingNumber of this.#pendingFrames.keys()) {
        this.#pendingFrames.delete(pendingNumber);
        if (pendingNumber === number) break;
      }
    }
    if (!frame || !bitmap) {
      bitmap?.close();
    } else if (this.#canvas.showPicture(bitmap, frame)) {
      this.#restartIntervalMs = MIN_RESTART_INTERVAL_MS;
      this.#layerShownAtMs[frame.layer] = getMonotonicTimeMs();
      this.#setBlankReason(undefined);
    } else if (!this.#canvas.shownFrame) {
      const isSlow = getMonotonicTimeMs() - frame.queuedAtMs > SLOW_DECODING_MS;
      this.#blankPicture(this.#refusal ?? (isSlow ? "slow_client" : "stale"));
    }
  }

  /** @param {string} reason */
  #blankPicture(reason) {
    this.#canvas.clearPicture();
    this.#setBlankReason(reason);
  }

  /** @param {string | undefined} reason */
  #setBlankReason(reason) {
    if (reason === this.blankReason) return;
    this.blankReason = reason;
    this.emit("change");
  }
}
