package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Splits one device's speech into transmissions, and reports their missing frames. */
final class VoiceSplitter {
  /** A talker who is silent for longer starts a new transmission. */
  static final long MAX_SILENCE_US = 2_000_000;

  /** The longest Opus packet. A longer time for each missing frame is a pause, not a loss. */
  private static final long MAX_FRAME_DURATION_US = 120_000;

  private record Talker(String talkgroup, boolean isConcurrent) {}

  private VoiceSplitter() {}

  static List<List<Frame>> splitFrames(List<Frame> frames, GapListener listener) {
    List<List<Frame>> transmissions = new ArrayList<>();
    Map<Talker, List<Frame>> openByTalker = new HashMap<>();
    Map<Talker, Integer> lastIndexesByTalker = new HashMap<>();
    // Frame numbers increase from this index on, so those frames can share one counter.
    int counterStartIndex = 0;
    for (int index = 0; index < frames.size(); index++) {
      Frame frame = frames.get(index);
      if (index > 0 && frame.number() <= frames.get(index - 1).number()) {
        counterStartIndex = index;
      }
      Talker talker = new Talker(frame.label(), frame.isConcurrentSpeech());
      Integer lastIndex = lastIndexesByTalker.put(talker, index);
      int otherFrameCount =
          lastIndex == null || lastIndex < counterStartIndex ? 0 : index - lastIndex - 1;
      List<Frame> transmission = openByTalker.get(talker);
      if (transmission == null
          || !continueTransmission(
              transmission.get(transmission.size() - 1), frame, otherFrameCount, listener)) {
        transmission = new ArrayList<>();
        transmissions.add(transmission);
        openByTalker.put(talker, transmission);
      }
      transmission.add(frame);
    }
    return transmissions;
  }

  /**
   * Reports the frames that are missing after {@code last}, and returns whether {@code next} shares
   * its file.
   *
   * @param otherFrameCount how many of the numbers between them are those of other talkgroups'
   *     frames
   */
  private static boolean continueTransmission(
      Frame last, Frame next, int otherFrameCount, GapListener listener) {
    long pauseUs = next.timeUs() - last.timeUs();
    long skippedCount = next.number() - last.number() - 1;
    long missingCount = skippedCount - otherFrameCount;
    if (missingCount > 0
        && !last.isCompleteUntil(next)
        && (pauseUs <= MAX_SILENCE_US || pauseUs / skippedCount <= MAX_FRAME_DURATION_US)) {
      listener.onGap(
          Timeline.GAP,
          last.timeUs(),
          next.timeUs(),
          last.holder(),
          "no voice: " + missingCount + " frames are missing");
    }
    return pauseUs <= MAX_SILENCE_US && last.hasSameHolder(next);
  }
}
