import { FeedPlayer } from "../media/feed-player.js";
import { fillSlots, getSlot, setState } from "./dom.js";
/** @import {Session} from "./session.js" */

const LABEL_INTERVAL_MS = 500;
const LAYER_LABELS = ["Base layer", "2 of 3 layers", "All layers"];
/** @type {Record<string, string>} */
const BLANK_LABELS = {
  connecting: "Connecting…",
  stale: "No picture: video is delayed or lost",
  not_publishing: "No picture: the camera is off",
  unreachable: "No picture: the camera is out of contact",
  no_airtime: "No picture: the radio is overloaded. Retrying",
  no_key: "No picture: waiting for the camera's key",
  forbidden: "No picture: this device may not watch it",
  waiting_for_keyframe: "No picture: waiting for a keyframe",
  slow_client: "No picture: this page is too slow",
  frame_too_large: "No picture: the camera's frames are too large",
  too_many_watches: "No picture: this device watches too many cameras",
  undecodable: "No picture: this browser cannot decode it",
  node_down: "No picture: this device's node is not running",
};

/** Shows a feed with its name, age and layer, or the reason that there is no picture. */
export class FeedView {
  player;
  #roster;
  #source;
  #root;
  #timer;

  /**
   * @param {Session} session
   * @param {number} source
   * @param {HTMLElement} root has the slots `picture`, `name`, `quality` and `reason`
   */
  constructor({ connection, roster }, source, root) {
    this.#roster = roster;
    this.#source = source;
    this.#root = root;
    const canvas = document.createElement("canvas");
    getSlot(root, "picture").replaceChildren(canvas);
    root.dataset.source = String(source);
    this.player = new FeedPlayer(connection, source, canvas);
    this.player.on("change", () => this.#render());
    this.#timer = setInterval(() => this.#render(), LABEL_INTERVAL_MS);
    this.#render();
  }

  close() {
    clearInterval(this.#timer);
    this.player.close();
  }

  #render() {
    const { blankReason } = this.player;
    const quality = this.player.getQuality();
    setState(this.#root, blankReason ?? "live");
    fillSlots(this.#root, {
      name: `${this.#roster.getName(this.#source)} · ${this.#roster.getZone(this.#source)}`,
      reason: blankReason ? (BLANK_LABELS[blankReason] ?? `No picture: ${blankReason}`) : "",
      quality: quality
        ? `${LAYER_LABELS[quality.layer]} · ${(quality.ageMs / 1000).toFixed(1)} s`
        : "",
    });
  }
}
