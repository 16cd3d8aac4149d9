import { listActiveResponders } from "../alerts/incident-records.js";
import {
  formatTitle,
  ANSWER_LABELS,
  describeHeardBy,
  describePosition,
  formatCount,
  formatDuration,
  formatTime,
} from "../ui/labels.js";
import {
  fillSlots,
  getElement,
  getSlot,
  setDisabled,
  setNotice,
  setOptions,
  setState,
  setText,
  setVisible,
} from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { ListView } from "../ui/list-view.js";
import { describeProgress } from "../ui/progress.js";
import { bindTalkButton, renderTalkButton } from "../ui/talk-button.js";
import { bindEnlargement } from "./enlargement.js";
import { isReachable } from "./guard-health.js";
import { describeOwner, findSilentContact } from "./incident-row.js";
import { getOperatorName, submitResponses } from "./operator.js";
import { getRepeatKey } from "./wall-state.js";
/** @import {Entry, IncidentChange, Responder} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {WallState} from "./wall-state.js" */

const NO_TARGET = "";

/**
 * The incident of the selected alert: its owner, responders, alerts, notes and outcome.
 * @param {Session} session
 * @param {WallState} state
 * @returns {() => void} the render function
 */
export function createIncidentDetail(session, state) {
  const { log, outbox, roster, contacts, device, transmitter, voicePlayer } = session;
  const talkButton = getElement("talk-responders");
  const input = getElement("incident-text", HTMLInputElement);
  const mergeTarget = getElement("merge-target", HTMLSelectElement);
  /** As last rendered: an action covers nothing that the operator has not been shown. */
  let shown = findTargets();

  /** @type {ListView<Entry[]>} Each item is one guard's repeated holds. */
  const memberList = new ListView("members", {
    getKey: ([first]) => first.id,
    updateRow: updateMemberRow,
    actions: {
      select: ([first]) => state.selectAlert(first),
      split: ([first]) => submitChange("split", first),
    },
  });
  /** @type {ListView<Responder>} */
  const responderList = new ListView("responders", {
    getKey: ({ id, staff_id }) => `${id}/${staff_id}`,
    updateRow: updateResponderRow,
  });
  /** @type {ListView<IncidentChange>} */
  const noteList = new ListView("notes", {
    getKey: ({ id }) => id,
    updateRow: (row, { text, sender_name, created_at_ms }) =>
      fillSlots(row, { text, origin: `${sender_name} · ${formatTime(created_at_ms)}` }),
  });
  bindEnlargement(getElement("detail"), getElement("enlarge-detail"));
  getElement("own-incident").onclick = () =>
    submitChange(shown.isOwner ? "release" : "own", shown.alert, getOperatorName());
  getElement("note-form").onsubmit = (event) => {
    event.preventDefault();
    submitText("note", shown.alert);
  };
  bindHold(
    getElement("close-incident"),
    ({ alert, alerts, closable }) => {
      submitText(closable.length < alerts.length ? "note" : "outcome", alert);
      submitResponses(session, "resolve", closable);
    },
    () => shown,
  );
  bindHold(
    getElement("merge-incident"),
    ({ alert, targetId }) => targetId !== NO_TARGET && submitChange("merge", alert, targetId),
    () => ({ alert: shown.alert, targetId: mergeTarget.value }),
  );
  bindHold(
    getElement("share-incident"),
    ({ alert, record }) =>
      submitChange(record?.share ? "unshare" : "share", alert, getOperatorName()),
    () => shown,
  );
  bindTalkButton(session, talkButton, createTalkRequest);
  transmitter.on("change", render);
  voicePlayer.on("change", session.requestRender);
  mergeTarget.onchange = input.oninput = render;
  return render;

  function createTalkRequest() {
    const { record, alerts } = shown;
    const hasListener = () =>
      listActiveResponders(record).some((responder) =>
        isReachable(contacts.byId?.get(roster.findHeldDevice(responder)?.id ?? 0)),
      );
    return {
      talkgroup: record?.talkgroup ?? "",
      emergency: alerts.some(({ emergency }) => emergency),
      findRefusal: () => (state.isInOpenIncident(alerts[0]) ? undefined : "incident_ended"),
      findWarning: () => (hasListener() ? undefined : "no_guard"),
    };
  }

  function findTargets() {
    const alert = state.selectedAlert;
    const incident = alert && state.findIncident(alert);
    const record = alert && state.findRecord(alert);
    const alerts = incident?.alerts ?? (alert && !log.findResolution(alert) ? [alert] : []);
    return {
      alert,
      incident,
      record,
      alerts,
      closable: alerts.filter((member) => !incident?.unacknowledged.includes(member)),
      isOwner: record?.owner?.sender === device.id && record.owner.text === getOperatorName(),
    };
  }

  /**
   * @param {string} type
   * @param {Entry | undefined} alert
   * @param {string} [text]
   */
  function submitChange(type, alert, text = "") {
    if (alert) outbox.submit({ kind: "incident", type, subject: alert.id, text });
  }

  /**
   * @param {"note" | "outcome"} type
   * @param {Entry | undefined} alert
   */
  function submitText(type, alert) {
    const [text, name] = [input.value.trim(), getOperatorName()];
    if (text) submitChange(type, alert, name ? `${text} (${name})` : text);
    input.value = "";
  }

  function render() {
    const previous = shown;
    shown = findTargets();
    const { alert, incident, record, alerts, closable, isOwner } = shown;
    // A draft and a merge target are meant for one incident.
    if (alert !== previous.alert && (!record || record.id !== previous.record?.id)) {
      input.value = mergeTarget.value = "";
    }
    if (!alert) return;
    setText(
      getElement("owner"),
      record?.owner ? `Owner: ${describeOwner(record.owner)}` : "No owner",
    );
    setText(getElement("own-incident"), isOwner ? "Release" : record?.owner ? "Take over" : "Take");
    setNotice("outcome", record?.outcome && !incident ? `Outcome: ${record.outcome.text}` : "");
    const share = record?.share;
    setNotice(
      "share-status",
      share ? `${describeOwner(share)} released this incident to the police gateway` : "",
    );
    setText(getElement("share-incident"), share ? "Hold: stop sharing" : "Hold: share with police");
    setVisible(getElement("share-incident"), alerts.length > 0);
    responderList.render(record?.responders.filter(({ active }) => active || !incident) ?? []);
    setVisible(talkButton, alerts.length > 0 && listActiveResponders(record).length > 0);
    renderTalkButton(talkButton, transmitter, "Hold: talk to responders");
    const members = [...Map.groupBy(alerts, getRepeatKey).values()];
    const isListed =
      members.length > 1 ||
      !alerts.includes(alert) ||
      describeSilence(roster.findAuthorDeviceId(alert));
    memberList.render(isListed ? members : []);
    noteList.render(record?.notes.toReversed() ?? []);
    setText(getElement("close-incident"), describeClosing(alerts.length, closable.length));
    setDisabled(
      getElement("close-incident"),
      alerts.length > 0 ? closable.length === 0 : input.value.trim() === "",
    );
    const others = new Map(
      state.incidents
        .filter((other) => other !== incident)
        .map(({ alerts: [first] }) => [first.id, `${first.sender_name} · ${first.sender_zone}`]),
    );
    setOptions(
      mergeTarget,
      [NO_TARGET, ...others.keys()],
      NO_TARGET,
      (id) => others.get(id) ?? "Merge with…",
    );
    setVisible(getElement("merge"), others.size > 0 && alerts.length > 0);
    setDisabled(getElement("merge-incident"), mergeTarget.value === NO_TARGET);
  }

  /**
   * @param {HTMLElement} row
   * @param {Entry[]} holds
   */
  function updateMemberRow(row, holds) {
    const alert = holds.find((hold) => !log.findAcknowledgement(hold)) ?? holds[0];
    const { state: progress, label } = describeProgress(session, alert);
    row.dataset.sender = String(alert.sender);
    row.ariaCurrent = String(holds.some((hold) => hold === shown.alert));
    setState(getSlot(row, "progress"), progress === "open" ? "escalated" : progress);
    fillSlots(row, {
      title: `${alert.sender_name} · ${formatTitle(alert)}${alert.text && `: ${alert.text}`}`,
      progress: label || "Not acknowledged",
      silence: describeSilence(roster.findAuthorDeviceId(alert)),
      split: shown.alerts.some(({ sender }) => sender !== alert.sender),
    });
  }

  /**
   * @param {HTMLElement} row
   * @param {Responder} responder
   */
  function updateResponderRow(row, responder) {
    const { id, name, status, active } = responder;
    const deviceId = roster.findHeldDevice(responder)?.id;
    setState(row, status);
    fillSlots(row, {
      name: name || roster.getName(deviceId ?? id),
      status: ANSWER_LABELS[status] + (status === "sent" ? ", no answer" : ""),
      silence: active && status !== "cannot_go" ? describeSilence(deviceId) : "",
    });
  }

  /**
   * Says when and where a device that has stopped reporting was last heard, and by whom.
   * @param {number | undefined} deviceId
   */
  function describeSilence(deviceId) {
    const contact = findSilentContact(session, deviceId);
    if (!contact) return "";
    const { position, silence_ms } = contact;
    const parts = position ? [describePosition(position), describeHeardBy(roster, position)] : [];
    const location = position ? `. Last: ${parts.filter(Boolean).join(", ")}` : "";
    return `Not heard for ${formatDuration(silence_ms)}${location}`;
  }
}

/**
 * An emergency that nobody has acknowledged stays open, and so does its incident.
 * @param {number} openCount
 * @param {number} closableCount
 */
function describeClosing(openCount, closableCount) {
  if (openCount === 0) return "Hold: record as outcome";
  if (closableCount === 0) return "Acknowledge before closing";
  return closableCount < openCount
    ? `Hold: resolve ${closableCount} acknowledged of ${openCount}`
    : `Hold: close ${formatCount(openCount, "alert")}, with this outcome`;
}
