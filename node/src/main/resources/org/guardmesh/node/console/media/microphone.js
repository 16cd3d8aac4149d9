import { getMonotonicTimeMs } from "../api/clock.js";
import { BITRATE, FRAME_MS, OPUS } from "./opus.js";
import { readTrack } from "./track-reader.js";

/** Driver and audio processing delay, which precede a block's delivery, count towards its age. */
const INPUT_DELAY_MS = 30;
/** Blocks last 10 ms, so anything older has missed its deadline. */
const MAX_BUFFERED_BLOCKS = 40;

/**
 * Opens the microphone, and calls `onPacket` with 20 ms of Opus at a time. The promise resolves
 * when `signal` aborts, which closes the device, and rejects if the device fails.
 * @param {AbortSignal} signal
 * @param {(payload: Uint8Array, ageMs: number) => void} onPacket
 */
export async function captureSpeech(signal, onPacket) {
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true });
  const [track] = stream.getAudioTracks();
  if (signal.aborted) return track.stop();
  signal.addEventListener("abort", () => track.stop());

  /** @type {{endMs: number, captureTimeMs: number}[]} Where each block ends in the encoder's input. */
  const blocks = [];
  let [inputMs, outputMs] = [0, 0];
  const encoder = new AudioEncoder({
    output: (chunk) => {
      while (blocks.length > 1 && blocks[0].endMs <= outputMs) blocks.shift();
      outputMs += FRAME_MS;
      const payload = new Uint8Array(chunk.byteLength);
      chunk.copyTo(payload);
      const ageMs = getMonotonicTimeMs() - blocks[0].captureTimeMs + INPUT_DELAY_MS;
      if (!signal.aborted) onPacket(payload, ageMs);
    },
    error: () => track.stop(),
  });
  try {
    /** @type {AsyncGenerator<[AudioData, number]>} */
    const input = readTrack(track, MAX_BUFFERED_BLOCKS);
    for await (const [block, captureTimeMs] of input) {
      // A microphone that the system has muted, as for a phone call, delivers silence.
      if (track.muted) {
        block.close();
        break;
      }
      if (encoder.state === "unconfigured") configureEncoder(encoder, block.sampleRate);
      const mono = takeFirstChannel(block, inputMs * 1000);
      inputMs += (1000 * mono.numberOfFrames) / mono.sampleRate;
      blocks.push({ endMs: inputMs, captureTimeMs });
      encoder.encode(mono);
      mono.close();
    }
  } finally {
    track.stop();
    if (encoder.state !== "closed") encoder.close();
  }
  if (!signal.aborted) throw new Error("the microphone stopped");
}

/**
 * @param {AudioEncoder} encoder
 * @param {number} sampleRate of the device; the encoder resamples it
 */
function configureEncoder(encoder, sampleRate) {
  encoder.configure({
    ...OPUS,
    sampleRate,
    bitrate: BITRATE,
    bitrateMode: "constant",
    opus: { frameDuration: FRAME_MS * 1000, application: "voip" },
  });
}

/**
 * Closes `block`, and returns its first channel.
 * @param {AudioData} block
 * @param {number} timestamp
 */
function takeFirstChannel(block, timestamp) {
  const { sampleRate, numberOfFrames } = block;
  const data = new Float32Array(numberOfFrames);
  block.copyTo(data, { planeIndex: 0, format: "f32-planar" });
  block.close();
  return new AudioData({
    format: "f32",
    sampleRate,
    numberOfFrames,
    numberOfChannels: 1,
    timestamp,
    data,
  });
}
