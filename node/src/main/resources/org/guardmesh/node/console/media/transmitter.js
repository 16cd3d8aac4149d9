import { waitForMs } from "../api/clock.js";
import { isDisconnection } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
import { encodeVoiceFrame } from "../api/frames.js";
import { waitForRetry } from "./capture-retry.js";
import { captureSpeech } from "./microphone.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Contacts} from "../api/contacts.js" */

const PING_INTERVAL_MS = 1000;
const PING_TIMEOUT_MS = 1500;
const BUSY_RETRY_INTERVAL_MS = 500;

/**
 * @typedef {object} TalkRequest
 * @property {string} talkgroup
 * @property {boolean} emergency
 * @property {boolean} [needsCommand] whether the speech is meant for command, so that other listeners do not suffice
 * @property {boolean} [isTimed] whether it ends by itself, so that it is repeated at the node's time limit
 * @property {number} [listener] the device that the speech is meant for, which is pinged
 * @property {() => string | undefined} [findRefusal] why no speech may be sent
 * @property {() => string | undefined} [findWarning] why the speech that is sent may not be heard
 */

/** @typedef {import("../api/types.d.ts").Events["talk_audience"]} Audience */

/**
 * Returns why those for whom `request` is meant do not hear it.
 * @param {TalkRequest} request
 * @param {Audience | undefined} audience
 */
function findAudienceWarning({ needsCommand }, audience) {
  if (!audience || audience.command === "listening") return undefined;
  const isReached = audience.command !== "not_reached";
  if (needsCommand && !isReached) return "no_command";
  if (needsCommand) return audience.stored ? "recording_only" : "command_not_listening";
  if (audience.has_subscriber) return isReached ? undefined : "nearby_only";
  return isReached ? "no_listener" : "not_reached";
}

/**
 * The sending half of push-to-talk: one floor request and the microphone.
 * @extends {Emitter<{change: undefined}>}
 */
export class Transmitter extends Emitter {
  /** @type {TalkRequest | undefined} The request in force. */
  request;

  #connection;
  #contacts;
  /** @type {string | undefined} */
  #floorRefusal;
  /** @type {Audience | undefined} Undefined until the node reports it for the current grant. */
  #audience;
  /** @type {TalkRequest[]} */
  #heldRequests = [];
  #press = new AbortController();
  #isGranted = false;
  #isMicrophoneOpen = false;
  #hasMicrophoneFailed = false;
  /** @type {boolean | undefined} Undefined until the first ping has an outcome. */
  #isListenerReached;
  #nextNumber = 0;

