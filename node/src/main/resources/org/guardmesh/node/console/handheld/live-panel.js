import { getMonotonicTimeMs, waitForMs } from "../api/clock.js";
import { getEmergencyChannel, OPEN_MICROPHONE_MS } from "../api/roster.js";
import { StoredValue } from "../api/stored-value.js";
import { Camera } from "../media/camera.js";
import { fillSlots, getElement, setState, setText, setVisible } from "../ui/dom.js";
import { describeRefusal } from "../ui/talk-button.js";
/** @import {TalkRequest} from "../media/transmitter.js" */
/** @import {Session} from "../ui/session.js" */

const COUNTDOWN_INTERVAL_MS = 100;

/** @type {Record<string, string>} */
const CAMERA_FAILURES = {
  NotAllowedError: "the browser has no permission to use the camera",
  NotFoundError: "this device has no camera",
  NotReadableError: "another application is using the camera",
};

/**
 * The camera, an emergency's open microphone, and the indicator of who can see and hear them.
 * Nothing that arrives from the network starts either. A suspension stops both, because its lock
 * screen hides the indicator.
 */
export class LivePanel {
  #session;
  #camera;
  /** Per tab, so that a reload resumes the video and a second page does not contend for it. */
  #storedCameraOn = new StoredValue(sessionStorage, "camera-on", false);
  /** A reload resumes the video only for the holder who was filming. */
  #storedHolderId = new StoredValue(sessionStorage, "camera-holder", "");
  #wasSending = false;
  /** @type {TalkRequest | undefined} */
  #microphoneRequest;
  /** Time without the floor or a working microphone does not count. */
  #microphoneRemainingMs = 0;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    const codecName = new URLSearchParams(location.search).get("codec") === "av1" ? "av1" : "vp9";
    const isSpeechExpected = () => session.transmitter.isSpeechExpected;
    const camera = (this.#camera = new Camera(session.connection, codecName, isSpeechExpected));
    getElement("stop").onclick = () => this.stop();

    getElement("toggle-camera").onclick = () => (camera.isOn ? camera.stop() : this.#startCamera());
    camera.on("change", () => this.#onCameraChanged());
    session.transmitter.on("change", () => this.render());
    session.roster.on("change", () => this.#isSuspended && this.stop());

    if (this.#isSuspended) this.stop();
    else if (this.#storedCameraOn.value && this.#storedHolderId.value === this.#holderId) {
      camera.start();
    }
  }

  get #holderId() {
    const { roster, device } = this.#session;
    return roster.findDevice(device.id)?.staff_id ?? "";
  }

  get #isSuspended() {
    const { roster, device } = this.#session;
    return roster.findDevice(device.id)?.suspended === true;
  }

  get hasVideo() {
    return this.#camera.isOn && !this.#camera.failure;
  }

  /** Starts the camera, and opens the microphone on this device's emergency channel for 10 s. */
  startEmergencyMedia() {
    if (this.#isSuspended) return;
    const { transmitter, device } = this.#session;
    this.#camera.start();
    // The camera may have been on since before this holder signed in.
    this.#storedHolderId.value = this.#holderId;
    this.#microphoneRemainingMs = OPEN_MICROPHONE_MS;
    if (this.#microphoneRequest) return;
    this.#microphoneRequest = {
      talkgroup: getEmergencyChannel(device.id),
      emergency: true,
      needsCommand: true,
      isTimed: true,
    };
    transmitter.press(this.#microphoneRequest);
    this.#countDown(this.#microphoneRequest);
  }

  /** Turns the camera and the open microphone off. */
  stop() {
    this.#camera.stop();
    this.closeMicrophone();
  }

  closeMicrophone() {
    const request = this.#microphoneRequest;
    this.#microphoneRequest = undefined;
    this.#session.transmitter.release(request);
  }

  render() {
    const { isOn, isSending, stream } = this.#camera;
    const [camera, microphone] = [this.#describeCamera(), this.#describeMicrophone()];
    const indicator = getElement("live");
    setVisible(indicator, camera !== "" || microphone !== "");
    setState(indicator, isSending && !this.#describeReach() ? "live" : "limited");
    fillSlots(indicator, { camera, microphone });
    const preview = getElement("preview", HTMLVideoElement);
    setVisible(preview, stream !== undefined);
    if (preview.srcObject !== (stream ?? null)) preview.srcObject = stream ?? null;
    setText(getElement("toggle-camera"), isOn ? "End video" : "Go live");
  }

  /** The controls accept input until the next render shows the lock screen. */
  #startCamera() {
    if (!this.#isSuspended) this.#camera.start();
  }

  #onCameraChanged() {
    const { isOn, isSending } = this.#camera;
    // The sound also reaches a guard whose page is in the background.
    if (this.#wasSending && !isSending && isOn) this.#session.cues.play("videoLost");
    this.#wasSending = isSending;
    this.#storedCameraOn.value = isOn;
    this.#storedHolderId.value = this.#holderId;
    this.#session.requestRender();
  }

  /** @param {TalkRequest} request */
  async #countDown(request) {
    while (request === this.#microphoneRequest) {
      if (this.#microphoneRemainingMs <= 0) return this.closeMicrophone();
      const startMs = getMonotonicTimeMs();
      await waitForMs(COUNTDOWN_INTERVAL_MS);
      if (this.#session.transmitter.isSending)
        this.#microphoneRemainingMs -= getMonotonicTimeMs() - startMs;
    }
  }

  #describeCamera() {
    const { isOn, isSending, stream, failure } = this.#camera;
    if (!isOn) return "";
    if (failure) return `${describeFailure(failure)} Retrying.`;
    const limitation = this.#describeReach();
    if (limitation) return `Camera on, ${limitation}`;
    if (!stream) return "Starting camera…";
    return isSending ? "● LIVE" : "Camera on, not sending";
  }

  #describeMicrophone() {
    const { isTalking, refusal } = this.#session.transmitter;
    if (!this.#microphoneRequest) return "";
    const remainingS = Math.max(0, Math.ceil(this.#microphoneRemainingMs / 1000));
    if (refusal === "recording_only" || refusal === "command_not_listening") {
      return `Mic open: ${remainingS} s. ${describeRefusal(refusal)}`;
    }
    if (!isTalking) return refusal ? describeRefusal(refusal) : "Opening microphone…";
    return `${this.#describeReach() ? "Mic on, command not reached" : "Mic open"}: ${remainingS} s`;
  }

  /** Says why command does not get this device's media, or nothing if it can. */
  #describeReach() {
    const { connection, contacts } = this.#session;
    if (!connection.status) return "node not running";
    if (contacts.isIsolated) return "nobody in range";
    return connection.status.command_reachable ? "" : "command not reached";
  }
}

/** @param {Error} error */
function describeFailure(error) {
  return `No video: ${CAMERA_FAILURES[error.name] ?? error.message}.`;
}
