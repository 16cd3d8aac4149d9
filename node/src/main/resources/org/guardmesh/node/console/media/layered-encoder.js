import { scheduleThrottledTimeout } from "../api/clock.js";
import { NO_REFERENCE } from "../api/frames.js";
import { RateController } from "./rate-controller.js";
/** @import {VideoFields} from "../api/types.d.ts" */

/**
 * VP9 is the default. AV1 (`?codec=av1`) gives about 1.5 dB more at the same rates, but has no RTP
 * output. Use it where no RTP receiver needs handheld feeds. See journal/design/browser-video.md.
 */
export const CODECS = { vp9: "vp09.00.31.08", av1: "av01.0.05M.08" };

const LAYER_PATTERN = [0, 2, 1, 2];
/** A real-time encoder may drop a picture without notice. */
const OUTPUT_TIMEOUT_MS = 1000;

/** Encodes pictures in three temporal layers, one at a time. */
export class LayeredEncoder {
  #codecName;
  #encoder;
  #rateController = new RateController();
  #size = "";
  #patternIndex = 0;
  #isKeyframeRequested = true;
  #lastNumber = NO_REFERENCE;
  #lastBaseNumber = NO_REFERENCE;
  /** @type {PromiseWithResolvers<[EncodedVideoChunk, number] | []> | undefined} */
  #pendingOutput;
  #pendingTimestamp = 0;

  /** @param {keyof typeof CODECS} codecName */
  constructor(codecName) {
    this.#codecName = codecName;
    this.#encoder = new VideoEncoder({
      output: (chunk, metadata) => {
        if (chunk.timestamp !== this.#pendingTimestamp) return;
        this.#pendingOutput?.resolve([chunk, metadata?.svc?.temporalLayerId ?? 0]);
      },
      error: (error) => this.#pendingOutput?.reject(error),
    });
  }

  requestKeyframe() {
    this.#isKeyframeRequested = true;
  }

  /**
   * Encodes and closes `picture`. The previous call must have finished.
   * @param {VideoFrame} picture
   * @param {number} rateShare of the full bitrate
   * @returns {Promise<Omit<VideoFields, "captureTimeUs"> | undefined>} undefined if it is dropped
   */
  async encodePicture(picture, rateShare) {
    const output = (this.#pendingOutput = Promise.withResolvers());
    this.#pendingTimestamp = picture.timestamp;
    try {
      this.#configureSize(picture.displayWidth, picture.displayHeight);
      const keyFrame = this.#isKeyframeRequested;
      this.#isKeyframeRequested = false;
      const expectedLayer = LAYER_PATTERN[this.#patternIndex % LAYER_PATTERN.length];
      this.#rateController.setRateShare(rateShare);
      const quantizer = this.#rateController.getQuantizer(expectedLayer, keyFrame);
      this.#encoder.encode(picture, { keyFrame, [this.#codecName]: { quantizer } });
    } finally {
      picture.close();
    }
    const cancelTimeout = scheduleThrottledTimeout(() => output.resolve([]), OUTPUT_TIMEOUT_MS);
    const [chunk, layer = 0] = await output.promise;
    cancelTimeout();
    if (!chunk) return undefined;
    const isKeyframe = chunk.type === "key";
    this.#rateController.onFrameEncoded(layer, isKeyframe, chunk.byteLength);
    this.#patternIndex = isKeyframe ? 1 : this.#patternIndex + 1;

    const deltaReference = layer === 2 ? this.#lastNumber : this.#lastBaseNumber;
    const number = ++this.#lastNumber;
    if (layer === 0) this.#lastBaseNumber = number;
    const payload = new Uint8Array(chunk.byteLength);
    chunk.copyTo(payload);
    return { number, layer, reference: isKeyframe ? NO_REFERENCE : deltaReference, payload };
  }

  close() {
    if (this.#encoder.state !== "closed") this.#encoder.close();
  }

  /**
   * The size changes when the handheld is rotated.
   * @param {number} width
   * @param {number} height
   */
  #configureSize(width, height) {
    if (this.#size === `${width}x${height}`) return;
    this.#size = `${width}x${height}`;
    this.#isKeyframeRequested = true;
    this.#encoder.configure({
      codec: CODECS[this.#codecName],
      width,
      height,
      framerate: 30,
      bitrateMode: "quantizer",
      latencyMode: "realtime",
      scalabilityMode: "L1T3",
    });
  }
}