  /**
   * @param {Connection} connection
   * @param {Contacts} contacts
   */
  constructor(connection, contacts) {
    super();
    this.#connection = connection;
    this.#contacts = contacts;
    connection.on("status", () => this.request && this.emit("change"));
    connection.on("talk_granted", ({ talkgroup }) => {
      if (talkgroup === this.request?.talkgroup) this.#setFloor(undefined);
    });
    connection.on("talk_audience", (audience) => {
      if (audience.talkgroup !== this.request?.talkgroup) return;
      this.#audience = audience;
      this.emit("change");
    });
    connection.on("talk_refused", ({ talkgroup, reason }) => {
      if (talkgroup !== this.request?.talkgroup) return;
      if (reason === "time_limit" && this.request.isTimed) {
        this.#isGranted = false;
        this.#requestFloor();
      } else {
        this.#setFloor(reason);
      }
    });
    connection.on("open", () => this.#requestFloor());
    connection.on("close", () => this.request && this.#setFloor("node_down"));
  }

  /** Whether speech is being sent, and nothing suggests that it is not heard. */
  get isTalking() {
    return this.isSending && this.#isListenerReached === true && !this.refusal;
  }

  /** Whether the floor is granted and the microphone delivers. */
  get isSending() {
    return this.#isGranted && this.#isMicrophoneOpen;
  }

  /** Whether speech is being sent, or a press that is not refused is about to send some. */
  get isSpeechExpected() {
    return this.isSending || (this.request !== undefined && !this.refusal);
  }

  /** Why the holder cannot be heard. An isolated node grants the floor, since nobody contends. */
  get refusal() {
    if (!this.request) return undefined;
    if (this.#hasMicrophoneFailed) return "no_microphone";
    return (
      this.request.findRefusal?.() ??
      this.#floorRefusal ??
      (this.#contacts.isIsolated ? "isolated" : undefined) ??
      (this.#isListenerReached === false ? "no_answer" : this.request.findWarning?.()) ??
      findAudienceWarning(this.request, this.#audience)
    );
  }

  /**
   * Holds `request` until it is released. Of several, the first emergency is in force, so a touch
   * of the talk button does not interrupt an open microphone.
   * @param {TalkRequest} request
   */
  press(request) {
    this.#heldRequests.push(request);
    this.#updateRequest();
  }

  /** @param {TalkRequest | undefined} request */
  release(request) {
    this.#heldRequests = this.#heldRequests.filter((held) => held !== request);
    this.#updateRequest();
  }

  #updateRequest() {
    const request =
      this.#heldRequests.find(({ emergency }) => emergency) ?? this.#heldRequests.at(0);
    if (request === this.request) return;
    if (request && this.#canContinueWith(request)) {
      this.request = request;
    } else {
      this.#stopTalking();
      if (request) this.#startTalking(request);
    }
    this.emit("change");
  }

  /**
   * Returns whether `request` can take over the floor and the microphone without a gap.
   * @param {TalkRequest} request
   */
  #canContinueWith({ talkgroup, emergency, listener, findRefusal }) {
    return (
      this.#isGranted &&
      talkgroup === this.request?.talkgroup &&
      emergency === this.request.emergency &&
      listener === this.request.listener &&
      !findRefusal?.()
    );
  }

  /** @param {TalkRequest} request */
  #startTalking(request) {
    this.request = request;
    this.#press = new AbortController();
    const { signal } = this.#press;
    this.#floorRefusal = request.findRefusal?.();
    if (this.#floorRefusal) return;
    this.#requestFloor();
    this.#runMicrophone(request, signal);
    this.#isListenerReached = request.listener === undefined ? true : undefined;
    if (request.listener !== undefined) this.#pingListener(request.listener, signal);
  }

  /**
   * Captures speech until `signal` aborts, and reopens a microphone that fails.
   * @param {TalkRequest} request
   * @param {AbortSignal} signal
   */
  async #runMicrophone({ talkgroup }, signal) {
    while (!signal.aborted) {
      try {
        await captureSpeech(signal, (payload, ageMs) => this.#onPacket(payload, ageMs));
      } catch (error) {
        if (signal.aborted) return;
        // A floor that carries no speech would block the talkgroup.
        this.#connection.send("end_talk", { talkgroup });
        this.#hasMicrophoneFailed = true;
        this.#isGranted = this.#isMicrophoneOpen = false;
        this.#floorRefusal = undefined;
        this.emit("change");
        await waitForRetry("microphone", /** @type {Error} */ (error), signal);
      }
    }
  }

  /**
   * The floor is granted whether or not anybody listens, so reach needs its own check.
   * @param {number} target
   * @param {AbortSignal} signal
   */
  async #pingListener(target, signal) {
    while (!signal.aborted) {
      const replied = await this.#connection.pingDevice(target, PING_TIMEOUT_MS);
      if (signal.aborted) return;
      this.#isListenerReached = replied;
      this.emit("change");
      await waitForMs(PING_INTERVAL_MS);
    }
  }

  #stopTalking() {
    if (!this.request) return;
    this.#press.abort();
    this.#connection.send("end_talk", { talkgroup: this.request.talkgroup });
    this.request = this.#floorRefusal = this.#audience = undefined;
    this.#isGranted = this.#isMicrophoneOpen = this.#hasMicrophoneFailed = false;
  }

  #requestFloor() {
    const { request } = this;
    if (!request || this.#hasMicrophoneFailed || request.findRefusal?.()) return;
    const { talkgroup, emergency } = request;
    const { signal } = this.#press;
    this.#connection.call("talk", { talkgroup, emergency }).catch(async (error) => {
      if (signal.aborted) return;
      this.#setFloor(isDisconnection(error) ? "node_down" : error.reason);
      if (error.reason !== "busy") return;
      // Another socket, such as this page's lost one, holds the button, and the node queues no press.
      await waitForMs(BUSY_RETRY_INTERVAL_MS);
      if (!signal.aborted && !this.#isGranted) this.#requestFloor();
    });
  }

  /** @param {string | undefined} refusal undefined for a grant */
  #setFloor(refusal) {
    if (this.#hasMicrophoneFailed) return;
    this.#floorRefusal = refusal;
    this.#audience = undefined;
    this.#isGranted = refusal === undefined;
    this.emit("change");
  }

  /**
   * @param {Uint8Array} payload
   * @param {number} ageMs
   */
  #onPacket(payload, ageMs) {
    if (!this.#isMicrophoneOpen) {
      this.#isMicrophoneOpen = true;
      if (this.#hasMicrophoneFailed) {
        this.#hasMicrophoneFailed = false;
        this.#requestFloor();
      }
      this.emit("change");
    }
    if (!this.request || !this.#isGranted || this.request.findRefusal?.()) return;
    const captureTimeUs = this.#connection.clock.getLowerBoundUs() - ageMs * 1000;
    const { talkgroup } = this.request;
    const number = this.#nextNumber++;
    this.#connection.sendFrame(encodeVoiceFrame({ talkgroup, number, captureTimeUs, payload }));
  }
}
