import { getMonotonicTimeMs, getLocalWallTimeMs, scheduleTimeout } from "../api/clock.js";
import { isFixedCamera } from "../api/feeds.js";
import { StoredValue } from "../api/stored-value.js";
import {
  cloneTemplate,
  fillSlots,
  getElement,
  getSlot,
  setDisabled,
  setNotice,
  setState,
} from "../ui/dom.js";
import { FeedView, describeSource } from "../ui/feed-view.js";
import { formatCount } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { createOverflowCue } from "../ui/overflow-cue.js";
import { bindEnlargement, shrinkEnlarged } from "./enlargement.js";
import { getSenders } from "./tile-selection.js";
/** @import {Session} from "../ui/session.js" */
/** @import {TileSelection} from "./tile-selection.js" */
/** @import {WallState} from "./wall-state.js" */

const NOTICE_MS = 8000;
const PICTURE_STATES = ["live", "still"];
/** The states of a tile that its camera alone causes. */
const FAULT_STATES = ["unreachable", "not_publishing", "undecodable", "frame_too_large"];
/** The radio or this page can cause these too. Another camera is tried only if none has a picture. */
const DELAY_STATES = ["stale", "connecting", "waiting_for_keyframe", "no_key"];

/**
 * Shows the selected feeds, and lists the incidents without one and the other live cameras. A new tile takes the
 * position of one that it displaces, so the others do not move.
 * @param {Session} session
 * @param {WallState} state
 * @param {TileSelection} selection
 * @returns {() => void} the render function
 */
export function createTileGrid(session, state, selection) {
  const { connection, contacts, sync } = session;
  const container = getElement("tiles");
  /** @type {Map<number, {root: HTMLElement, view: FeedView}>} */
  const tiles = new Map();
  /** @type {Set<number>} */
  let emergencySources = new Set();
  let cancelNoticeTimeout = () => {};
  /** Stored on the wall clock, so that a reload does not make the change look delivered. */
  const pinChangeTime = new StoredValue(
    sessionStorage,
    "pin-changed-at",
    /** @type {number?} */ (null),
  );
  const renderCue = createOverflowCue("camera-cue", [
    { selector: "#cameras li", describe: (count) => formatCount(count, "camera") },
  ]);
  /** @type {ListView<number>} */
  const cameraList = new ListView("cameras", {
    getKey: (source) => source,
    updateRow: (row, source) => {
      setState(row, emergencySources.has(source) ? "emergency" : "routine");
      fillSlots(row, { name: `Watch ${describeSource(session, source)}` });
    },
    actions: { watch: (source) => selection.open(source) },
  });
  selection.on("change", () => {
    shrinkEnlarged();
    render();
  });
  return render;

  function render() {
    emergencySources = new Set(
      getSenders([...state.unacknowledgedEmergencies, ...state.emergencies]),
    );
    replaceTiles(selection.selectSources());
    for (const [source, { root }] of tiles) {
      selection.reportPicture(source, !sync.staleReason && isFaulty(source));
      const isPinned = state.pinnedSources.has(source);
      root.classList.toggle("emergency", emergencySources.has(source));
      root.classList.toggle("pinned", isPinned);
      fillSlots(root, { pin: !isFixedCamera(source) && (isPinned ? "Unpin" : "Pin") });
      setDisabled(getSlot(root, "close"), !selection.isClosable(source));
    }
    container.style.setProperty(
      "--columns",
      String(Math.max(1, Math.round(Math.sqrt(tiles.size)))),
    );
    const emptyLabel =
      sync.describeStaleness() || "No feed is open. An alert's feed opens here by itself.";
    setNotice("no-tiles", tiles.size === 0 ? emptyLabel : "");

    // The selected incident lists its further cameras, but a closed one is listed here too.
    const coveredSources = new Set(
      state.incidents
        .map(({ alerts }) => getSenders(alerts))
        .filter((sources) => sources.some((source) => tiles.has(source)))
        .flat(),
    );
    const isUnshown = (/** @type {number} */ source) =>
      !tiles.has(source) && (!coveredSources.has(source) || selection.isClosed(source));
    const unshown = [...emergencySources].filter(isUnshown);
    const subject = unshown.length > 1 ? `${unshown.length} emergencies have` : "1 emergency has";
    const hasLiveUnshown = unshown.some((source) => state.liveSources.has(source));
    setNotice("unshown-emergencies", hasLiveUnshown ? `${subject} no tile` : "");
    cameraList.render([...unshown, ...state.liveSources].filter(isUnshown));
    setNotice("pin-notice", describePinDelivery());
    renderCue();
  }

  /** @param {number} source */
  function isFaulty(source) {
    const getState = (/** @type {number} */ id) => String(tiles.get(id)?.root.dataset.state);
    if (!DELAY_STATES.includes(getState(source))) return FAULT_STATES.includes(getState(source));
    return !state.incidents
      .map(({ alerts }) => getSenders(alerts))
      .some(
        (ids) => ids.includes(source) && ids.some((id) => PICTURE_STATES.includes(getState(id))),
      );
  }

  /** Screens repeat their pins every 3 s at most, so contact with each after a change delivers it. */
  function describePinDelivery() {
    const changedAtMs = pinChangeTime.value;
    if (changedAtMs === null) return "";
    const pendingNames = contacts.listSilentScreens(changedAtMs);
    const hasSynced = sync.hasSyncedSince(
      getMonotonicTimeMs() - (getLocalWallTimeMs() - changedAtMs),
    );
    if (contacts.byId && hasSynced && pendingNames.length === 0) {
      pinChangeTime.value = null;
      return "";
    }
    if (sync.staleReason) return "Pin change not delivered to other screens";
    return pendingNames.length > 0
      ? `Pin change not yet known to have reached ${pendingNames.join(", ")}`
      : "Sending the pin change";
  }

  /** @param {number[]} sources */
  function replaceTiles(sources) {
    const displaced = [...tiles].filter(([source]) => !sources.includes(source));
    sources
      .filter((source) => !tiles.has(source))
      .forEach((source, index) =>
        container.insertBefore(createTile(source), displaced[index]?.[1].root ?? null),
      );
    for (const [source, { root, view }] of displaced) {
      view.close();
      root.remove();
      tiles.delete(source);
    }
  }

  /** @param {number} source */
  function createTile(source) {
    const root = cloneTemplate("tile");
    getSlot(root, "pin").onclick = () => requestPin(source, !root.matches(".pinned"));
    getSlot(root, "close").onclick = () => selection.close(source);
    bindEnlargement(root, getSlot(root, "enlarge"));
    tiles.set(source, { root, view: new FeedView(session, source, root) });
    return root;
  }

  /**
   * @param {number} source
   * @param {boolean} pinned
   */
  function requestPin(source, pinned) {
    // The tile stays under the pointer after an unpin.
    if (!pinned) selection.open(source);
    connection.call("set_pinned", { source, pinned }).then(
      () => (pinChangeTime.value = getLocalWallTimeMs()),
      (error) => {
        setNotice("tile-notice", `Cannot ${pinned ? "pin" : "unpin"} the feed: ${error.message}`);
        cancelNoticeTimeout();
        cancelNoticeTimeout = scheduleTimeout(() => setNotice("tile-notice", ""), NOTICE_MS);
      },
    );
  }
}
