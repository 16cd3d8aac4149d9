package org.guardmesh.core.api.session;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.voice.Audience;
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

    boolean isGranted;

    /** Whether the talkgroup was private at the press, a grant or a preemption. */
    boolean wasPrivate;

    Press(SessionListener client, String talkgroup, boolean isEmergency) {
      this.talkgroup = talkgroup;
      this.client = client;
      this.isEmergency = isEmergency;
    }
  }

  private final VoiceApi voice;
  private final ProtocolEvents events;
  private final NodeConfig config;
  private final Map<String, Press> presses = new HashMap<>();

  /** Held buttons that wait for the end of another client's emergency press. */
  private final Map<String, Press> preemptedPresses = new HashMap<>();

  TalkButtons(VoiceApi voice, ProtocolEvents events, NodeConfig config) {
    this.config = config;
    this.voice = voice;
    this.events = events;
  }

  /** Presses a button. Only an emergency takes it from another client's normal press. */
  void press(SessionListener client, String talkgroup, boolean isEmergency)
      throws RefusedException {
    String key = Talkgroups.normalizeName(talkgroup);
    Press previous = presses.get(key);
    if (previous != null) {
      boolean isSameClient = previous.client.equals(client);
      if (!isSameClient && (previous.isEmergency || !isEmergency)) {
        throw new RefusedException("busy", "another client of this device talks on " + talkgroup);
      }
      previous.wasPrivate |= voice.isPrivate(talkgroup) || voice.hasBecomePublic(talkgroup);
      presses.remove(key);
      voice.releaseTalk(talkgroup);
      if (!isSameClient) {
        preemptedPresses.putIfAbsent(key, previous);
        events.add(sessions -> previous.client.onTalkRefused(previous.talkgroup, "preempted"));
      }
    }
    Press press = new Press(client, talkgroup, isEmergency);
    events.add(sessions -> press.isReceivingEvents = true);
    voice.pressTalk(talkgroup, isEmergency);
    press.wasPrivate = voice.isPrivate(talkgroup);
    presses.put(key, press);
  }

  void sendVoice(SessionListener client, String talkgroup, VoiceFrame frame)
      throws RefusedException {
    Press press = presses.get(Talkgroups.normalizeName(talkgroup));
    if (press == null || !press.client.equals(client)) {
      throw new RefusedException(
          "not_talking", "a voice frame needs a talk request on " + talkgroup);
    }
    voice.sendVoice(talkgroup, frame);
    if (press.isGranted) {
      String name = voice.resolveTalkgroup(talkgroup);
      boolean isAllCall =
          press.isEmergency && config.role() == Role.SCREEN && name.equals(Talkgroups.ALL);
      Speech speech = new Speech(config.deviceId(), name, isAllCall, frame);
      events.add(sessions -> sessions.onVoiceFrame(speech, client));
    }
  }

  void release(SessionListener client, String talkgroup) {
    String key = Talkgroups.normalizeName(talkgroup);
    preemptedPresses.computeIfPresent(
        key, (unused, press) -> press.client.equals(client) ? null : press);
    if (isHeldBy(client, talkgroup)) {
      presses.remove(key);
      voice.releaseTalk(talkgroup);
      resumePreemptedPress(key);
    }
  }

  private void resumePreemptedPress(String key) {
    Press preempted = preemptedPresses.remove(key);
    if (preempted == null) {
      return;
    }
    try {
      if (hasBecomePublic(preempted)) {
        throw new RefusedException("forbidden", preempted.talkgroup + " has become public");
      }
      press(preempted.client, preempted.talkgroup, preempted.isEmergency);
    } catch (RefusedException unavailable) {
      events.add(sessions -> preempted.client.onTalkRefused(preempted.talkgroup, "forbidden"));
    }
  }

  void releaseAll(SessionListener client) {
    preemptedPresses.values().removeIf(press -> press.client.equals(client));
    List.copyOf(presses.keySet()).forEach(talkgroup -> release(client, talkgroup));
  }

  void onGranted(String talkgroup) {
    Press press = presses.get(Talkgroups.normalizeName(talkgroup));
    if (press != null && press.isReceivingEvents) {
      press.isGranted = true;
      press.wasPrivate |= voice.isPrivate(talkgroup);
      press.client.onTalkGranted(press.talkgroup);
    }
  }

  void onRefused(String talkgroup, String reason) {
    Press press = presses.get(Talkgroups.normalizeName(talkgroup));
    if (press != null && press.isReceivingEvents) {
      press.isGranted = false;
      press.client.onTalkRefused(press.talkgroup, reason);
    }
  }

  void onAudience(String talkgroup, Audience audience, boolean isStoringFootage) {
    Press press = presses.get(Talkgroups.normalizeName(talkgroup));
    if (press != null && press.isGranted) {
      press.client.onTalkAudience(press.talkgroup, audience, isStoringFootage && !press.wasPrivate);
    }
  }

  /** Returns whether the press on {@code talkgroup} was private, and the talkgroup is public. */
  boolean hasBecomePublic(String talkgroup) {
    Press press = presses.get(Talkgroups.normalizeName(talkgroup));
    return press != null && (hasBecomePublic(press) || voice.hasBecomePublic(talkgroup));
  }

  private boolean hasBecomePublic(Press press) {
    return press.wasPrivate && !voice.isPrivate(press.talkgroup);
  }

  boolean isHeldByOther(SessionListener client, String talkgroup) {
    return presses.containsKey(Talkgroups.normalizeName(talkgroup)) && !isHeldBy(client, talkgroup);
  }

  private boolean isHeldBy(SessionListener client, String talkgroup) {
    Press press = presses.get(Talkgroups.normalizeName(talkgroup));
    return press != null && press.client.equals(client);
  }
}
