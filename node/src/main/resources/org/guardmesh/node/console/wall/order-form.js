import { EVERYONE, formatDeviceList, parseDeviceList } from "../api/roster.js";
import { PhotoComposer } from "../photo/photo-composer.js";
import { getElement, setDisabled, setNotice, setOptions, setText } from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { describeAudience, formatCount } from "../ui/labels.js";
/** @import {Device, Entry, ReportedPosition} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {WallState} from "./wall-state.js" */

/** The recipients have no default, so that an evacuation cannot go to the wrong ones unnoticed. */
const NO_SUBJECT = "";

/** Sends an order to a talkgroup, or to the guards that another panel has chosen. */
export class OrderForm {
  #session;
  #state;
  #photo;
  #text = getElement("order-text", HTMLInputElement);
  #subject = getElement("order-target", HTMLSelectElement);
  /** @type {{guards: Device[], subject: string, position?: ReportedPosition, alert?: Entry} | undefined} */
  #deviceChoice;

  /**
   * @param {Session} session
   * @param {WallState} state
   */
  constructor(session, state) {
    this.#state = state;
    this.#text.oninput = () => setNotice("order-notice", "");
    this.#session = session;
    this.#photo = new PhotoComposer(session);
    this.#subject.onchange = () => this.render();
    bindHold(getElement("send-order"), () => this.#sendOrder());
  }

  /**
   * Fills in the recipients, and leaves the sending to the operator.
   * @param {number[]} deviceIds
   * @param {{text: string, position: ReportedPosition, alert: Entry}} [dispatch] the incident to go to
   */
  addressDevices(deviceIds, dispatch) {
    const guards = deviceIds.flatMap((id) => this.#session.roster.findDevice(id) ?? []);
    this.#deviceChoice = {
      guards,
      subject: NO_SUBJECT,
      position: dispatch?.position,
      alert: dispatch?.alert,
    };
    setNotice("order-notice", "");
    this.#updateOptions();
    this.#subject.value = this.#deviceChoice.subject;
    if (dispatch) this.#text.value = dispatch.text.slice(0, this.#text.maxLength).toWellFormed();
    this.#text.focus();
    this.render();
  }

  render() {
    this.#updateOptions();
    const { value } = this.#subject;
    const audience = formatCount(
      this.#session.roster.getRecipients({ subject: value }).length,
      "guard",
    );
    setDisabled(getElement("send-order"), this.#photo.isBusy);
    setText(
      getElement("send-order"),
      value === NO_SUBJECT ? "Hold to send" : `Hold to send to ${audience}`,
    );
  }

  #discardClosedDispatch() {
    const { alert, subject } = this.#deviceChoice ?? {};
    if (!alert || this.#state.isInOpenIncident(alert)) return;
    this.#deviceChoice = undefined;
    if (subject !== this.#subject.value) return;
    this.#text.value = "";
    setNotice("order-notice", `Not sent: the incident of ${alert.sender_name} has closed`);
  }

  #updateOptions() {
    const { roster } = this.#session;
    this.#discardClosedDispatch();
    // The chosen guards can move to other devices, or sign out, before the order is sent.
    const choice = this.#deviceChoice;
    const isChoiceSelected = choice?.subject === this.#subject.value;
    if (choice) {
      const deviceIds = choice.guards.flatMap((guard) => roster.findHeldDevice(guard)?.id ?? []);
      choice.subject = deviceIds.length > 0 ? formatDeviceList(deviceIds) : NO_SUBJECT;
    }
    const subjects = new Set([
      NO_SUBJECT,
      this.#deviceChoice?.subject ?? NO_SUBJECT,
      EVERYONE,
      ...roster.talkgroups.map(({ name }) => name),
    ]);
    setOptions(this.#subject, [...subjects], NO_SUBJECT, (subject) =>
      subject === NO_SUBJECT ? "Send to…" : describeAudience(roster, { subject }),
    );
    if (choice && isChoiceSelected) this.#subject.value = choice.subject;
  }

  #sendOrder() {
    this.#updateOptions();
    const [text, subject] = [this.#text.value.trim(), this.#subject.value];
    if (this.#photo.isBusy) return;
    if (!text) return this.#text.focus();
    if (subject === NO_SUBJECT) return this.#subject.focus();
    const { position, alert } = subject === this.#deviceChoice?.subject ? this.#deviceChoice : {};
    const { roster, outbox } = this.#session;
    // A device can change its holder before the node accepts the order.
    const staff_ids = parseDeviceList(subject)?.map((id) => roster.findDevice(id)?.staff_id ?? "");
    outbox.submit({
      kind: "order",
      emergency: true,
      type: alert?.id,
      subject,
      staff_ids,
      text,
      position,
      photo: this.#photo.photoId,
    });
    this.#photo.removePhoto();
    this.#text.value = "";
    this.#subject.value = NO_SUBJECT;
    this.#deviceChoice = undefined;
  }
}
