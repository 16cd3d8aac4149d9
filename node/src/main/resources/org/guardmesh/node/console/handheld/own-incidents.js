import { isDispatch } from "../alerts/alert-log.js";
import { IncidentRecords, listActiveResponders } from "../alerts/incident-records.js";
import { StoredValue } from "../api/stored-value.js";
import { ANSWER_LABELS, formatNames } from "../ui/labels.js";
import { listOwnResponses } from "./responses.js";
/** @import {Entry, IncidentRecord} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

const MAX_NAME_COUNT = 3;

/** The incidents that the guard goes to, is sent to or has raised, and their responders' talkgroup. */
export class OwnIncidents {
  #session;
  #records;
  /** Whether the guard has chosen the talkgroup or another one, and for which alert. */
  #choice = new StoredValue(sessionStorage, "incident-talkgroup", { alertId: "", isChosen: false });

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    const { connection, log, requestRender } = session;
    this.#records = new IncidentRecords(connection, log, () => this.#listAlertIds().length > 0);
    this.#records.on("change", requestRender);
  }

  /**
   * Returns the talkgroup of the first of these incidents that has a responder. It is selected for a
   * guard who has answered, until they choose another.
   */
  findTalkgroup() {
    const { byAlertId } = this.#records;
    const alertId = this.#listAlertIds().find(
      (id) => listActiveResponders(byAlertId.get(id)).length > 0,
    );
    const record = byAlertId.get(alertId ?? "");
    if (!alertId || !record) return undefined;
    const choice = this.#choice.value;
    return {
      name: record.talkgroup,
      alertId,
      isEmergency: this.#session.log
        .getOpenEmergencies()
        .some(({ id }) => record.alerts.includes(id)),
      isSelected:
        choice.alertId === alertId ? choice.isChosen : this.#listAnsweredIds().includes(alertId),
    };
  }

  /**
   * Records that the guard has chosen to talk on `name`.
   * @param {string} name
   * @returns {boolean} whether it is the result of {@link findTalkgroup}
   */
  selectTalkgroup(name) {
    const talkgroup = this.findTalkgroup();
    const isChosen = name === talkgroup?.name;
    this.#choice.value = { alertId: talkgroup?.alertId ?? "", isChosen };
    return isChosen;
  }

  /**
   * Names the others who are coming to the incidents of `alerts`.
   * @param {Entry[]} alerts
   */
  describeResponders(alerts) {
    const { roster, device } = this.#session;
    /** @type {Set<IncidentRecord | undefined>} */
    const records = new Set(alerts.map(({ id }) => this.#records.byAlertId.get(id)));
    const responders = [...records]
      .flatMap(listActiveResponders)
      .filter((responder) => roster.findHeldDevice(responder)?.id !== device.id);
    return ["on_scene", "on_way", "sent"]
      .flatMap((status) => {
        const names = responders
          .filter((responder) => responder.status === status)
          .map(({ id, name }) => name || roster.getName(id));
        return names.length > 0
          ? [`${formatNames([...new Set(names)], MAX_NAME_COUNT)} ${ANSWER_LABELS[status]}`]
          : [];
      })
      .join(". ");
  }

  /** Returns the IDs of the alerts that the guard has answered, by themselves or by a dispatch. */
  #listAnsweredIds() {
    return listOwnResponses(this.#session)
      .map(({ subject }) => (isDispatch(subject) ? subject.type : subject.id))
      .reverse();
  }

  /** Returns the IDs of the open alerts that the guard has raised, answered or is sent to, by rank. */
  #listAlertIds() {
    const { log, roster, device } = this.#session;
    const dispatches = log.getOpenOrders().filter(isDispatch);
    const hasDeclined = (/** @type {Entry} */ dispatch) =>
      log
        .listAnswers(dispatch)
        .some(
          (answer) =>
            answer.type === "cannot_go" && roster.findAuthorDeviceId(answer) === device.id,
        );
    return [
      ...log
        .getOpenEmergencies()
        .filter(
          (alert) => alert.sender === device.id || roster.findAuthorDeviceId(alert) === device.id,
        )
        .map(({ id }) => id),
      ...this.#listAnsweredIds(),
      ...dispatches
        .filter((dispatch) => roster.isAddressed(dispatch, device.id) && !hasDeclined(dispatch))
        .map(({ type }) => type),
      // The author of a routine report joins once somebody is sent.
      ...dispatches.map(({ type }) => type).filter((id) => id.startsWith(`${device.id}-`)),
    ];
  }
}
