import { getEmergencyChannel } from "../api/roster.js";
import { fillSlots, getElement, setOptions } from "../ui/dom.js";
import { describeTalkgroup } from "../ui/labels.js";
import {
  bindTalkButton,
  bindTalkCues,
  describeTalkers,
  renderTalkButton,
} from "../ui/talk-button.js";
import { getNearbyEmergencies } from "./proximity.js";
/** @import {PrivateCall} from "../ui/private-call.js" */
/** @import {Session} from "../ui/session.js" */

/** A mix of more open microphones than this is unintelligible on a handheld. */
const MAX_NEARBY_CHANNELS = 3;

/**
 * The talkgroup selector and the talk button. The guard hears the enrolled talkgroups, the selected
 * one, and the channels of their own and the newest nearby emergencies. An own emergency selects
 * its channel until it is closed. A private call takes the button, but in an emergency only if the guard
 * has called or replied.
 * @param {Session} session
 * @param {PrivateCall} call
 * @returns {() => void} the render function
 */
export function createTalkPanel(session, call) {
  const { connection, roster, device, log, sync, transmitter, voicePlayer } = session;
  const select = getElement("talkgroup", HTMLSelectElement);
  const button = getElement("talk");
  let defaultTalkgroup = "";
  bindTalkCues(session);
  bindTalkButton(session, button, createRequest);
  select.onchange = () => {
    const talkgroup = select.value;
    if (talkgroup !== call.talkgroup) call.endCall();
    updateTalkgroups();
    select.value = talkgroup;
    render();
  };
  transmitter.on("change", render);
  voicePlayer.on("change", render);
  return render;

  function createRequest() {
    updateTalkgroups();
    const emergency = select.value === getEmergencyChannel(device.id);
    const findWarning = () => {
      if (!connection.status?.command_reachable) return emergency ? "no_command" : "nearby_only";
      return sync.isOutOfSync ? "out_of_sync" : undefined;
    };
    return (
      (select.value === call.talkgroup && call.createTalkRequest()) || {
        talkgroup: select.value,
        emergency,
        findWarning,
      }
    );
  }

  function updateTalkgroups() {
    const ownEmergencies = log
      .getOpenEmergencies()
      .filter((alert) => roster.findAuthorDeviceId(alert) === device.id);
    const hasEmergency = ownEmergencies.some(({ sender }) => sender === device.id);
    const ownChannels = hasEmergency ? [getEmergencyChannel(device.id)] : [];
    const own = [...ownChannels, ...roster.getTalkgroups(device.id)];
    const names = new Set([...own, ...roster.listAudibleTalkgroups()]);

    const previousDefault = defaultTalkgroup;
    defaultTalkgroup =
      (call.isChosen ? undefined : ownChannels.at(0)) ??
      call.talkgroup ??
      roster.getZone(device.id);
    setOptions(select, [...names.add(defaultTalkgroup)], defaultTalkgroup, describeTalkgroup);
    if (defaultTalkgroup !== previousDefault) select.value = defaultTalkgroup;
    const nearbyEmergencies = getNearbyEmergencies(session).slice(0, MAX_NEARBY_CHANNELS);
    const emergencyChannels = [...ownEmergencies, ...nearbyEmergencies].map(({ sender }) =>
      getEmergencyChannel(sender),
    );
    voicePlayer.setTalkgroups([...own, ...emergencyChannels, select.value]);
  }

  function render() {
    updateTalkgroups();
    const isListenOnly = roster.talkgroups.some(
      ({ name, may_talk }) => name === select.value && !may_talk,
    );
    const talkers = describeTalkers(session);
    renderTalkButton(
      button,
      transmitter,
      isListenOnly ? "Listen only" : "Hold to talk",
      call.describeTalking(),
    );
    fillSlots(button, {
      talkers: talkers
        ? `Speaking: ${talkers}`
        : `on ${describeTalkgroup(transmitter.request?.talkgroup ?? select.value)}`,
    });
  }
}
