import { PhotoInput } from "../evidence/photo-input.js";
import { getElement, setText } from "../ui/dom.js";
import { findOwnPosition } from "./proximity.js";
/** @import {Session} from "../ui/session.js" */

/**
 * The form for routine alerts: a quick type and optional text. Closing it empties it, and so does its
 * author's sign-out.
 * @param {Session} session
 */
export function bindReportForm(session) {
  const { outbox, cues, roster, device } = session;
  const form = getElement("report", HTMLFormElement);
  const toggle = getElement("toggle-report");
  const photo = new PhotoInput(session.connection, form);
  toggle.onclick = () => setExpanded(form.hidden !== false);
  let holderId = roster.findDevice(device.id)?.staff_id;
  roster.on("change", () => {
    const previousId = holderId;
    holderId = roster.findDevice(device.id)?.staff_id;
    if (previousId && previousId !== holderId) setExpanded(false);
  });
  form.onsubmit = (event) => {
    event.preventDefault();
    const type = /** @type {HTMLButtonElement} */ (event.submitter).value;
    const text = getElement("report-text", HTMLInputElement).value.trim();
    outbox.submit({
      kind: "alert",
      type,
      text,
      subject: photo.subject,
      position: findOwnPosition(session),
    });
    cues.play("sent");
    setExpanded(false);
    getElement("content").scrollTo(0, 0);
  };

  /** @param {boolean} isExpanded */
  function setExpanded(isExpanded) {
    form.hidden = !isExpanded;
    toggle.ariaExpanded = String(isExpanded);
    setText(toggle, isExpanded ? "Cancel" : "Report");
    if (isExpanded) form.scrollIntoView({ block: "nearest" });
    else form.reset();
  }
}
