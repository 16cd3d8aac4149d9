import { StoredValue } from "../api/stored-value.js";
/** @import {Session} from "../ui/session.js" */
/** @import {LivePanel} from "./live-panel.js" */
/** @import {NoticeList} from "./notice-list.js" */

const TOPIC = "assignment";

/**
 * Announces a move to another zone, and the holder's sign-in on a spare. The handheld that they left
 * stops filming, unless it has an open emergency.
 * @param {Pick<Session, "roster" | "device" | "log">} session
 * @param {Pick<NoticeList, "showNotice" | "removeNotice">} notices
 * @param {Pick<LivePanel, "stop">} livePanel
 */
export function announceAssignments({ roster, device, log }, notices, livePanel) {
  const stored = new StoredValue(sessionStorage, `assignment/${device.id}`, findAssignment());
  roster.on("change", compareAssignments);
  compareAssignments();

  function findAssignment() {
    const { name = "", zone = "", staff_id = "" } = roster.findDevice(device.id) ?? {};
    return { id: device.id, name, zone, staff_id };
  }

  function compareAssignments() {
    const previous = stored.value;
    const { zone, staff_id } = (stored.value = findAssignment());
    if (staff_id === previous.staff_id) {
      if (zone !== previous.zone) {
        notices.showNotice(TOPIC, `Your zone is now ${zone}`, `It was ${previous.zone}.`);
      }
      return;
    }
    const spare = previous.staff_id && !staff_id ? roster.findHeldDevice(previous) : undefined;
    if (!spare) return notices.removeNotice(TOPIC);
    const hasEmergency = log.getOpenEmergencies().some(({ sender }) => sender === device.id);
    if (!hasEmergency) livePanel.stop();
    notices.showNotice(
      TOPIC,
      "Signed out here",
      `${previous.name} has signed in on ${spare.device_name}.`,
    );
  }
}
