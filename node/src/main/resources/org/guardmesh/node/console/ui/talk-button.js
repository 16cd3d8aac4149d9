import { isIncidentTalkgroup } from "../api/roster.js";
import { fillSlots, setState } from "./dom.js";
import { bindPress } from "./hold-button.js";
import { describeTalkgroup } from "./labels.js";
/** @import {TalkRequest} from "../media/transmitter.js" */
/** @import {Session} from "./session.js" */

/** @type {Record<string, string>} */
export const REFUSAL_LABELS = {
  busy: "Busy: wait",
  preempted: "Preempted by an emergency",
  time_limit: "Time limit: release and hold again",
  forbidden: "Not allowed on this talkgroup",
  unknown_talkgroup: "This talkgroup no longer exists",
  no_microphone: "Microphone unavailable. Retrying",
  no_airtime: "Not heard: the radio is overloaded",
  isolated: "Not heard: nobody is in range",
  node_down: "Node not running",
  no_answer: "No answer: may not be heard",
  no_page: "May not be heard: no page open",
  listener_suspended: "Not heard: the device is suspended",
  other_holder: "The guard has left this device",
  no_guard: "No member is in contact",
  no_command: "Command is not reached",
  command_not_listening: "Command is not listening",
  recording_only: "Command is not listening: recording",
  no_listener: "Not heard: nobody is listening",
  not_reached: "Not heard: nobody is reached",
  nearby_only: "Only nearby guards may hear",
  out_of_sync: "May not be heard: no contact",
  awaiting_assignments: "Not sent: restoring staff data",
  call_ringing: "Not sent: reply or decline",
  call_starting: "Not sent: hold again",
  emergency_ended: "Not sent: the emergency has ended",
  incident_ended: "Not sent: the response has ended",
  talkgroup_lost: "Not sent: choose another talkgroup",
  talkgroup_public: "Not sent: the talkgroup became public",
  call_ended: "Not sent: the call has ended",
};

/** @param {string} reason */
export function describeRefusal(reason) {
  return REFUSAL_LABELS[reason] ?? reason;
}

/**
 * Plays the granted, busy and preempted cues.
 * @param {Session} session
 */
export function bindTalkCues({ transmitter, cues }) {
  let wasTalking = false;
  /** @type {string | undefined} */
  let lastRefusal;
  transmitter.on("change", () => {
    const { isTalking, refusal } = transmitter;
    if (isTalking && !wasTalking) cues.play("granted");
    if (refusal && refusal !== lastRefusal) cues.play(wasTalking ? "preempted" : "busy");
    wasTalking = isTalking;
    lastRefusal = refusal;
  });
}

/**
 * Makes `button` request the floor while it is held.
 * @param {Session} session
 * @param {HTMLElement} button
 * @param {() => TalkRequest} getRequest
 */
export function bindTalkButton({ transmitter }, button, getRequest) {
  /** @type {TalkRequest | undefined} */
  let request;
  bindPress(
    button,
    () => transmitter.press((request = getRequest())),
    () => transmitter.release(request),
  );
}

/**
 * Shows the floor's state on a talk button while it is held.
 * @param {HTMLElement} button has the slot `action`
 * @param {Session["transmitter"]} transmitter
 * @param {string} idleLabel
 * @param {string} [talkingLabel]
 */
export function renderTalkButton(
  button,
  { isTalking, refusal },
  idleLabel,
  talkingLabel = "Speak now",
) {
  let [state, action] = ["waiting", "Wait…"];
  if (!button.matches(".pressed")) {
    [state, action] = ["idle", idleLabel];
  } else if (isTalking) {
    [state, action] = ["talking", talkingLabel];
  } else if (refusal) {
    [state, action] = ["refused", describeRefusal(refusal)];
  }
  setState(button, state);
  fillSlots(button, { action });
}

/**
 * Lists who is speaking.
 * @param {Session} session
 */
export function describeTalkers({ voicePlayer, roster }) {
  const talkers = voicePlayer.getTalkers();
  return talkers
    .map(({ source, talkgroup }) => `${roster.getName(source)} on ${describeTalkgroup(talkgroup)}`)
    .join(", ");
}

/**
 * Returns the incident talkgroups with a talker. A page keeps hearing them, because a merge renames
 * an incident's talkgroup in mid-sentence.
 * @param {Session} session
 */
export function listBusyIncidentTalkgroups({ voicePlayer }) {
  return voicePlayer
    .getTalkers()
    .map(({ talkgroup }) => talkgroup)
    .filter(isIncidentTalkgroup);
}
