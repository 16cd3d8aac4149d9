package org.guardmesh.core.api.session;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.voice.VoiceApi;
import org.guardmesh.core.service.voice.VoiceFrame;

/** The device's talk buttons. One client at a time holds the button of a talkgroup. */
final class TalkButtons {
  private static final class Press {
    final SessionListener client;

    /** The client's own spelling, which its events repeat. */
    final String talkgroup;

    final boolean isEmergency;

    /** False while queued events may still refer to an earlier press on the talkgroup. */
    boolean isReceivingEvents;

    Press(SessionListener client, String talkgroup, boolean isEmergency) {
      this.talkgroup = talkgroup;
      this.client = client;
      this.isEmergency = isEmergency;
    }
  }

  private final VoiceApi voice;
  private final ProtocolEvents events;
  private final Map<String, Press> presses = new HashMap<>();

  TalkButtons(VoiceApi voice, ProtocolEvents events) {
    this.voice = voice;
    this.events = events;
  }

  /** Presses a button. Only an emergency takes it from another client's normal press. */
  void press(SessionListener client, String talkgroup, boolean isEmergency)
      throws RefusedException {
    Press previous = presses.get(Talkgroups.normalizeName(talkgroup));
    if (previous != null) {
      boolean isSameClient = previous.client.equals(client);
      if (!isSameClient && (previous.isEmergency || !isEmergency)) {
        throw new RefusedException("busy", "another client of this device talks on " + talkgroup);
      }
      release(previous.client, talkgroup);
      if (!isSameClient) {
        events.add(sessions -> previous.client.onTalkRefused(previous.talkgroup, "preempted"));
      }
    }
    Press press = new Press(client, talkgroup, isEmergency);
    events.add(sessions -> press.isReceivingEvents = true);
    voice.pressTalk(talkgroup, isEmergency);
    presses.put(Talkgroups.normalizeName(talkgroup), press);
  }

  void sendVoice(SessionListener client, String talkgroup, VoiceFrame frame)
      throws RefusedException {
    if (!isHeldBy(client, talkgroup)) {
      throw new RefusedException(
          "not_talking", "a voice frame needs a talk request on " + talkgroup);
    }
    voice.sendVoice(talkgroup, frame);
  }

  void release(SessionListener client, String talkgroup) {
    if (isHeldBy(client, talkgroup)) {
      presses.remove(Talkgroups.normalizeName(talkgroup));
      voice.releaseTalk(talkgroup);
    }
  }

  void releaseAll(SessionListener client) {
    List.copyOf(presses.keySet()).forEach(talkgroup -> release(client, talkgroup));
  }

  void onGranted(String talkgroup) {
    Press press = presses.get(Talkgroups.normalizeName(talkgroup));
    if (press != null && press.isReceivingEvents) {
      press.client.onTalkGranted(press.talkgroup);
    }
  }

  void onRefused(String talkgroup, String reason) {
    Press press = presses.get(Talkgroups.normalizeName(talkgroup));
    if (press != null && press.isReceivingEvents) {
      press.client.onTalkRefused(press.talkgroup, reason);
    }
  }

  private boolean isHeldBy(SessionListener client, String talkgroup) {
    Press press = presses.get(Talkgroups.normalizeName(talkgroup));
    return press != null && press.client.equals(client);
  }
}
