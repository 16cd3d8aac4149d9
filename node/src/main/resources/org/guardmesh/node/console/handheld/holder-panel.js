import { getElement, setNotice, setText, setVisible } from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { NOT_DURABLE_NOTICE } from "../ui/labels.js";

/** @import {Session} from "../ui/session.js" */

/** @type {Record<string, string>} */
const REFUSAL_LABELS = {
  unknown_code: "Code not recognized. Check it, or ask for today's staff list to be published.",
  rate_limit: "Too many attempts. Wait 10 seconds.",
  disconnected: "Node not running.",
};

/**
 * Signs a guard in and out, and locks and mutes the page of a suspended device. Everything else works without
 * a sign-in, so an emergency never waits for one.
 * @param {Session} session
 * @returns {() => void} the render function
 */
export function createHolderPanel({ connection, roster, device, alarms }) {
  const form = getElement("sign-in");
  const code = getElement("sign-in-code", HTMLInputElement);

  form.onsubmit = (event) => {
    event.preventDefault();
    changeHolder("sign_in", { code: code.value });
    code.value = "";
  };
  bindHold(getElement("sign-out"), () => changeHolder("sign_out"));
  const muteAlarms = () => (alarms.isMuted = roster.findDevice(device.id)?.suspended === true);
  roster.on("change", muteAlarms);
  muteAlarms();

  return () => {
    const own = roster.findDevice(device.id);
    setVisible(form, roster.hasStaff && !own?.staff_id);
    setVisible(getElement("holder"), Boolean(own?.staff_id));
    setText(getElement("holder-name"), `${own?.name} · ${own?.zone} · ${own?.device_name}`);
    setVisible(getElement("suspended"), Boolean(own?.suspended));
  };

  /**
   * @param {string} op
   * @param {object} [fields]
   */
  function changeHolder(op, fields) {
    setNotice("sign-in-error", "");
    connection
      .call(op, fields)
      .then(
        ({ durable }) => setNotice("sign-in-error", durable === false ? NOT_DURABLE_NOTICE : ""),
        ({ reason, message }) => setNotice("sign-in-error", REFUSAL_LABELS[reason] ?? message),
      )
      // The outbox takes an alert's author from the status.
      .then(() => connection.refreshStatus());
  }
}
