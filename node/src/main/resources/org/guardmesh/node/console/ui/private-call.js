import { getCallChannel } from "../api/roster.js";
import { StoredValue } from "../api/stored-value.js";
import { getElement, setNotice, setState, setText, setVisible } from "./dom.js";
import { describeTalkgroup } from "./labels.js";

/** @import {CallStatus, GuardIdentity} from "../api/types.d.ts" */
/** @import {TalkRequest} from "../media/transmitter.js" */
/** @import {Session} from "./session.js" */

/** The two nodes exchange their state every second. */
const MAX_PEER_SILENCE_MS = 3500;
/** A peer that has missed the end of a call keeps it open for this long. */
const CALL_TIMEOUT_MS = 60_000;
const OPEN_STATES = ["calling", "ringing", "connected"];

/**
 * @typedef {object} ShownCall
 * @property {string} [id] the node's; missing before it has started the call, or if the caller only speaks
 * @property {GuardIdentity} peer
 * @property {boolean} isChosen whether this user has called or replied
 * @property {string} [failure] why the node did not start the call
 */

/**
 * The node's private call. From its start until the user ends or dismisses it, it holds the talk
 * button, so that an end that the user has not seen never sends their speech to a talkgroup.
 */
export class PrivateCall {
  #shown = new StoredValue(sessionStorage, "private-call", /** @type {ShownCall?} */ (null));
  /** The staff ID of the last person who was signed in. */
  #lastHolder = new StoredValue(sessionStorage, "private-call-holder", "");
  /** @type {string | undefined} */
  #dismissedId;
  /** While a request is pending, the node's status is older than the user's choice. */
  #pendingCount = 0;
  /** @type {number[]} */
  #speakerIds = [];
  #session;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    session.connection.on("status", ({ staff_id }) => {
      this.#followHolder(staff_id);
      this.#followNode();
    });
    session.voicePlayer.on("change", () => this.#onTalkersChanged());
    session.transmitter.on("change", () => this.render());
    getElement("reply-call").onclick = () => {
      const peer = this.#findPeerDevice();
      if (peer) this.startCall(peer);
    };
    getElement("end-call").onclick = () => this.endCall();
    session.alarms.addAlarm({
      cueName: "call",
      title: "Private call",
      getItems: () => this.#listCalls(this.#state === "ringing"),
    });
    session.alarms.addAlarm({
      cueName: "callEnded",
      title: "Call ended",
      getItems: () => this.#listCalls(this.#hasEnded),
    });
  }

  /** The talkgroup of the call that the page shows. */
  get talkgroup() {
    return this.#shown.value ? getCallChannel(this.#shown.value.peer.id) : undefined;
  }

  /** Whether this user has called or replied. */
  get isChosen() {
    return this.#shown.value?.isChosen === true;
  }

  get #status() {
    const call = this.#session.connection.status?.private_call;
    return call?.id === this.#shown.value?.id ? call : undefined;
  }

  /** @returns {CallStatus["state"] | "starting" | "unknown" | undefined} */
  get #state() {
    const shown = this.#shown.value;
    if (!shown) return undefined;
    if (this.#pendingCount > 0) return "starting";
    if (!shown.id) return shown.isChosen ? "ended" : "ringing";
    return this.#session.connection.isOpen ? (this.#status?.state ?? "ended") : "unknown";
  }

  get #hasEnded() {
    return ![...OPEN_STATES, "starting", "unknown", undefined].includes(this.#state);
  }

  /** @param {GuardIdentity} peer */
  async startCall({ id, name, zone, staff_id }) {
    const shown = (this.#shown.value = { peer: { id, name, zone, staff_id }, isChosen: true });
    const failure = await this.#sendRequest("start_call", { peer: id });
    if (this.#shown.value !== shown) return;
    const callId = failure ? undefined : this.#session.connection.status?.private_call?.id;
    this.#shown.value = { ...shown, id: callId, failure };
  }

  /** Ends, declines or dismisses the call that the page shows. */
  endCall() {
    if (!this.#shown.value) return;
    const hasEnded = this.#hasEnded;
    this.#dismissedId = this.#shown.value.id;
    this.#shown.value = null;
    if (!hasEnded) this.#sendRequest("end_call");
    this.#session.requestRender();
  }

  /** @returns {TalkRequest | undefined} */
  createTalkRequest() {
    const { talkgroup } = this;
    if (!talkgroup) return undefined;
    return {
      talkgroup,
      emergency: false,
      listener: this.#shown.value?.peer.id,
      findRefusal: () => {
        if (this.talkgroup !== talkgroup || this.#hasEnded) return "call_ended";
        if (this.#state === "starting") return "call_starting";
        return this.#state === "ringing" ? "call_ringing" : undefined;
      },
      findWarning: () => (this.#status?.peer_page_open === false ? "no_page" : undefined),
    };
  }

  /** Returns the label of a talk button whose speech is being sent. */
  describeTalking() {
    const isElsewhere =
      this.talkgroup && this.talkgroup !== this.#session.transmitter.request?.talkgroup;
    return isElsewhere ? "Speak now: not private" : "Speak now";
  }

  render() {
    const shown = this.#shown.value;
    setVisible(getElement("call"), shown !== null);
    if (!shown) return;
    const isRinging = this.#state === "ringing";
    const canRedial = this.#hasEnded && this.#findPeerDevice() !== undefined;
    const warning = this.#describeExposure();
    setState(getElement("call"), this.#hasEnded ? "ended" : warning ? "exposed" : "open");
    setText(getElement("call-status"), warning || this.#describeCall(shown));
    setNotice("reply-call", isRinging ? "Reply" : canRedial ? "Call again" : "");
    setText(getElement("end-call"), isRinging ? "Decline" : this.#hasEnded ? "OK" : "End call");
  }

  /** An emergency's open microphone, or another talk button, can send speech elsewhere during a call. */
  #describeExposure() {
    const talkgroup = this.#session.transmitter.request?.talkgroup;
    if (!this.isChosen || this.#hasEnded || !talkgroup || talkgroup === this.talkgroup) return "";
    return `NOT PRIVATE: microphone on ${describeTalkgroup(talkgroup)}`;
  }

  /** @param {ShownCall} call */
  #describeCall({ peer: { name }, isChosen, failure }) {
    if (failure) return `No call: ${failure}`;
    const status = this.#status;
    if (status && OPEN_STATES.includes(status.state)) {
      if (status.peer_silence_ms > MAX_PEER_SILENCE_MS) return `${name} is not reachable`;
      if (!status.peer_page_open) return `${name} has no page open`;
    }
    return {
      starting: `Calling ${name}`,
      calling: `Calling ${name}: no reply yet`,
      ringing: `Private call from ${name}`,
      connected: `Private call with ${name}`,
      unknown: `Call with ${name} interrupted`,
      ended: isChosen ? `Call with ${name} ended` : `Missed call from ${name}`,
      busy: `${name} is in another call`,
      holder_changed: "Call ended: handover or suspension",
      timed_out: `Call with ${name} ended: no contact`,
    }[this.#state ?? "ended"];
  }

  /** @param {boolean} isIncluded */
  #listCalls(isIncluded) {
    const shown = this.#shown.value;
    return shown && isIncluded ? [{ id: shown.id ?? String(shown.peer.id) }] : [];
  }

  /** A person is called on the handheld that they hold now. */
  #findPeerDevice() {
    return this.#shown.value
      ? this.#session.roster.findHeldDevice(this.#shown.value.peer)
      : undefined;
  }

  /**
   * @param {string} op
   * @param {object} [fields]
   * @returns {Promise<string | undefined>} why the request failed
   */
  async #sendRequest(op, fields) {
    const { connection, requestRender } = this.#session;
    this.#pendingCount++;
    requestRender();
    const failure = await connection.call(op, fields).then(
      () => undefined,
      ({ message }) => message,
    );
    await connection.refreshStatus();
    this.#pendingCount--;
    requestRender();
    return failure;
  }

  /**
   * The next person does not inherit the notice of a missed call. That of an answered call stays,
   * because whoever was in it may still hold the device and believe that their speech is private.
   * @param {string} [staffId]
   */
  #followHolder(staffId) {
    const previousId = this.#lastHolder.value;
    if (!staffId || staffId === previousId) return;
    this.#lastHolder.value = staffId;
    if (previousId && this.#hasEnded && !this.isChosen) this.endCall();
  }

  #followNode() {
    const call = this.#session.connection.status?.private_call;
    if (this.#pendingCount > 0 || !call || !OPEN_STATES.includes(call.state)) return;
    // The user can end a call while the node does not answer.
    if (call.id === this.#dismissedId) this.#sendRequest("end_call");
    else this.#shown.value = { id: call.id, peer: call.peer, isChosen: call.state !== "ringing" };
  }

  /** A client can speak on a call channel without `start_call`, and is then shown as a caller too. */
  #onTalkersChanged() {
    const { connection, voicePlayer, roster, device, requestRender } = this.#session;
    const previousIds = this.#speakerIds;
    this.#speakerIds = voicePlayer
      .getTalkers()
      .filter(({ talkgroup }) => talkgroup === getCallChannel(device.id))
      .map(({ source }) => source);
    const peer = roster.findDevice(this.#speakerIds.find((id) => !previousIds.includes(id)) ?? 0);
    if (!peer || (this.#shown.value && !this.#hasEnded)) return;
    // Speech can outlast the call that it belongs to, and is then no new call.
    const lastCall = connection.status?.private_call;
    if (lastCall?.peer.id === peer.id && lastCall.peer_silence_ms < CALL_TIMEOUT_MS) return;
    this.#shown.value = { peer, isChosen: false };
    requestRender();
  }
}
