import { getEmergencyChannel } from "../api/roster.js";
import { fillSlots, getElement, setDisabled, setNotice, setText, setVisible } from "../ui/dom.js";
import { bindHold } from "../ui/hold-button.js";
import { describePosition } from "../ui/labels.js";
import { bindTalkButton, renderTalkButton } from "../ui/talk-button.js";
import { renderAlert } from "./alert-row.js";
import { shrinkEnlarged } from "./enlargement.js";
import { submitResponses } from "./operator.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {PrivateCall} from "../ui/private-call.js" */
/** @import {Session} from "../ui/session.js" */
/** @import {TileSelection} from "./tile-selection.js" */
/** @import {WallState} from "./wall-state.js" */

/**
 * The selected alert and what an operator can do about it. Resolving an unacknowledged emergency
 * takes a hold, and so does an action on a whole zone, which names the number of alerts that it covers.
 * @param {Session} session
 * @param {WallState} state
 * @param {TileSelection} tiles
 * @param {PrivateCall} call
 * @returns {() => void} the render function
 */
export function createAlertDetail(session, state, tiles, call) {
  const { log, roster, contacts, transmitter } = session;
  const detail = getElement("detail");
  const [resolveButton, talkButton] = [getElement("resolve"), getElement("talk-back")];
  /** The alerts as last rendered: an action covers nothing that the operator has not been shown. */
  let shown = findTargets();

  getElement("deselect").onclick = () => {
    if (detail.matches(".enlarged")) shrinkEnlarged();
    state.selectAlert(undefined);
  };
  getElement("watch").onclick = () => shown.selection.forEach(({ sender }) => tiles.open(sender));
  getElement("acknowledge").onclick = () =>
    submitResponses(session, "acknowledge", shown.selection);
  resolveButton.onclick = () => {
    if (!resolveButton.matches(".hold")) submitResponses(session, "resolve", shown.selection);
  };
  bindResponse("resolve", "resolve", () => shown.selection);
  bindResponse("acknowledge-zone", "acknowledge", () => shown.unacknowledged);
  bindResponse("resolve-zone", "resolve", () => shown.acknowledged);
  bindTalkButton(session, talkButton, () => {
    const [alert] = shown.selection;
    // A spare plays the channel of its holder's emergency.
    const listener = roster.findAuthorDeviceId(alert) ?? alert.sender;
    const findWarning = () => {
      if (roster.findAuthorDeviceId(alert) !== listener) return "other_holder";
      if (roster.findDevice(listener)?.suspended) return "listener_suspended";
      return contacts.byId?.get(listener)?.page_open === false ? "no_page" : undefined;
    };
    return {
      talkgroup: getEmergencyChannel(alert.sender),
      emergency: true,
      listener,
      findWarning,
    };
  });
  transmitter.on("change", render);
  return render;

  /**
   * @param {string} buttonId
   * @param {"acknowledge" | "resolve"} kind
   * @param {() => Entry[]} getAlerts
   */
  function bindResponse(buttonId, kind, getAlerts) {
    bindHold(getElement(buttonId), (alerts) => submitResponses(session, kind, alerts), getAlerts);
  }

  /** Returns the selection, and the open alerts of its zone and kind unless a search may hide some. */
  function findTargets() {
    const alert = state.selectedAlert;
    const isSearching = getElement("search", HTMLInputElement).value !== "";
    const peers = (alert?.emergency ? state.emergencies : state.openReports).filter(
      ({ sender_zone, emergency }) =>
        !isSearching && sender_zone === alert?.sender_zone && emergency === alert.emergency,
    );
    return {
      selection: alert ? state.listRepeats(alert) : [],
      unacknowledged: peers.filter((peer) => !log.findAcknowledgement(peer)),
      acknowledged: peers.filter((peer) => log.findAcknowledgement(peer)),
    };
  }

  function render() {
    shown = findTargets();
    const alert = state.selectedAlert;
    setVisible(detail, alert !== undefined);
    if (!alert) return;
    const position = state.findPosition(alert);
    const progress = renderAlert(session, state, detail, alert);
    fillSlots(detail, {
      position: position ? describePosition(position) : "no position: assigned post",
    });
    const isUnanswered =
      progress !== "resolved" && shown.selection.some((hold) => !log.findAcknowledgement(hold));
    const needsHold = alert.emergency && isUnanswered;
    resolveButton.classList.toggle("hold", needsHold);
    setText(resolveButton, needsHold ? "Hold: resolve" : "Resolve");
    setDisabled(resolveButton, progress === "resolved");
    setDisabled(getElement("acknowledge"), !isUnanswered);
    setVisible(talkButton, alert.emergency && progress !== "resolved");
    renderTalkButton(talkButton, transmitter, "Hold to talk", call.describeTalking());

    const scope = `${alert.emergency ? "emergencies" : "reports"} in ${alert.sender_zone}`;
    const [waitingCount, acknowledgedCount] = [
      shown.unacknowledged.length,
      shown.acknowledged.length,
    ];
    setNotice(
      "acknowledge-zone",
      waitingCount > 1 ? `Hold: acknowledge ${waitingCount} ${scope}` : "",
    );
    setNotice(
      "resolve-zone",
      acknowledgedCount > 1 ? `Hold: resolve ${acknowledgedCount} acknowledged ${scope}` : "",
    );
  }
}
