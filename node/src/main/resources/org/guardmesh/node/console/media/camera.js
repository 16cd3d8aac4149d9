import { getMonotonicTimeMs, scheduleThrottledTimeout } from "../api/clock.js";
import { isDisconnection, isPhone } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
import { encodePreview, encodeVideoFrame } from "../api/frames.js";
import { waitForRetry } from "./capture-retry.js";
import { FrameWindow } from "./frame-window.js";
import { CODECS, LayeredEncoder } from "./layered-encoder.js";
import { PreviewEncoder } from "./preview-encoder.js";
import { readTrack } from "./track-reader.js";
import { applyOrientation } from "./upright-picture.js";
/** @import {Connection} from "../api/connection.js" */

const CONSTRAINTS = { width: 1280, height: 720, frameRate: 30, facingMode: "environment" };
/** Exposure and driver delay, which precede a picture's delivery, count towards its age. */
const SENSOR_DELAY_MS = 35;

/** Viewers blank a picture of this age, so a camera that sends none for this long is not live. */
const STALL_TIMEOUT_MS = 1500;

/**
 * Publishes the device's camera until it is stopped. It resumes after the node restarts, and after
 * the system takes the camera or the encoder away, as it does from a background page.
 * @extends {Emitter<{change: undefined}>}
 */
export class Camera extends Emitter {
  /** Whether the user has the camera on. */
  isOn = false;
  /** Whether pictures are reaching the node. */
  isSending = false;
  /** @type {Error | undefined} Why the last attempt ended, until a picture is sent. */
  failure;
  /** @type {MediaStream | undefined} */
  stream;

  #connection;
  #codecName;
  #isSpeechExpected;
  /** On loopback only a stalled node makes frames queue, and it still stores them as footage. */
  #frameWindow;
  /** @type {AbortController | undefined} */
  #attempt;
  /** @type {LayeredEncoder | undefined} */
  #encoder;
  #isPublishing = false;
  #previewEncoder = new PreviewEncoder();
  #isPreviewDue = false;
  #isEncodingPreview = false;
  #previewCount = 0;
  #retry = new AbortController();
  #cancelStallTimeout = () => {};

