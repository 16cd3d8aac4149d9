import { getMonotonicTimeMs, scheduleInterval } from "../api/clock.js";
import { StoredValue } from "../api/stored-value.js";
import { fillSlots, getElement, setNotice, setVisible } from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { ManDownDetector } from "./man-down-detector.js";
/** @import {Session} from "../ui/session.js" */

const WARNING_MS = 20_000;
const CHECK_INTERVAL_MS = 250;
const CUE_INTERVAL_MS = 2000;
const CAUSE_LABELS = { fall: "Fall detected", stillness: "No movement for 5 minutes" };

/** @typedef {{id: string, cause: "fall" | "stillness", remainingMs: number}} Warning */

/**
 * Warns the guard after a fall or long stillness, and raises an emergency unless they cancel.
 * @param {Session} session
 * @param {(type: string, text: string) => void} raiseEmergency
 * @returns {() => void} the render function
 */
export function createManDownPanel(session, raiseEmergency) {
  const { roster, device, log, alarms, requestRender } = session;
  const detector = new ManDownDetector();
  const panel = getElement("man-down");
  /** The holder who switched it off, so that the next one starts with it on. */
  const disabledBy = new StoredValue(sessionStorage, "man-down-off", /** @type {string?} */ (null));
  /** Stored, so that a reload does not cancel it. */
  const warning = new StoredValue(sessionStorage, "man-down", /** @type {Warning?} */ (null));
  let hasSensor = false;
  /** @type {{charging: boolean} | undefined} */
  let battery;
  const { getBattery } = /** @type {{getBattery?: () => Promise<typeof battery>}} */ (navigator);
  getBattery?.call(navigator).then((manager) => (battery = manager), console.info);

  addEventListener("devicemotion", onMotion);
  let checkedAtMs = getMonotonicTimeMs();
  scheduleInterval(countDown, CHECK_INTERVAL_MS);
  getElement("cancel-man-down").onclick = cancelWarning;
  bindHold(getElement("toggle-man-down"), () => {
    disabledBy.value = isEnabled() ? getHolderId() : null;
    cancelWarning();
  });
  alarms.addAlarm({
    cueName: "manDown",
    title: "MAN DOWN?",
    getItems: () => (warning.value ? [warning.value] : []),
    getRepeatIntervalMs: () => CUE_INTERVAL_MS,
  });
  return () => {
    setNotice("toggle-man-down", hasSensor ? describeSetting() : "");
    setVisible(panel, warning.value !== null);
    if (!warning.value) return;
    const { cause, remainingMs } = warning.value;
    fillSlots(panel, {
      cause: CAUSE_LABELS[cause],
      countdown: `Emergency in ${Math.ceil(remainingMs / 1000)} s`,
    });
  };

  function getHolderId() {
    return roster.findDevice(device.id)?.staff_id ?? "";
  }

  function isEnabled() {
    return disabledBy.value !== getHolderId() && !roster.findDevice(device.id)?.suspended;
  }

  /** A device on a charger, or a spare on a shelf, is still and has no guard. */
  function isWorn() {
    return !battery?.charging && (!roster.hasStaff || getHolderId() !== "");
  }

  function describeSetting() {
    if (!isEnabled()) return "Man-down alarm is off. Hold: turn on";
    return `Man-down alarm is on${isWorn() ? "" : ", for falls only"}. Hold: turn off`;
  }

  /** @param {DeviceMotionEvent} event */
  function onMotion({ accelerationIncludingGravity }) {
    const { x, y, z } = accelerationIncludingGravity ?? {};
    if (typeof x !== "number" || typeof y !== "number" || typeof z !== "number") return;
    hasSensor = true;
    if (!isWorn()) detector.disarmStillness();
    const cause = detector.addSample({ x, y, z }, getMonotonicTimeMs());
    if (!cause || warning.value) return;
    // A guard who hides during their own emergency must not be given away by the warning.
    const hasEmergency = log.getOpenEmergencies().some(({ sender }) => sender === device.id);
    if (!isEnabled() || (cause === "stillness" && hasEmergency)) {
      return detector.reset(getMonotonicTimeMs());
    }
    checkedAtMs = getMonotonicTimeMs();
    warning.value = { id: crypto.randomUUID(), cause, remainingMs: WARNING_MS };
    requestRender();
  }

  function cancelWarning() {
    warning.value = null;
    detector.reset(getMonotonicTimeMs());
    requestRender();
  }

  function countDown() {
    const elapsedMs = getMonotonicTimeMs() - checkedAtMs;
    checkedAtMs += elapsedMs;
    if (!warning.value) return;
    if (!isEnabled()) return cancelWarning();
    const { cause, remainingMs } = warning.value;
    if (remainingMs <= elapsedMs) {
      raiseEmergency("man_down", `${CAUSE_LABELS[cause]}, and no answer to the warning`);
      detector.disarmStillness();
      return cancelWarning();
    }
    warning.value = { ...warning.value, remainingMs: remainingMs - elapsedMs };
    requestRender();
  }
}
