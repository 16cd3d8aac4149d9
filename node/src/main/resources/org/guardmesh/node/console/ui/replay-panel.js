import { getMonotonicTimeMs, scheduleInterval } from "../api/clock.js";
import { Replayer } from "../media/replayer.js";
import { fillSlots, getElement, setNotice, setState, setText, setVisible } from "./dom.js";
import { describeTalkgroup, formatDuration } from "./labels.js";
import { ListView } from "./list-view.js";
/** @import {Transmission} from "../media/replayer.js" */
/** @import {Session} from "./session.js" */

const REFRESH_INTERVAL_MS = 500;
/** The list covers alerts or tiles, so it closes once nothing has been replayed for this long. */
const IDLE_TIMEOUT_MS = 30_000;
/** The node lists a transmission 1 s after its last frame, which is after the page drops its talker. */
const LISTING_DELAY_MS = 600;
const STATE_LABELS = {
  loading: "Loading the replay",
  playing: "REPLAY, not live",
  paused: "Replay paused for live speech",
};

/**
 * The Replay button, which plays the latest transmission and lists the others.
 * @param {Session} session
 * @returns {() => void} the render function
 */
export function createReplayPanel(session) {
  const { connection, voicePlayer } = session;
  const [button, panel] = [getElement("toggle-replay"), getElement("replay")];
  const replayer = new Replayer(session);
  /** @type {(() => void) | undefined} Defined while the list is open. */
  let stopRefreshing;
  let isLatestRequested = false;
  let usedAtMs = 0;
  let talkersChangedAtMs = -Infinity;

  /** @type {ListView<Transmission>} */
  const list = new ListView("transmissions", {
    getKey: ({ id }) => id,
    updateRow: (row, { id, source_name, talkgroup, age_ms, duration_ms }) => {
      const state = id === replayer.replay?.transmission.id ? replayer.replay.state : undefined;
      setState(row, state ?? "idle");
      fillSlots(row, {
        name: source_name,
        talkgroup: describeTalkgroup(talkgroup),
        age: `${formatDuration(age_ms)} ago`,
        status: state ? STATE_LABELS[state] : `Play ${formatDuration(duration_ms + 999)}`,
      });
    },
    actions: {
      toggle: (transmission) => {
        isLatestRequested = false;
        if (transmission.id === replayer.replay?.transmission.id) replayer.stopReplay();
        else replayer.startReplay(transmission);
      },
    },
  });
  button.onclick = () => (stopRefreshing ? closeList() : openList());
  voicePlayer.on("change", () => (talkersChangedAtMs = getMonotonicTimeMs()));
  connection.on("close", () => (isLatestRequested = false));
  replayer.on("change", render);
  return render;

  function openList() {
    stopRefreshing = scheduleInterval(refreshList, REFRESH_INTERVAL_MS);
    usedAtMs = getMonotonicTimeMs();
    isLatestRequested = connection.isOpen;
    replayer.reset();
    refreshList().then(() => panel.scrollIntoView({ block: "nearest" }));
  }

  function closeList() {
    stopRefreshing?.();
    stopRefreshing = undefined;
    isLatestRequested = false;
    replayer.reset();
  }

  async function refreshList() {
    const nowMs = getMonotonicTimeMs();
    if (replayer.replay || isLatestRequested) usedAtMs = nowMs;
    if (nowMs - usedAtMs >= IDLE_TIMEOUT_MS) return closeList();
    // A tap during speech, or just after it, asks for that speech.
    const isListComplete =
      voicePlayer.getTalkers().length === 0 && nowMs - talkersChangedAtMs >= LISTING_DELAY_MS;
    await replayer.refreshList();
    if (!isLatestRequested || !isListComplete) return;
    isLatestRequested = false;
    const latest = replayer.transmissions?.at(0);
    if (latest) replayer.startReplay(latest);
    render();
  }

  function describeList() {
    if (!connection.isOpen) return "No replay: the node is not connected";
    if (replayer.failure) return `No replay: ${replayer.failure}`;
    if (isLatestRequested && voicePlayer.getTalkers().length > 0) {
      return "The replay waits for live speech to end";
    }
    return !isLatestRequested && replayer.transmissions?.length === 0
      ? "Nothing to replay. Private speech is not kept."
      : "";
  }

  function render() {
    const { replay, transmissions = [] } = replayer;
    const isOpen = stopRefreshing !== undefined;
    const isEvicted = replay && transmissions.every(({ id }) => id !== replay.transmission.id);
    setVisible(panel, isOpen);
    button.ariaExpanded = String(isOpen);
    setState(button, replay?.state ?? "idle");
    setText(button, replay ? "Stop replay" : isOpen ? "Close replay" : "Replay");
    setNotice("replay-notice", describeList());
    list.render(isEvicted ? [...transmissions, replay.transmission] : transmissions);
  }
}
