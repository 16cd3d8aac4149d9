package org.guardmesh.lab.client;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.history.HistoryEvent;

/** Selects the talkgroups that one device hears, and plays their speech. */
final class Speaker {
  /** The speech of a deselected talkgroup can be in transit from the node for this long. */
  private static final long DRAIN_US = 400_000;

  private final ClientContext context;
  private final Set<String> enrolledTalkgroups;
  private final Map<String, Boolean> overrides = new HashMap<>();
  private final Map<String, Long> drainEndUsByTalkgroup = new HashMap<>();
  private List<Integer> emergencySenders = List.of();
  private Set<String> selection;

  Speaker(ClientContext context) {
    this.context = context;
    enrolledTalkgroups = Set.copyOf(context.device.talkgroups());
    selection = enrolledTalkgroups;
  }

  /** Turns {@code talkgroup} on or off, whatever else selects it, until {@link #clearOverride}. */
  void setOverride(String talkgroup, boolean isEnabled) {
    overrides.put(talkgroup, isEnabled);
    applySelection();
  }

  void clearOverride(String talkgroup, boolean isEnabled) {
    overrides.remove(talkgroup, isEnabled);
    applySelection();
  }

  /** Replaces the devices whose emergency channels are heard. */
  void setEmergencySenders(List<Integer> senders) {
    emergencySenders = senders;
    applySelection();
  }

  /** Returns to the selection of a new session, without a request to the node. */
  void reset() {
    overrides.clear();
    drainEndUsByTalkgroup.clear();
    emergencySenders = List.of();
    selection = enrolledTalkgroups;
  }

  void onFrame(int source, String talkgroup, VoiceFrame frame) {
    byte[] expected = context.media.createSpeech(source, talkgroup, frame.number());
    if (!Arrays.equals(frame.payload(), expected)) {
      context.reportCorruption("voice frame " + source + "/" + frame.number());
      return;
    }
    if (context.isExpired(frame.getDeadlineUs())) {
      return;
    }
    double timeMs = context.clock.getTimeMs();
    if (selection.contains(talkgroup) && !enrolledTalkgroups.contains(talkgroup)) {
      context.history.accept(
          new HistoryEvent.SelectedVoicePlay(timeMs, context.deviceId, source, frame.number()));
    } else if (context.clock.getTimeUs()
        > drainEndUsByTalkgroup.getOrDefault(talkgroup, Long.MIN_VALUE)) {
      context.history.accept(
          new HistoryEvent.VoicePlay(timeMs, context.deviceId, source, frame.number()));
    }
  }

  private void applySelection() {
    Set<String> talkgroups = new TreeSet<>(enrolledTalkgroups);
    emergencySenders.forEach(sender -> talkgroups.add(Talkgroups.getEmergencyName(sender)));
    overrides.forEach(
        (talkgroup, isEnabled) -> {
          if (isEnabled) {
            talkgroups.add(talkgroup);
          } else {
            talkgroups.remove(talkgroup);
          }
        });
    if (talkgroups.equals(selection)) {
      return;
    }
    for (String talkgroup : selection) {
      if (!talkgroups.contains(talkgroup) && !enrolledTalkgroups.contains(talkgroup)) {
        drainEndUsByTalkgroup.put(talkgroup, context.clock.getTimeUs() + DRAIN_US);
      }
    }
    selection = talkgroups;
    List<String> names = List.copyOf(talkgroups);
    context.history.accept(
        new HistoryEvent.Listen(context.clock.getTimeMs(), context.deviceId, names));
    context.getSession().setTalkgroups(names);
  }
}