  /**
   * @param {Connection} connection
   * @param {keyof typeof CODECS} codecName
   * @param {() => boolean} isSpeechExpected
   */
  constructor(connection, codecName, isSpeechExpected) {
    super();
    this.#connection = connection;
    this.#codecName = codecName;
    this.#isSpeechExpected = isSpeechExpected;
    this.#frameWindow = isPhone() ? new FrameWindow(connection) : undefined;
    connection.on("keyframe_request", () => this.#encoder?.requestKeyframe());
    connection.on("preview_request", () => (this.#isPreviewDue = true));
    connection.on("open", () => this.#publish());
    connection.on("close", () => {
      this.#isPublishing = false;
      this.#setSending(false);
    });
  }

  start() {
    if (this.isOn) return;
    this.isOn = true;
    this.failure = undefined;
    this.#startAttempt();
    this.emit("change");
  }

  stop() {
    this.isOn = false;
    this.failure = undefined;
    this.#retry.abort();
    this.#endAttempt();
  }

  #startAttempt() {
    this.#attempt = new AbortController();
    const { signal } = this.#attempt;
    // Each `publish` is announced to the mesh, so a retry waits until the camera is open.
    if (!this.failure) this.#publish();
    this.#runCapture(signal).catch((error) => {
      if (!signal.aborted) this.#onFailure(error);
    });
  }

  #endAttempt() {
    if (this.#attempt) this.#connection.send("unpublish");
    this.#attempt?.abort();
    this.stream?.getTracks().forEach((track) => track.stop());
    this.#attempt = this.stream = this.#encoder = undefined;
    this.#isPublishing = this.isSending = false;
    this.emit("change");
  }

  /** @param {Error} error */
  async #onFailure(error) {
    this.failure = error;
    this.#endAttempt();
    const { signal } = (this.#retry = new AbortController());
    await waitForRetry("camera", error, signal);
    if (!signal.aborted) this.#startAttempt();
  }

  /** @param {boolean} isSending */
  #setSending(isSending) {
    this.#cancelStallTimeout();
    if (isSending) {
      this.failure = undefined;
      this.#cancelStallTimeout = scheduleThrottledTimeout(
        () => this.#setSending(false),
        STALL_TIMEOUT_MS,
      );
    }
    if (this.isSending === isSending) return;
    this.isSending = isSending;
    this.emit("change");
  }

  async #publish() {
    const signal = this.#attempt?.signal;
    if (!signal || !this.#connection.isOpen) return;
    try {
      await this.#connection.call("publish", { codec: CODECS[this.#codecName], previews: true });
      if (signal.aborted) return;
      this.#isPublishing = true;
      this.#encoder?.requestKeyframe();
    } catch (error) {
      if (!signal.aborted && !isDisconnection(error)) this.#onFailure(/** @type {Error} */ (error));
    }
  }

  /** @param {AbortSignal} signal */
  async #runCapture(signal) {
    const stream = await navigator.mediaDevices.getUserMedia({ video: CONSTRAINTS });
    const [track] = stream.getVideoTracks();
    if (signal.aborted) return track.stop();
    this.stream = stream;
    if (this.failure) this.#publish();
    const encoder = (this.#encoder = new LayeredEncoder(this.#codecName));
    this.emit("change");

    // With a one-picture buffer, a slow encoder lowers the frame rate and adds no queue.
    /** @type {AsyncGenerator<[VideoFrame, number]>} */
    const pictures = readTrack(track, 1);
    try {
      for await (const [picture, captureTimeMs] of pictures) {
        // A picture that is skipped before the encoder costs no keyframe.
        if (!this.#isPublishing || this.#frameWindow?.isFull) picture.close();
        else await this.#sendPicture(encoder, picture, captureTimeMs);
      }
    } finally {
      encoder.close();
    }
    throw new Error("the camera stopped");
  }

  /**
   * @param {LayeredEncoder} encoder
   * @param {VideoFrame} picture
   * @param {number} captureTimeMs
   */
  async #sendPicture(encoder, picture, captureTimeMs) {
    const ageMs = getMonotonicTimeMs() - captureTimeMs + SENSOR_DELAY_MS;
    const captureTimeUs = this.#connection.clock.getLowerBoundUs() - ageMs * 1000;
    const uprightPicture = applyOrientation(picture);
    if (this.#isPreviewDue && !this.#isEncodingPreview) {
      this.#sendPreview(uprightPicture, captureTimeUs);
    }
    const rateShare = this.#isSpeechExpected()
      ? this.#frameWindow?.getSpeechRateShare()
      : undefined;
    const frame = await encoder.encodePicture(uprightPicture, rateShare ?? 1);
    // The camera can stop, or the node restart, while the picture is being encoded.
    const isCurrent = frame && this.#isPublishing && encoder === this.#encoder;
    if (isCurrent && this.#connection.sendFrame(encodeVideoFrame({ ...frame, captureTimeUs }))) {
      this.#frameWindow?.trackFrame();
      this.#setSending(true);
    } else {
      encoder.requestKeyframe();
    }
  }

  /**
   * @param {VideoFrame} picture
   * @param {number} captureTimeUs
   */
  async #sendPreview(picture, captureTimeUs) {
    const attempt = this.#attempt;
    this.#isPreviewDue = false;
    this.#isEncodingPreview = true;
    try {
      const payload = await this.#previewEncoder.encodePicture(picture);
      if (payload && this.#isPublishing && attempt === this.#attempt) {
        const number = this.#previewCount++;
        this.#connection.sendFrame(encodePreview({ number, captureTimeUs, payload }));
      }
    } finally {
      this.#isEncodingPreview = false;
    }
  }
}
