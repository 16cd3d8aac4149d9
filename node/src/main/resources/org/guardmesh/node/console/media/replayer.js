import { createTimeoutSignal, getMonotonicTimeMs, scheduleTimeout } from "../api/clock.js";
import { ignoreDisconnection } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
/** @import {Session} from "../ui/session.js" */

/** The node keeps this many transmissions. */
const MAX_TRANSMISSION_COUNT = 10;
const FETCH_TIMEOUT_MS = 20_000;
/** The speech starts after the replay cue. */
const CUE_MS = 400;
/** A replay does not resume in the pause between a question and its answer. */
const RESUME_DELAY_MS = 1000;
/** An interrupted replay repeats this much, so that no word is cut. */
const REWIND_MS = 1000;

/**
 * @typedef {object} Transmission an item of `get_transmissions`
 * @property {number} id
 * @property {string} source_name
 * @property {string} talkgroup
 * @property {number} age_ms
 * @property {number} duration_ms
 */

/**
 * @typedef {object} Replay
 * @property {Transmission} transmission
 * @property {"loading" | "playing" | "paused"} state
 * @property {number} positionMs where the sound starts next
 * @property {AudioBuffer} [buffer]
 */

/**
 * Replays a transmission that the node keeps. Live speech pauses it, and the user's own ends it.
 * @extends {Emitter<{change: undefined}>}
 */
export class Replayer extends Emitter {
  /** @type {Transmission[] | undefined} The latest first, or undefined until the node answers. */
  transmissions;
  /** @type {Replay | undefined} */
  replay;
  /** Why the last replay did not start. */
  failure = "";

  #session;
  /** Stops the sound, or the timeout that would resume it. */
  #cancelActivity = () => {};

  /** @param {Pick<Session, "connection" | "voicePlayer" | "transmitter" | "cues" | "replayAudio">} session */
  constructor(session) {
    super();
    this.#session = session;
    const { connection, voicePlayer, transmitter } = session;
    let isPressed = false;
    voicePlayer.on("change", () => this.#followLiveSpeech());
    transmitter.on("change", () => {
      if (isPressed === (transmitter.request !== undefined)) return;
      isPressed = !isPressed;
      if (isPressed) this.stopReplay();
      else this.#followLiveSpeech();
    });
    connection.on("roster_changed", () => this.transmissions && this.refreshList());
    connection.on("close", () => this.reset());
  }

  /** Stops, and forgets the list, so that nothing is shown that the node may erase meanwhile. */
  reset() {
    this.transmissions = undefined;
    this.stopReplay();
  }

  async refreshList() {
    const result = await this.#session.connection
      .call("get_transmissions")
      .catch(ignoreDisconnection);
    if (!result) return;
    /** @type {Transmission[]} */
    const transmissions = (this.transmissions = result.transmissions);
    // One that newer transmissions have evicted plays on. One that the node has erased does not.
    const isErased =
      transmissions.length < MAX_TRANSMISSION_COUNT &&
      transmissions.every(({ id }) => id !== this.replay?.transmission.id);
    if (this.replay && isErased) this.stopReplay();
    this.emit("change");
  }

  /** @param {Transmission} transmission */
  async startReplay(transmission) {
    this.stopReplay();
    /** @type {Replay} */
    const replay = (this.replay = { transmission, state: "loading", positionMs: 0 });
    this.emit("change");
    try {
      replay.buffer = await this.#fetchAudio(transmission);
    } catch (error) {
      if (this.replay === replay) this.stopReplay(/** @type {Error} */ (error).message);
    }
    if (this.replay !== replay) return;
    if (this.#hasLiveSpeech()) this.#followLiveSpeech();
    else this.#playSound(replay);
  }

  stopReplay(failure = "") {
    this.#cancelActivity();
    this.#cancelActivity = () => {};
    this.replay = undefined;
    this.failure = failure;
    this.emit("change");
  }

  /**
   * Uses HTTP, because live speech and alerts would wait behind a long reply on the WebSocket.
   * @param {Transmission} transmission
   */
  async #fetchAudio({ id }) {
    const { connection, replayAudio } = this.#session;
    const response = await connection
      .fetchPath(`/transmission?id=${id}`, createTimeoutSignal(FETCH_TIMEOUT_MS))
      .catch(() => undefined);
    if (response?.status === 404) throw new Error("it is no longer kept");
    const result = response?.ok && (await response.json().catch(() => undefined));
    if (!result) throw new Error("the node did not deliver it");
    return replayAudio.decodeFrames(result.frames);
  }

  #hasLiveSpeech() {
    const { voicePlayer, transmitter } = this.#session;
    return voicePlayer.getTalkers().length > 0 || transmitter.request !== undefined;
  }

  #followLiveSpeech() {
    const { replay } = this;
    const hasLiveSpeech = this.#hasLiveSpeech();
    if (!replay?.buffer || (replay.state === "playing" && !hasLiveSpeech)) return;
    this.#cancelActivity();
    replay.state = "paused";
    this.#cancelActivity = hasLiveSpeech
      ? () => {}
      : scheduleTimeout(() => this.#playSound(replay), RESUME_DELAY_MS);
    this.emit("change");
  }

  /** @param {Replay} replay */
  #playSound(replay) {
    const { cues, replayAudio } = this.#session;
    const buffer = /** @type {AudioBuffer} */ (replay.buffer);
    if (!cues.play("replay")) return this.stopReplay("the browser blocks sound");
    const stopSound = replayAudio.playBuffer(buffer, replay.positionMs, CUE_MS);
    const startMs = getMonotonicTimeMs() + CUE_MS;
    // The audio output lags the clock, so the end has the cue's duration as a margin.
    const durationMs = 2 * CUE_MS + buffer.duration * 1000 - replay.positionMs;
    const cancelEnd = scheduleTimeout(() => this.stopReplay(), durationMs);
    this.#cancelActivity = () => {
      stopSound();
      cancelEnd();
      replay.positionMs += Math.max(0, getMonotonicTimeMs() - startMs - REWIND_MS);
    };
    replay.state = "playing";
    this.emit("change");
  }
}
