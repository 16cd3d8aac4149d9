import { decodeBase64Bytes } from "../evidence/base64.js";
import { OPUS } from "./opus.js";

/** A frame's offset is a bound, so a smaller difference from the previous frame's end is no gap. */
const MAX_OFFSET_ERROR_MS = 100;
const MAX_INVALID_FRAME_COUNT = 10;

/** @typedef {{offset_ms: number, payload: string}} StoredFrame */
/** @typedef {{offsetMs: number, samples: Float32Array<ArrayBuffer>}} DecodedFrame */

/** Decodes and plays the transmissions that the node keeps. */
export class ReplayAudio {
  #audio;

  /** @param {AudioContext} audio */
  constructor(audio) {
    this.#audio = audio;
  }

  /** @param {StoredFrame[]} frames */
  async decodeFrames(frames) {
    /** @type {DecodedFrame[]} */
    const decoded = [];
    // An invalid packet closes the decoder, so a new one continues after it.
    for (let invalidCount = 0; invalidCount <= MAX_INVALID_FRAME_COUNT; invalidCount++) {
      const remaining = frames.slice(decoded.length + invalidCount);
      if (remaining.length > 0) decoded.push(...(await decodeValidPrefix(remaining)));
    }
    if (decoded.length === 0) throw new Error("its audio is not Opus");
    const samples = joinFrames(decoded);
    const buffer = this.#audio.createBuffer(1, samples.length, OPUS.sampleRate);
    buffer.copyToChannel(samples, 0);
    return buffer;
  }

  /**
   * @param {AudioBuffer} buffer
   * @param {number} positionMs at which to start
   * @param {number} delayMs
   * @returns {() => void} a function that stops the sound
   */
  playBuffer(buffer, positionMs, delayMs) {
    const source = new AudioBufferSourceNode(this.#audio, { buffer });
    source.connect(new GainNode(this.#audio)).connect(this.#audio.destination);
    source.start(this.#audio.currentTime + delayMs / 1000, positionMs / 1000);
    return () => source.stop();
  }
}

/**
 * Returns the samples of `frames` back to back, with silence where speech was lost.
 * @param {DecodedFrame[]} frames
 */
export function joinFrames(frames) {
  const samplesPerMs = OPUS.sampleRate / 1000;
  let endIndex = 0;
  const startIndexes = frames.map(({ offsetMs, samples }) => {
    const isAfterGap = offsetMs - endIndex / samplesPerMs > MAX_OFFSET_ERROR_MS;
    const startIndex = isAfterGap ? offsetMs * samplesPerMs : endIndex;
    endIndex = startIndex + samples.length;
    return startIndex;
  });
  const joined = new Float32Array(endIndex);
  frames.forEach(({ samples }, index) => joined.set(samples, startIndexes[index]));
  return joined;
}

/** @param {StoredFrame[]} frames */
async function decodeValidPrefix(frames) {
  /** @type {DecodedFrame[]} */
  const decoded = [];
  const decoder = new AudioDecoder({
    output: (data) => {
      const samples = new Float32Array(data.numberOfFrames);
      data.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      data.close();
      decoded.push({ offsetMs: frames[decoded.length].offset_ms, samples });
    },
    error: (error) => console.info("Invalid frame in a replay:", error.message),
  });
  decoder.configure(OPUS);
  for (const { payload } of frames) {
    const data = decodeBase64Bytes(payload);
    decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data }));
  }
  await Promise.allSettled([decoder.flush()]);
  if (decoder.state !== "closed") decoder.close();
  return decoded;
}
