import { cacheAcknowledgements } from "../alerts/acknowledgement-cache.js";
import { AlertLog } from "../alerts/alert-log.js";
import { DeliveryTracker } from "../alerts/delivery-tracker.js";
import { Outbox } from "../alerts/outbox.js";
import { SyncState } from "../alerts/sync-state.js";
import { scheduleInterval } from "../api/clock.js";
import { Contacts } from "../api/contacts.js";
import { GuardLink } from "../api/guard-link.js";
import { Alarms } from "../media/alarms.js";
import { Cues } from "../media/cues.js";
import { OPUS } from "../media/opus.js";
import { ReplayAudio } from "../media/replay-audio.js";
import { Transmitter } from "../media/transmitter.js";
import { VoicePlayer } from "../media/voice-player.js";
import { reportBattery } from "./battery.js";
import { getElement, throttleRender } from "./dom.js";
import { installInputGuard } from "./input-guard.js";
import { createLinkStatus } from "./link-status.js";
import { cachePageFiles } from "./offline.js";
import { connectToNode } from "./startup.js";

/** Ages and countdowns change without an event. */
const CLOCK_INTERVAL_MS = 1000;
/** Bounds the delay of an escalation or a reminder. */
const ALARM_INTERVAL_MS = 250;
const EXPIRY_CHECK_INTERVAL_MS = 5000;

/** @typedef {Awaited<ReturnType<typeof createSession>>} Session */

/**
 * Connects to the node, builds a page, and renders it whenever anything that it shows changes.
 * @param {number} renderIntervalMs the least time between two renders
 * @param {(session: Session) => (() => void)[]} buildPage returns the render function of each view
 */
export async function startPage(renderIntervalMs, buildPage) {
  if (!("VideoDecoder" in window)) {
    getElement("startup").textContent =
      "This page needs a Chromium-based browser, and an address that is localhost or HTTPS.";
    return;
  }
  const render = () => renderers.forEach(runIsolated);
  const session = await createSession(throttleRender(render, renderIntervalMs));
  const renderers = [createLinkStatus(session), ...buildPage(session)];
  const { connection, roster, contacts, log, outbox, deliveries, requestRender } = session;
  for (const source of [roster, contacts, log, outbox, deliveries]) {
    source.on("change", requestRender);
  }
  // A click is answered at once, and not with the next throttled render.
  addEventListener("click", render);
  connection.on("status", requestRender);
  connection.on("close", requestRender);
  scheduleInterval(requestRender, CLOCK_INTERVAL_MS);
  startAlarms(session);
  // The connection opened before its listeners existed.
  if (connection.isOpen) connection.emit("open");
  render();
  getElement("startup").hidden = true;
  installInputGuard();
  reportBattery(connection).catch((error) => console.info("No battery level:", error.message));
  holdWakeLock();
  document.addEventListener("visibilitychange", holdWakeLock);
  cachePageFiles().catch((error) => console.info("Cannot cache the page:", error.message));
}

/**
 * Creates the services that both pages use.
 * @param {() => void} requestRender
 */
async function createSession(requestRender) {
  const { connection, device, roster } = await connectToNode();
  const contacts = new Contacts(connection, roster, device.role === "screen");
  const guardLink =
    device.role === "screen" ? new GuardLink(connection, contacts, roster) : undefined;
  const log = new AlertLog(connection);
  cacheAcknowledgements(log, localStorage);
  scheduleInterval(() => log.checkExpiry(), EXPIRY_CHECK_INTERVAL_MS);
  const outbox = new Outbox(connection, log, localStorage, device.id, () =>
    roster.findDevice(device.id),
  );
  addEventListener("storage", (event) => outbox.onStorageChanged(event));
  const audio = createAudioContext();
  const cues = new Cues(audio);
  return {
    connection,
    device,
    roster,
    contacts,
    log,
    outbox,
    requestRender,
    /** @type {Map<number, import("../api/types.d.ts").FixedCamera>} By source. Only a wall lists them. */
    fixedCameras: new Map(),
    deliveries: new DeliveryTracker(connection, log),
    sync: new SyncState(connection, contacts, log, device.id, guardLink),
    cues,
    alarms: new Alarms(cues),
    voicePlayer: new VoicePlayer(connection, audio),
    replayAudio: new ReplayAudio(audio),
    transmitter: new Transmitter(connection, contacts),
  };
}

/**
 * Updates the alarms and the tab's title as soon as a record arrives, independently of rendering.
 * @param {Session} session
 */
function startAlarms({ alarms, log, roster, device, sync }) {
  const update = () =>
    runIsolated(() => {
      const staleTitles = sync.staleReason ? ["Not up to date"] : [];
      const title = [
        ...alarms.updateAlarms(),
        ...staleTitles,
        roster.getName(device.id),
        "guardmesh",
      ].join(" · ");
      if (document.title !== title) document.title = title;
    });
  log.on("change", update);
  scheduleInterval(update, ALARM_INTERVAL_MS);
}

/**
 * A fault in one view must not stop the others from showing an emergency.
 * @param {() => void} renderer
 */
function runIsolated(renderer) {
  try {
    renderer();
  } catch (error) {
    reportError(error);
  }
}

/** A browser plays no sound before the first touch, so the page says that it is muted. */
function createAudioContext() {
  const audio = new AudioContext({ sampleRate: OPUS.sampleRate });
  audio.addEventListener("statechange", updateNotice);
  for (const type of ["pointerdown", "pointerup", "keydown"]) {
    addEventListener(type, () => audio.resume(), { capture: true });
  }
  updateNotice();
  return audio;

  function updateNotice() {
    getElement("muted").hidden = audio.state === "running";
  }
}

function holdWakeLock() {
  // The request is refused while the page is hidden or the battery is low.
  navigator.wakeLock.request().catch((error) => console.info("No wake lock:", error.message));
}
