import { compareNames } from "../api/roster.js";
import { getElement, setOptions, setVisible } from "../ui/dom.js";
/** @import {FixedCamera} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {TileSelection} from "./tile-selection.js" */

const POLL_INTERVAL_MS = 2000;
const NO_CAMERA = "";

/**
 * Lists the venue's fixed cameras, and opens a tile for the chosen one.
 * @param {Session} session
 * @param {TileSelection} selection
 * @returns {() => void} the render function
 */
export function createFixedCameraPicker({ connection, fixedCameras }, selection) {
  const picker = getElement("fixed-cameras", HTMLSelectElement);
  /** @type {string[]} */
  let sources = [];
  connection.poll(
    "get_cameras",
    POLL_INTERVAL_MS,
    (/** @type {{cameras: FixedCamera[]}} */ { cameras }) => {
      // An open tile keeps its name while the camera's gateway is down.
      for (const camera of fixedCameras.values()) camera.error = "its gateway is not running";
      cameras.forEach((camera) => fixedCameras.set(camera.source, camera));
      sources = cameras
        .toSorted((a, b) => compareNames(a.name, b.name))
        .map(({ source }) => String(source));
    },
  );
  picker.onchange = () => {
    if (picker.value !== NO_CAMERA) selection.open(Number(picker.value));
    picker.value = NO_CAMERA;
  };
  return () => {
    setVisible(picker, sources.length > 0);
    setOptions(
      picker,
      [NO_CAMERA, ...sources],
      NO_CAMERA,
      (source) => fixedCameras.get(Number(source))?.name ?? "Open a fixed camera…",
    );
  };
}
