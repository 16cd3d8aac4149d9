import { ignoreDisconnection } from "../api/connection.js";
import { getCallChannel } from "../api/roster.js";
import { getElement, setNotice, setText, setVisible } from "./dom.js";

/** @import {Device} from "../api/types.d.ts" */
/** @import {Session} from "./session.js" */

const PING_INTERVAL_MS = 4000;
const PING_TIMEOUT_MS = 3000;

/**
 * A one-to-one call: whom the talk button addresses, and who has called. An incoming call is always
 * heard, but never redirects the button by itself.
 */
export class PrivateCall {
  /** @type {Device | undefined} */
  #peer;
  /** @type {Device | undefined} */
  #caller;
  #isPeerUnreachable = false;
  #session;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    session.voicePlayer.on("change", () => this.#onTalkersChanged());
    session.roster.on("change", () => this.#followPeer());
    getElement("reply-call").onclick = () => this.setPeer(this.#caller);
    getElement("end-call").onclick = () => this.setPeer(undefined);
    setInterval(() => this.#pingPeer(), PING_INTERVAL_MS);
  }

  /** The talkgroup of the call in progress. */
  get talkgroup() {
    return this.#peer && getCallChannel(this.#peer.id);
  }

  /** @param {Device | undefined} peer undefined ends the call */
  setPeer(peer) {
    this.#peer = peer;
    this.#caller = undefined;
    this.#isPeerUnreachable = false;
    this.#followPeer();
    this.#pingPeer();
    this.#session.requestRender();
  }

  render() {
    const [peer, caller] = [this.#peer, this.#caller];
    setVisible(getElement("call"), Boolean(peer ?? caller));
    setText(
      getElement("call-status"),
      peer ? this.#describeCall(peer) : `Private call from ${caller?.name}`,
    );
    setNotice("reply-call", caller ? `Reply${peer ? ` to ${caller.name}` : ""}` : "");
    setText(getElement("end-call"), peer ? "End call" : "Dismiss");
  }

  /** @param {Device} peer */
  #describeCall({ id, name, staff_id }) {
    const device = this.#session.roster.findDevice(id);
    if (device?.staff_id !== staff_id) return `${name} no longer holds the called device`;
    return this.#isPeerUnreachable ? `${name} is not reachable` : `Private call with ${name}`;
  }

  #onTalkersChanged() {
    const { voicePlayer, roster, device, requestRender } = this.#session;
    const talker = voicePlayer
      .getTalkers()
      .find(({ talkgroup }) => talkgroup === getCallChannel(device.id));
    if (talker && talker.source !== this.#peer?.id) {
      this.#caller = roster.findDevice(talker.source);
      requestRender();
    }
  }

  /** A call to a person continues on their spare handheld. */
  #followPeer() {
    const staffId = this.#peer?.staff_id;
    if (!staffId) return;
    this.#peer =
      this.#session.roster.guards.find(({ staff_id }) => staff_id === staffId) ?? this.#peer;
  }

  /** The floor is granted whether or not anybody listens, so reach needs its own check. */
  #pingPeer() {
    const target = this.#peer?.id;
    if (target === undefined) return;
    this.#session.connection
      .call("ping", { target, timeout_ms: PING_TIMEOUT_MS })
      .then(({ replied }) => {
        if (target === this.#peer?.id) this.#isPeerUnreachable = !replied;
      }, ignoreDisconnection);
  }
}
