import { isHeard } from "../api/contacts.js";
import { getElement, setDisabled, setNotice, setOptions, setText } from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { NOT_DURABLE_NOTICE } from "../ui/labels.js";

/** @import {PrivateCall} from "../ui/private-call.js" */
/** @import {Session} from "../ui/session.js" */

const NO_ZONE = "Move to…";

/**
 * Calls or moves one guard, or suspends their device. It is not modal: the wall stays usable. A call
 * or move follows the person to a spare. A suspension stays with the device, which may be lost.
 */
export class GuardDialog {
  #dialog = getElement("guard-dialog", HTMLDialogElement);
  #zone = getElement("guard-zone", HTMLSelectElement);
  #deviceId = 0;
  /** Who held the device when the dialog opened. */
  #holder = { staff_id: "", name: "" };
  #session;

  /**
   * @param {Session} session
   * @param {PrivateCall} call
   */
  constructor(session, call) {
    this.#session = session;
    this.#zone.onchange = () => this.render();
    getElement("close-guard").onclick = () => this.#dialog.close();
    getElement("call-guard").onclick = () => {
      const guard = this.#findGuard();
      if (guard) call.startCall(guard);
      this.#dialog.close();
    };
    bindHold(getElement("move-guard"), () => {
      const id = this.#findGuard()?.id;
      if (id) this.#sendRequest(id, "move_guards", { devices: [id], zone: this.#zone.value });
    });
    for (const [id, suspended] of Object.entries({
      "suspend-guard": true,
      "reinstate-guard": false,
    })) {
      bindHold(getElement(id), () =>
        this.#sendRequest(this.#deviceId, "set_suspended", { device: this.#deviceId, suspended }),
      );
    }
  }

  /** @param {number} deviceId */
  showGuard(deviceId) {
    this.#deviceId = deviceId;
    this.#holder = this.#session.roster.findDevice(deviceId) ?? { staff_id: "", name: "" };
    this.#zone.value = NO_ZONE;
    setNotice("guard-error", "");
    this.#dialog.show();
    this.render();
  }

  render() {
    const { roster, contacts, sync } = this.#session;
    const device = roster.findDevice(this.#deviceId);
    if (!device) this.#dialog.close();
    if (!device || !this.#dialog.open) return;
    const guard = this.#findGuard();
    const holder = device.staff_id ? `staff ID ${device.staff_id}` : "nobody signed in";
    setText(
      getElement("guard-title"),
      guard ? `${guard.name} · ${guard.zone}` : `${this.#holder.name} · signed out`,
    );
    setText(
      getElement("guard-device"),
      `${device.device_name} · ${holder}${device.suspended ? " · suspended" : ""}`,
    );
    setNotice(
      "guard-spare",
      guard && guard.id !== device.id
        ? `${guard.name} has signed in on ${guard.device_name}. Suspend and reinstate act on ${device.device_name}.`
        : "",
    );
    setNotice(
      "guard-absent",
      [device, guard ?? device].every(({ id }) => isHeard(contacts.byId?.get(id))) &&
        !sync.staleReason
        ? ""
        : "Out of contact: the device learns of a change only when it returns.",
    );
    setOptions(
      this.#zone,
      [NO_ZONE, ...roster.listZones().filter((zone) => zone !== guard?.zone)],
      NO_ZONE,
    );
    setDisabled(getElement("move-guard"), !guard || this.#zone.value === NO_ZONE);
    setDisabled(getElement("call-guard"), !guard || guard.suspended);
    setDisabled(getElement("suspend-guard"), device.suspended);
    setDisabled(getElement("reinstate-guard"), !device.suspended);
  }

  #findGuard() {
    return this.#session.roster.findHeldDevice({
      id: this.#deviceId,
      staff_id: this.#holder.staff_id,
    });
  }

  /**
   * @param {number} deviceId the device that the request changes
   * @param {string} op
   * @param {object} fields
   */
  #sendRequest(deviceId, op, fields) {
    setNotice("guard-error", "");
    const { connection, contacts } = this.#session;
    connection.call(op, fields).then(
      ({ durable }) => {
        contacts.markChanged(deviceId);
        setNotice("guard-error", durable === false ? NOT_DURABLE_NOTICE : "");
      },
      ({ message }) => setNotice("guard-error", `Not done: ${message}`),
    );
  }
}
