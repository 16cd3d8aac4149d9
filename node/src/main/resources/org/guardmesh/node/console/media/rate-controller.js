/** The frames of each temporal layer in one second of the pattern 0, 2, 1, 2 at 30 frames. */
const FRAMES_PER_SECOND = [7.5, 7.5, 15];
/** Gives 300, 300 and 600 kbps. */
const TARGET_FRAME_BYTES = 5000;
const TARGET_KEYFRAME_BYTES = 14_000;
const MIN_QUANTIZER = 40;
const MAX_QUANTIZER = 255;
/** Quantizer steps for a frame that is e times its target size. */
const DELTA_GAIN = 28;
const KEYFRAME_GAIN = 48;
/** Steps that shrink a simple scene's frames by a factor of e. A detailed scene needs fewer. */
const RATE_SHARE_GAIN = 128;
/** Quality recovers more slowly than it falls, because an oversized frame costs airtime. */
const MAX_DECREASE = 12;
const MAX_INCREASE = 32;

/**
 * Chooses each frame's quantizer, so that every layer meets its own bitrate and keyframes stay
 * small. The browser's rate control gives the base twice its share: see
 * journal/design/browser-video.md.
 */
export class RateController {
  #quantizers = [192, 180, 180];
  /** Bytes beyond each layer's budget, repaid over the next second. Keyframes count for layer 0. */
  #excessBytes = [0, 0, 0];
  #keyframeQuantizer = 237;
  #rateShare = 1;

  /**
   * A lower share applies to the next frame, because feedback alone takes about a second.
   * @param {number} rateShare of the full bitrate
   */
  setRateShare(rateShare) {
    const step = RATE_SHARE_GAIN * Math.max(0, Math.log(this.#rateShare / rateShare));
    this.#quantizers = this.#quantizers.map((quantizer) => adjustQuantizer(quantizer, step));
    this.#rateShare = rateShare;
  }

  /**
   * @param {number} layer
   * @param {boolean} isKeyframe
   */
  getQuantizer(layer, isKeyframe) {
    return Math.round(isKeyframe ? this.#keyframeQuantizer : this.#quantizers[layer]);
  }

  /**
   * @param {number} layer
   * @param {boolean} isKeyframe
   * @param {number} byteCount
   */
  onFrameEncoded(layer, isKeyframe, byteCount) {
    const frameBytes = this.#rateShare * TARGET_FRAME_BYTES;
    const frameRate = FRAMES_PER_SECOND[layer];
    const excessBytes = clampValue(
      this.#excessBytes[layer] + byteCount - frameBytes,
      -2 * frameBytes,
      frameRate * frameBytes,
    );
    this.#excessBytes[layer] = excessBytes;
    if (isKeyframe) {
      const step = KEYFRAME_GAIN * Math.log(byteCount / TARGET_KEYFRAME_BYTES);
      this.#keyframeQuantizer = adjustQuantizer(this.#keyframeQuantizer, step);
      return;
    }
    const targetBytes = Math.max(frameBytes / 3, frameBytes - excessBytes / frameRate);
    const step = clampValue(
      DELTA_GAIN * Math.log(byteCount / targetBytes),
      -MAX_DECREASE,
      MAX_INCREASE,
    );
    this.#quantizers[layer] = adjustQuantizer(this.#quantizers[layer], step);
  }
}

/**
 * @param {number} quantizer
 * @param {number} step
 */
function adjustQuantizer(quantizer, step) {
  return clampValue(quantizer + step, MIN_QUANTIZER, MAX_QUANTIZER);
}

/**
 * @param {number} value
 * @param {number} min
 * @param {number} max
 */
function clampValue(value, min, max) {
  return Math.min(max, Math.max(min, value));
}
