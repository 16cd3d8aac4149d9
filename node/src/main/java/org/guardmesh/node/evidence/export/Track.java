package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One device's video or voice. Live capture times jitter, so frames are never sorted by time: only
 * whole blocks are, each of them a clip or an unbroken series of live frames.
 */
final class Track {
  private static final long MAX_FRAME_INTERVAL_US = 500_000;
  private static final int MAX_JITTER_FRAME_COUNT = 8;

  private final List<Frame> liveFrames = new ArrayList<>();
  private final Set<Frame> replacedFrames = new HashSet<>();
  private final List<List<Frame>> clips = new ArrayList<>();

  void addLiveFrame(Frame frame) {
    liveFrames.add(frame);
  }

  void startClip() {
    clips.add(new ArrayList<>());
  }

  void addUploadedFrame(Frame frame, List<Frame> liveCopies) {
    clips.get(clips.size() - 1).add(frame);
    replacedFrames.addAll(liveCopies);
  }

  /** Returns the series of live frames that no clip lists. */
  List<List<Frame>> listLiveBlocks() {
    List<List<Frame>> blocks = new ArrayList<>();
    Frame previous = null;
    for (Frame frame : liveFrames) {
      if (replacedFrames.contains(frame)) {
        previous = null;
        continue;
      }
      if (previous == null
          || previous.runId() != frame.runId()
          || frame.timeUs() - previous.timeUs() > MAX_FRAME_INTERVAL_US) {
        blocks.add(new ArrayList<>());
      }
      blocks.get(blocks.size() - 1).add(frame);
      previous = frame;
    }
    return blocks;
  }

  /** Returns every frame once, in order of capture. */
  List<Frame> listFrames() {
    List<Frame> frames = new ArrayList<>();
    Stream.concat(clips.stream(), listLiveBlocks().stream())
        .filter(block -> !block.isEmpty())
        .sorted(Comparator.comparingLong(block -> block.get(0).timeUs()))
        .forEach(block -> block.forEach(frame -> insertFrame(frames, frame)));
    return frames;
  }

  /**
   * Where a live block overlaps a clip, because of jitter or a damaged clip, numbers decide the
   * order.
   */
  private static void insertFrame(List<Frame> frames, Frame frame) {
    int index = frames.size();
    while (index > 0 && precedes(frame, frames.get(index - 1))) {
      index--;
    }
    frames.add(index, frame);
  }

  private static boolean precedes(Frame frame, Frame other) {
    return frame.isUploaded() != other.isUploaded()
        && !frame.isFirst()
        && frame.number() < other.number()
        && frame.timeUs()
            < other.timeUs()
                + (other.number() - frame.number() <= MAX_JITTER_FRAME_COUNT
                    ? MAX_FRAME_INTERVAL_US
                    : 0);
  }
}
