import { scheduleThrottledTimeout } from "../api/clock.js";
import { Emitter } from "../api/emitter.js";
import { isCallChannel } from "../api/roster.js";
import { OPUS } from "./opus.js";
import { PlayoutSchedule } from "./playout-schedule.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Events} from "../api/types.d.ts" */

const TALKER_TIMEOUT_MS = 600;
const MAX_PENDING_FRAMES = 20;
const QUIET_AMPLITUDE = 0.03;

/**
 * @typedef {object} Talker
 * @property {number} source
 * @property {string} talkgroup
 * @property {AudioDecoder} decoder
 * @property {Events["voice"][]} pendingFrames the frames that are in the decoder
 * @property {PlayoutSchedule} schedule
 * @property {GainNode} output
 * @property {() => void} cancelTimeout
 */

/**
 * Mixes the speech of every talker that the node delivers, and drops what would play late.
 * `change` is emitted when a talker starts or stops.
 * @extends {Emitter<{change: undefined}>}
 */
export class VoicePlayer extends Emitter {
  /** @type {Map<string, Talker>} */
  #talkers = new Map();
  /** @type {string[] | undefined} */
  #talkgroups;
  #isMuted = false;
  #connection;
  #audio;

  /**
   * @param {Connection} connection
   * @param {AudioContext} audio
   */
  constructor(connection, audio) {
    super();
    this.#connection = connection;
    this.#audio = audio;
    connection.on("open", () => {
      this.#sendTalkgroups();
      connection.send("listen");
    });
    connection.on("voice", (frame) => this.#onFrame(frame));
    // A suspended context would play its scheduled frames late when it resumes.
    audio.addEventListener("statechange", () =>
      this.#talkers.forEach((_, key) => this.#remove(key)),
    );
  }

  /** @returns {{source: number, talkgroup: string}[]} */
  getTalkers() {
    return [...this.#talkers.values()];
  }

  /** @param {boolean} isMuted whether to play nothing. The talkers are still listed. */
  setMuted(isMuted) {
    this.#isMuted = isMuted;
  }

  /**
   * Replaces the talkgroups that this page hears. It always hears calls to its own device.
   * @param {string[]} names
   */
  setTalkgroups(names) {
    const talkgroups = [...new Set(names)]
      .filter((name) => name !== "" && !isCallChannel(name))
      .sort();
    if (talkgroups.join("\n") === this.#talkgroups?.join("\n")) return;
    this.#talkgroups = talkgroups;
    this.#sendTalkgroups();
  }

  #sendTalkgroups() {
    if (!this.#talkgroups) return;
    // A refusal means that the roster has just changed, and the page then selects again.
    this.#connection
      .call("set_talkgroups", { talkgroups: this.#talkgroups })
      .catch(() => (this.#talkgroups = undefined));
  }

  /** @param {Events["voice"]} frame */
  #onFrame(frame) {
    const key = `${frame.source}/${frame.talkgroup}`;
    const talker = this.#talkers.get(key) ?? this.#add(key, frame);
    talker.cancelTimeout();
    talker.cancelTimeout = scheduleThrottledTimeout(() => this.#remove(key), TALKER_TIMEOUT_MS);
    const { decoder, pendingFrames } = talker;
    if (this.#isMuted || pendingFrames.length >= MAX_PENDING_FRAMES) return;
    pendingFrames.push(frame);
    decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data: frame.payload }));
  }

  /**
   * @param {string} key
   * @param {Events["voice"]} frame
   */
  #add(key, { source, talkgroup }) {
    /** @type {Talker} */
    const talker = {
      source,
      talkgroup,
      decoder: new AudioDecoder({
        output: (samples) => {
          this.#play(talker, samples);
          samples.close();
        },
        // An invalid packet closes the decoder. The talker's next frame creates a new one.
        error: () => this.#remove(key),
      }),
      pendingFrames: [],
      schedule: new PlayoutSchedule(),
      output: this.#audio.createGain(),
      cancelTimeout: () => {},
    };
    talker.decoder.configure(OPUS);
    talker.output.connect(this.#audio.destination);
    this.#talkers.set(key, talker);
    this.emit("change");
    return talker;
  }

  /** @param {string} key */
  #remove(key) {
    const talker = this.#talkers.get(key);
    if (!talker) return;
    this.#talkers.delete(key);
    talker.cancelTimeout();
    talker.output.disconnect();
    if (talker.decoder.state !== "closed") talker.decoder.close();
    this.emit("change");
  }

  /**
   * @param {Talker} talker
   * @param {AudioData} samples
   */
  #play({ pendingFrames, schedule, output }, samples) {
    const audio = this.#audio;
    const frame = pendingFrames.shift();
    if (!frame || audio.state !== "running") return;
    const buffer = audio.createBuffer(1, samples.numberOfFrames, samples.sampleRate);
    samples.copyTo(buffer.getChannelData(0), { planeIndex: 0, format: "f32-planar" });
    const isQuiet = buffer.getChannelData(0).every((sample) => Math.abs(sample) < QUIET_AMPLITUDE);

    const nowMs = audio.currentTime * 1000;
    const outputDelayMs = (audio.baseLatency + audio.outputLatency) * 1000;
    const deadlineMs =
      nowMs + this.#connection.clock.getRemainingMs(frame.deadlineUs) - outputDelayMs;
    const durationMs = samples.duration / 1000;
    const startMs = schedule.scheduleFrame(
      { number: frame.number, durationMs, deadlineMs, isQuiet },
      nowMs,
    );
    if (startMs === undefined) return;

    const node = new AudioBufferSourceNode(audio, { buffer });
    node.connect(output);
    // A start between two samples would be interpolated, which clicks at each frame boundary.
    node.start(Math.round((startMs / 1000) * audio.sampleRate) / audio.sampleRate);
  }
}
