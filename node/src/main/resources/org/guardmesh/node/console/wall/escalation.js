import { getElement, setNotice, setState } from "../ui/dom.js";
import { describeWait } from "../ui/labels.js";
import { describeAlertLocation } from "./alert-location.js";
import { shrinkEnlarged } from "./enlargement.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {WallState} from "./wall-state.js" */

export const ESCALATION_DELAY_MS = 15_000;
const ALARM_INTERVAL_MS = 5000;

/**
 * Announces each unacknowledged emergency with a sound and a banner, and uncovers the tiles and the
 * map for it. After 15 s the banner flashes and the sound repeats, until a screen acknowledges it.
 * @param {Session} session
 * @param {WallState} state
 * @returns {() => void} the render function
 */
export function createEscalation({ roster, log, sync, alarms }, state) {
  const getUnacknowledged = () =>
    log.getOpenEmergencies().filter((alert) => !log.findAcknowledgement(alert));
  alarms.addAlarm({
    cueName: "emergency",
    title: "EMERGENCY",
    getItems: getUnacknowledged,
    getRepeatIntervalMs: () =>
      getUnacknowledged().some((alert) => sync.getAgeMs(alert) >= ESCALATION_DELAY_MS)
        ? ALARM_INTERVAL_MS
        : Infinity,
  });
  /** @type {Set<Entry>} Longest waiting first. */
  let announced = new Set();
  getElement("escalation").onclick = () => state.selectAlert([...announced].at(0));

  return () => {
    const alerts = state.unacknowledgedEmergencies.toSorted(
      (a, b) => a.received_at_ms - b.received_at_ms,
    );
    if (alerts.some((alert) => !announced.has(alert))) shrinkEnlarged();
    announced = new Set(alerts);
    if (alerts.length === 0) return setNotice("escalation", "");
    const [oldest] = alerts;
    const waitMs = Math.max(...alerts.map((alert) => sync.getAgeMs(alert)));
    const isEscalated = waitMs >= ESCALATION_DELAY_MS;
    const subject =
      alerts.length > 1
        ? `${alerts.length} emergencies`
        : `Emergency ${describeAlertLocation(roster, oldest, state.findPosition(oldest))}`;
    setNotice(
      "escalation",
      `${subject} not acknowledged for ${alerts.length > 1 ? "up to " : ""}${describeWait(oldest, waitMs)}${sync.mayLackResponses ? ", as far as known" : ""}`,
    );
    setState(getElement("escalation"), isEscalated ? "escalated" : "new");
  };
}
