import { getEmergencyChannel } from "../api/roster.js";
import { StoredValue } from "../api/stored-value.js";
import { fillSlots, getElement } from "../ui/dom.js";
import { describeTalkgroup } from "../ui/labels.js";
import {
  bindTalkButton,
  bindTalkCues,
  describeTalkers,
  listBusyIncidentTalkgroups,
  renderTalkButton,
} from "../ui/talk-button.js";
import { renderTalkgroups, TalkgroupChoice } from "../ui/talkgroup-choice.js";
import { selectAudibleEmergencies } from "./audible-emergencies.js";
import { getNearbyEmergencies } from "./proximity.js";
import { listFollowedEmergencies } from "./responses.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {PrivateCall} from "../ui/private-call.js" */
/** @import {Session} from "../ui/session.js" */
/** @import {EmergencyCache} from "./emergency-cache.js" */
/** @import {HeadsetLink} from "./headset-link.js" */
/** @import {OwnIncidents} from "./own-incidents.js" */

/**
 * The talkgroup selector and the talk button. The guard hears the enrolled talkgroups, the selected
 * one, and the channels of their own and up to three nearby emergencies. An own emergency selects
 * its channel until it is closed. A private call takes the button, but in an emergency only if the guard
 * has called or replied. Below both comes the responders' talkgroup of the guard's incident.
 * @param {Session} session
 * @param {PrivateCall} call
 * @param {EmergencyCache} cache
 * @param {OwnIncidents} incidents
 * @param {HeadsetLink} headset
 * @returns {() => void} the render function
 */
export function createTalkPanel(session, call, cache, incidents, headset) {
  const { connection, roster, device, log, outbox, sync, transmitter, voicePlayer } = session;
  const select = getElement("talkgroup", HTMLSelectElement);
  const button = getElement("talk");
  const choice = new TalkgroupChoice(session);
  const ownChannel = getEmergencyChannel(device.id);
  /** The emergencies that were open or unsent when the guard chose another talkgroup than their channel. */
  const deselectedIds = new StoredValue(
    sessionStorage,
    "deselected-emergencies",
    /** @type {string[]} */ ([]),
  );
  bindTalkCues(session);
  bindTalkButton(session, button, createRequest);
  select.onchange = () => {
    const talkgroup = select.value;
    if (talkgroup === call.talkgroup) return;
    call.endCall();
    deselectedIds.value =
      talkgroup === ownChannel
        ? []
        : [
            ...listChannelEmergencyIds([...listOwnEmergencies(), ...cache.listUnreportedEntries()]),
            ...outbox.getSubmissions().map(({ requestId }) => String(requestId)),
          ];
    const isIncident = incidents.selectTalkgroup(talkgroup);
    if (talkgroup !== ownChannel && !isIncident) choice.selectTalkgroup(talkgroup);
    render();
  };
  transmitter.on("change", render);
  voicePlayer.on("change", render);
  return render;

  function createRequest() {
    updateTalkgroups();
    const talkgroup = select.value;
    const emergency = talkgroup === ownChannel;
    const incident = incidents.findTalkgroup();
    const isIncident = talkgroup === incident?.name;
    const findRefusal = () => {
      if (isIncident) return incidents.findTalkgroup() ? undefined : "incident_ended";
      if (!emergency) return choice.findRefusal(talkgroup);
      const isOpen = log.getOpenEmergencies().some(({ sender }) => sender === device.id);
      return isOpen ? undefined : "emergency_ended";
    };
    const findWarning = () => {
      if (!connection.status?.command_reachable) return emergency ? "no_command" : "nearby_only";
      return sync.isOutOfSync ? "out_of_sync" : undefined;
    };
    return (
      (talkgroup === call.talkgroup && call.createTalkRequest()) || {
        talkgroup,
        emergency: emergency || (isIncident && incident.isEmergency),
        needsCommand: emergency,
        findRefusal,
        findWarning,
      }
    );
  }

  function listOwnEmergencies() {
    return log
      .getOpenEmergencies()
      .filter((alert) => roster.findAuthorDeviceId(alert) === device.id);
  }

  /**
   * Identifies those of `emergencies` that were raised on this device, by request ID if they have
   * one, because an unsent emergency has no other.
   * @param {Entry[]} emergencies
   */
  function listChannelEmergencyIds(emergencies) {
    return emergencies
      .filter(({ sender }) => sender === device.id)
      .map(({ id, request_id }) => String(request_id || id));
  }

  function updateTalkgroups() {
    const emergencyIds = listChannelEmergencyIds(listOwnEmergencies());
    const incident = incidents.findTalkgroup();
    const own = [
      ...(emergencyIds.length > 0 ? [ownChannel] : []),
      ...(incident ? [incident.name] : []),
      ...roster.getTalkgroups(device.id),
    ];
    const names = [...own, ...roster.listAudibleTalkgroups()];
    const isOnChannel =
      emergencyIds.some((id) => !deselectedIds.value.includes(id)) && !call.isChosen;
    const chosenName = incident?.isSelected ? incident.name : choice.talkgroup;
    renderTalkgroups(select, names, isOnChannel ? ownChannel : (call.talkgroup ?? chosenName));
    headset.updateHeadset(isOnChannel ? ownChannel : chosenName, choice.isPrivate);
    const nearbyEmergencies = selectAudibleEmergencies(getNearbyEmergencies(session).reverse());
    const emergencyChannels = [
      ...listOwnEmergencies(),
      ...nearbyEmergencies,
      ...listFollowedEmergencies(session),
    ].map(({ sender }) => getEmergencyChannel(sender));
    voicePlayer.setTalkgroups([
      ...own,
      ...emergencyChannels,
      ...listBusyIncidentTalkgroups(session),
      ...names.filter((name) => name === select.value),
    ]);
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
