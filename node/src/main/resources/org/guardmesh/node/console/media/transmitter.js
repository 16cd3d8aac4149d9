import { isDisconnection } from "../api/connection.js";
import { Emitter } from "../api/emitter.js";
import { encodeVoiceFrame } from "../api/frames.js";
import { captureSpeech } from "./microphone.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Contacts} from "../api/contacts.js" */

/** @typedef {{talkgroup: string, emergency: boolean}} TalkRequest */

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
  /** @type {TalkRequest[]} */
  #heldRequests = [];
  #press = new AbortController();
  #isGranted = false;
  #isMicrophoneOpen = false;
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
    connection.on("talk_refused", ({ talkgroup, reason }) => {
      if (talkgroup === this.request?.talkgroup) this.#setFloor(reason);
    });
    connection.on("open", () => this.#requestFloor());
    connection.on("close", () => this.request && this.#setFloor("node_down"));
  }

  /** Whether speech is being sent, with another device in reach. */
  get isTalking() {
    return this.#isGranted && this.#isMicrophoneOpen && !this.refusal;
  }

  /** Why the holder cannot be heard. An isolated node grants the floor, since nobody contends. */
  get refusal() {
    return (
      this.#floorRefusal ?? (this.request && this.#contacts.isIsolated ? "isolated" : undefined)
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
    this.#stopTalking();
    if (request) this.#startTalking(request);
    this.emit("change");
  }

  /** @param {TalkRequest} request */
  #startTalking(request) {
    this.request = request;
    this.#press = new AbortController();
    const { signal } = this.#press;
    this.#requestFloor();
    captureSpeech(signal, (payload, ageMs) => this.#onPacket(payload, ageMs)).catch(() => {
      if (signal.aborted) return;
      // A floor that carries no speech would block the talkgroup.
      this.#connection.send("end_talk", { talkgroup: request.talkgroup });
      this.#setFloor("no_microphone");
    });
  }

  #stopTalking() {
    if (!this.request) return;
    this.#press.abort();
    this.#connection.send("end_talk", { talkgroup: this.request.talkgroup });
    this.request = this.#floorRefusal = undefined;
    this.#isGranted = this.#isMicrophoneOpen = false;
  }

  #requestFloor() {
    const { request } = this;
    if (!request) return;
    this.#connection.call("talk", request).catch((error) => {
      if (request !== this.request) return;
      this.#setFloor(isDisconnection(error) ? "node_down" : error.reason);
    });
  }

  /** @param {string | undefined} refusal undefined for a grant */
  #setFloor(refusal) {
    if (this.#floorRefusal === "no_microphone") return;
    this.#floorRefusal = refusal;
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
      this.emit("change");
    }
    if (!this.request || !this.#isGranted) return;
    const captureTimeUs = this.#connection.clock.getLowerBoundUs() - ageMs * 1000;
    const { talkgroup } = this.request;
    const number = this.#nextNumber++;
    this.#connection.sendFrame(encodeVoiceFrame({ talkgroup, number, captureTimeUs, payload }));
  }
}
