import { scheduleInterval } from "../api/clock.js";
import { isFixedCamera } from "../api/feeds.js";
import { FeedPlayer } from "../media/feed-player.js";
import { PreviewPlayer } from "../media/preview-player.js";
import { fillSlots, getSlot, setState } from "./dom.js";
/** @import {Session} from "./session.js" */

const LABEL_INTERVAL_MS = 500;
const LAYER_LABELS = ["Base layer", "2 of 3 layers", "All layers"];
const FIXED_CAMERA_LAYER_LABELS = ["Base layer", "All layers", "All layers"];
/** @type {Record<string, string>} */
const REASON_LABELS = {
  stale: "video is delayed or lost",
  not_publishing: "the camera is off or has failed",
  unreachable: "the camera is out of contact",
  no_airtime: "the radio is overloaded. Retrying",
  no_key: "waiting for the camera's key",
  forbidden: "this device may not watch it",
  waiting_for_keyframe: "waiting for a keyframe",
  slow_client: "this page is too slow",
  frame_too_large: "the camera's frames are too large",
  too_many_watches: "this device watches too many cameras",
  undecodable: "this browser cannot decode it",
  node_down: "this device's node is not running",
};

/** Shows a feed with its name, age and layer, or the reason that there is no video, and a still. */
export class FeedView {
  player;
  #previewPlayer;
  #stillCanvas = document.createElement("canvas");
  #session;
  #source;
  #root;
  #name;
  #stopRendering;

  /**
   * @param {Session} session
   * @param {number} source
   * @param {HTMLElement} root has the slots `picture`, `name`, `quality` and `reason`
   * @param {string} [name] replaces the source's
   */
  constructor(session, source, root, name) {
    this.#name = name;
    const { connection } = (this.#session = session);
    this.#source = source;
    this.#root = root;
    const canvas = document.createElement("canvas");
    getSlot(root, "picture").replaceChildren(canvas, this.#stillCanvas);
    root.dataset.source = String(source);
    this.player = new FeedPlayer(connection, source, canvas);
    this.player.on("change", () => this.#render());
    this.#previewPlayer = new PreviewPlayer(connection, source, this.#stillCanvas);
    this.#previewPlayer.on("change", () => this.#render());
    this.#stopRendering = scheduleInterval(() => this.#render(), LABEL_INTERVAL_MS);
    this.#render();
  }

  close() {
    this.#stopRendering();
    this.player.close();
    this.#previewPlayer.close();
  }

  #render() {
    const { blankReason } = this.player;
    const quality = this.player.getQuality();
    const stillAgeMs = blankReason ? this.#previewPlayer.getAgeMs() : undefined;
    const hasStill = stillAgeMs !== undefined;
    this.#stillCanvas.hidden = !hasStill;
    setState(this.#root, hasStill ? "still" : (blankReason ?? "live"));
    const videoLabel = quality
      ? `${(isFixedCamera(this.#source) ? FIXED_CAMERA_LAYER_LABELS : LAYER_LABELS)[quality.layer]} · ${formatAge(quality.ageMs)}`
      : "";
    fillSlots(this.#root, {
      name: this.#name ?? describeSource(this.#session, this.#source),
      reason: blankReason
        ? describeReason(this.#findCameraError(blankReason) ?? blankReason, hasStill)
        : "",
      quality: hasStill ? `Still · ${formatAge(stillAgeMs)}` : videoLabel,
    });
  }

  /** @param {string} reason */
  #findCameraError(reason) {
    if (reason !== "not_publishing" || !isFixedCamera(this.#source)) return undefined;
    const camera = this.#session.fixedCameras.get(this.#source);
    return camera?.error || (camera ? "connecting" : "the camera is starting or has failed");
  }
}

/**
 * Names the holder of the camera `source`. A node that is not up to date may have missed a handover.
 * @param {Session} session
 * @param {number} source
 */
export function describeSource({ connection, roster, sync, fixedCameras }, source) {
  if (isFixedCamera(source)) return fixedCameras.get(source)?.name ?? "Fixed camera";
  const label = `${roster.getName(source)} · ${roster.getZone(source)}`;
  const mayBeStale = sync.staleReason !== "" || connection.status?.awaiting_assignments;
  return roster.hasStaff && mayBeStale ? `Last known: ${label}` : label;
}

/** @param {number} ageMs */
function formatAge(ageMs) {
  return `${(ageMs / 1000).toFixed(1)} s`;
}

/**
 * @param {string} reason
 * @param {boolean} hasStill
 */
function describeReason(reason, hasStill) {
  if (reason === "connecting") return hasStill ? "Still picture. Connecting…" : "Connecting…";
  return `${hasStill ? "Still picture, no video" : "No picture"}: ${REASON_LABELS[reason] ?? reason}`;
}
