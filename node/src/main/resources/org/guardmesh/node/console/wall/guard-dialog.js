import { isHeard } from "../api/contacts.js";
import { getElement, setDisabled, setNotice, setOptions, setText } from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { NOT_DURABLE_NOTICE } from "../ui/labels.js";

/** @import {PrivateCall} from "../ui/private-call.js" */
/** @import {Session} from "../ui/session.js" */

const NO_ZONE = "Move to…";

/** Calls or moves one guard, or suspends their device. It is not modal: the wall stays usable. */
export class GuardDialog {
  #dialog = getElement("guard-dialog", HTMLDialogElement);
  #zone = getElement("guard-zone", HTMLSelectElement);
  #deviceId = 0;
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
    bindHold(getElement("move-guard"), () =>
      this.#sendRequest("move_guards", { devices: [this.#deviceId], zone: this.#zone.value }),
    );
    for (const [id, suspended] of Object.entries({
      "suspend-guard": true,
      "reinstate-guard": false,
    })) {
      bindHold(getElement(id), () =>
        this.#sendRequest("set_suspended", { device: this.#deviceId, suspended }),
      );
    }
  }

  /** @param {number} deviceId */
  showGuard(deviceId) {
    this.#deviceId = deviceId;
    this.#zone.value = NO_ZONE;
    setNotice("guard-error", "");
    this.#dialog.show();
    this.render();
  }

  render() {
    const guard = this.#findGuard();
    if (!guard) this.#dialog.close();
    if (!guard || !this.#dialog.open) return;
    const { roster, contacts, sync } = this.#session;
    const holder = guard.staff_id ? `staff ID ${guard.staff_id}` : "nobody signed in";
    setText(getElement("guard-title"), `${guard.name} · ${guard.zone}`);
    setText(
      getElement("guard-device"),
      `${guard.device_name} · ${holder}${guard.suspended ? " · suspended" : ""}`,
    );
    setNotice(
      "guard-absent",
      isHeard(contacts.byId?.get(guard.id)) && !sync.staleReason
        ? ""
        : "Out of contact: the device learns of a change only when it returns.",
    );
    setOptions(
      this.#zone,
      [NO_ZONE, ...roster.listZones().filter((zone) => zone !== guard.zone)],
      NO_ZONE,
    );
    setDisabled(getElement("move-guard"), this.#zone.value === NO_ZONE);
    setDisabled(getElement("call-guard"), guard.suspended);
    setDisabled(getElement("suspend-guard"), guard.suspended);
    setDisabled(getElement("reinstate-guard"), !guard.suspended);
  }

  #findGuard() {
    return this.#session.roster.findDevice(this.#deviceId);
  }

  /**
   * @param {string} op
   * @param {object} fields
   */
  #sendRequest(op, fields) {
    setNotice("guard-error", "");
    const { connection, contacts } = this.#session;
    const deviceId = this.#deviceId;
    connection.call(op, fields).then(
      ({ durable }) => {
        contacts.markChanged(deviceId);
        setNotice("guard-error", durable === false ? NOT_DURABLE_NOTICE : "");
      },
      ({ message }) => setNotice("guard-error", `Not done: ${message}`),
    );
  }
}
