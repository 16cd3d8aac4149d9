import { listActiveResponders } from "../alerts/incident-records.js";
import { EVERYONE, getEmergencyChannel } from "../api/roster.js";
import { StoredValue } from "../api/stored-value.js";
import {
  fillSlots,
  getElement,
  getSlot,
  setNotice,
  setOptions,
  setState,
  setText,
  setVisible,
} from "../ui/dom.js";
import { ListView } from "../ui/list-view.js";
import {
  bindTalkButton,
  bindTalkCues,
  describeTalkers,
  listBusyIncidentTalkgroups,
  renderTalkButton,
} from "../ui/talk-button.js";
import { renderTalkgroups, TalkgroupChoice } from "../ui/talkgroup-choice.js";
import { isReachable } from "./guard-health.js";
import { getSenders } from "./tile-selection.js";
/** @import {PrivateCall} from "../ui/private-call.js" */
/** @import {Session} from "../ui/session.js" */
/** @import {TileSelection} from "./tile-selection.js" */
/** @import {WallState} from "./wall-state.js" */

/** A mix of more open microphones than this is noise, and would take the airtime of their video. */
const MAX_EMERGENCY_CHANNELS = 16;
/** Of more talkgroups, only the heard ones have a button, and a menu has the others. */
const MAX_BUTTON_COUNT = 12;
const NO_TALKGROUP = "";

/**
 * Selects the talkgroups to hear and the one to talk to. The channels of the selected emergency and
 * of the tiles, and each incident's responders, are always heard.
 * @param {Session} session
 * @param {WallState} state
 * @param {TileSelection} tiles
 * @param {PrivateCall} call
 * @returns {() => void} the render function
 */
export function createRadioPanel(session, state, tiles, call) {
  const { roster, device, log, contacts, sync, transmitter, voicePlayer } = session;
  const select = getElement("talkgroup", HTMLSelectElement);
  const [talkButton, callButton] = [getElement("talk"), getElement("emergency-call")];
  const menu = getElement("add-talkgroup", HTMLSelectElement);
  const talkChoice = new TalkgroupChoice(session);
  const chosen = new StoredValue(
    localStorage,
    `listening/${device.id}`,
    /** @type {string[]?} */ (null),
  );

  /** @type {ListView<string>} */
  const list = new ListView("talkgroups", {
    getKey: (name) => name,
    updateRow: (row, name) => {
      const isSpeaking = voicePlayer.getTalkers().some(({ talkgroup }) => talkgroup === name);
      fillSlots(row, { name });
      getSlot(row, "name").ariaPressed = String(isHeard(name));
      getSlot(row, "name").title = name === select.value ? "Heard while you talk to it" : "";
      setState(getSlot(row, "name"), isSpeaking ? "speaking" : "idle");
    },
    actions: { toggle: toggleTalkgroup },
  });
  bindTalkCues(session);
  bindTalkButton(
    session,
    talkButton,
    () => call.createTalkRequest() ?? createRequest(select.value, false),
  );
  bindTalkButton(session, callButton, () => createRequest(EVERYONE, true));
  select.onchange = () => {
    if (select.value === call.talkgroup) return;
    talkChoice.selectTalkgroup(select.value);
    call.endCall();
    render();
  };
  menu.onchange = () => toggleTalkgroup(menu.value);
  transmitter.on("change", render);
  voicePlayer.on("change", render);
  // An open microphone starts with its alert, and does not wait for a render.
  log.on("change", updateListening);
  return render;

  /**
   * @param {string} talkgroup
   * @param {boolean} emergency
   */
  function createRequest(talkgroup, emergency) {
    const findWarning = () => {
      if (sync.mayBeCutOff) return "out_of_sync";
      return listMembers(talkgroup).some(
        ({ id }) => !roster.findDevice(id)?.suspended && isReachable(contacts.byId?.get(id)),
      )
        ? undefined
        : "no_guard";
    };
    const findRefusal = () => talkChoice.findRefusal(talkgroup);
    return { talkgroup, emergency, findRefusal, findWarning };
  }

  /**
   * Returns the guards of `talkgroup`, or else its other screens.
   * @param {string} talkgroup
   */
  function listMembers(talkgroup) {
    const guards = roster.guards.filter(({ id }) => roster.isAddressed({ subject: talkgroup }, id));
    if (guards.length > 0) return guards;
    return roster.screens.filter(
      ({ id, talkgroups }) => id !== device.id && talkgroups.includes(talkgroup),
    );
  }

  function getChosen() {
    return chosen.value ?? roster.getTalkgroups(device.id);
  }

  /** @param {string} name */
  function isHeard(name) {
    return name === select.value || getChosen().includes(name);
  }

  function renderListening() {
    const names = getNames();
    const others = names.length > MAX_BUTTON_COUNT ? names.filter((name) => !isHeard(name)) : [];
    list.render(names.filter((name) => !others.includes(name)));
    setOptions(menu, [NO_TALKGROUP, ...others], NO_TALKGROUP, (name) => name || "Also listen to…");
    setVisible(menu, others.length > 0);
  }

  function getNames() {
    return [...new Set([EVERYONE, ...roster.listAudibleTalkgroups()])];
  }

  /** @param {string} name */
  function toggleTalkgroup(name) {
    // The talkgroup in "Talk to" is always heard, so a change would show only much later.
    if (name === select.value) return;
    const others = getChosen().filter((other) => other !== name);
    chosen.value = getChosen().includes(name) ? others : [...others, name];
    render();
  }

  function updateListening() {
    const alerts = log.getOpenEmergencies().reverse();
    const selection = alerts.filter((alert) => alert === state.selectedAlert);
    const rendered = new Set(state.emergencies);
    const arrivals = alerts.filter((alert) => !rendered.has(alert));
    const senders = new Set(getSenders(alerts));
    const heard = [
      ...new Set([...getSenders(selection), ...tiles.selectMicrophones(), ...getSenders(arrivals)]),
    ].slice(0, MAX_EMERGENCY_CHANNELS);
    voicePlayer.setTalkgroups([
      ...getNames().filter(isHeard),
      ...heard.map(getEmergencyChannel),
      ...state.incidents.flatMap(({ record }) =>
        record && listActiveResponders(record).length > 0 ? record.talkgroup : [],
      ),
      ...listBusyIncidentTalkgroups(session),
    ]);
    setNotice(
      "unheard-emergencies",
      senders.size > heard.length
        ? `Hearing ${heard.length} of ${senders.size} emergencies: select one to hear it`
        : "",
    );
  }

  function render() {
    const names = call.talkgroup ? [call.talkgroup, ...getNames()] : getNames();
    renderTalkgroups(select, names, call.talkgroup ?? talkChoice.talkgroup);
    updateListening();
    renderListening();
    const talkers = describeTalkers(session);
    setText(getElement("talkers"), talkers && `Speaking: ${talkers}`);
    renderTalkButton(talkButton, transmitter, "Hold to talk", call.describeTalking());
    renderTalkButton(callButton, transmitter, "Emergency call to all", call.describeTalking());
  }
}
