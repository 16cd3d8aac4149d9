package org.guardmesh.lab.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.history.HistoryEvent;

/** The talk buttons of one device, and the speech that follows a grant. */
final class Microphone {
  private static final double FRAME_PERIOD_US = 20_000;

  private final ClientContext context;
  private final Set<String> pressedTalkgroups = new HashSet<>();
  private final Map<String, ClientContext.Ticker> speechByTalkgroup = new HashMap<>();

  /** For each open microphone, the frames until it closes. */
  private final Map<String, Long> remainingFrameCounts = new HashMap<>();

  private long nextNumber;

  Microphone(ClientContext context) {
    this.context = context;
  }

  /** Presses a button; one that is already held is released first. */
  void press(String talkgroup, boolean isEmergency) {
    remainingFrameCounts.remove(talkgroup);
    if (!pressedTalkgroups.add(talkgroup)) {
      stopSpeech(talkgroup);
      context.getSession().releaseTalk(talkgroup);
    }
    context.history.accept(
        new HistoryEvent.Talk(context.clock.getTimeMs(), context.deviceId, talkgroup, isEmergency));
    context.getSession().pressTalk(talkgroup, isEmergency);
  }

  /** Makes an emergency press that ends after {@code durationS} of speech with the floor. */
  void openForDuration(String talkgroup, double durationS) {
    if (!remainingFrameCounts.containsKey(talkgroup)) {
      press(talkgroup, true);
    }
    remainingFrameCounts.put(talkgroup, Math.round(durationS * 1e6 / FRAME_PERIOD_US));
  }

  /** Ends the press of {@link #openForDuration}, if it is in force. */
  void close(String talkgroup) {
    if (remainingFrameCounts.containsKey(talkgroup)) {
      release(talkgroup);
    }
  }

  void release(String talkgroup) {
    remainingFrameCounts.remove(talkgroup);
    pressedTalkgroups.remove(talkgroup);
    stopSpeech(talkgroup);
    context.history.accept(
        new HistoryEvent.TalkEnd(context.clock.getTimeMs(), context.deviceId, talkgroup));
    context.getSession().releaseTalk(talkgroup);
  }

  /** Releases every button without a request to the node, as a crash does. */
  void reset() {
    pressedTalkgroups.forEach(this::stopSpeech);
    pressedTalkgroups.clear();
    remainingFrameCounts.clear();
  }

  void onGranted(String talkgroup) {
    if (pressedTalkgroups.contains(talkgroup) && !speechByTalkgroup.containsKey(talkgroup)) {
      context.history.accept(
          new HistoryEvent.TalkGrant(context.clock.getTimeMs(), context.deviceId, talkgroup));
      speechByTalkgroup.put(
          talkgroup, context.startTicker(FRAME_PERIOD_US, () -> captureFrame(talkgroup)));
    }
  }

  void onRefused(String talkgroup, String reason) {
    if (pressedTalkgroups.contains(talkgroup)) {
      stopSpeech(talkgroup);
      context.history.accept(
          new HistoryEvent.TalkRefused(
              context.clock.getTimeMs(), context.deviceId, talkgroup, reason));
    }
  }

  private void stopSpeech(String talkgroup) {
    ClientContext.Ticker speech = speechByTalkgroup.remove(talkgroup);
    if (speech != null) {
      speech.cancel();
    }
  }

  private void captureFrame(String talkgroup) {
    Long remainingCount =
        remainingFrameCounts.computeIfPresent(talkgroup, (unused, count) -> count - 1);
    if (remainingCount != null && remainingCount < 0) {
      release(talkgroup);
      return;
    }
    long number = nextNumber++;
    long captureTimeUs = context.getSession().getTimeUs();
    context.history.accept(
        new HistoryEvent.VoiceCapture(
            context.clock.getTimeMs(), context.deviceId, talkgroup, number));
    byte[] payload = context.media.createSpeech(context.deviceId, talkgroup, number);
    context.getSession().sendVoice(talkgroup, new VoiceFrame(number, captureTimeUs, payload));
  }
}
