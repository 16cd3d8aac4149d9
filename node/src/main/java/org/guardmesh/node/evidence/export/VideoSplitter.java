package org.guardmesh.node.evidence.export;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Identity;
import org.jspecify.annotations.Nullable;

/** Splits one camera's frames into decodable sequences, and reports the time without pictures. */
final class VideoSplitter {
  /** The base layer alone has a frame every 133 ms, so shed enhancement layers are not a gap. */
  private static final long MIN_GAP_US = 500_000;

  /** After a longer time without a picture, a device was switched off and not restarted. */
  private static final long MAX_RESTART_US = 600_000_000;

  /** More frames than a camera's stop can cut off. */
  private static final int MIN_SKIPPED_FRAME_COUNT = 30;

  /**
   * What the recorder observed of a feed.
   *
   * @param reason why it got no video, or null if the feed disappeared or the recorder stopped
   */
  record Note(long timeUs, @Nullable String reason, @Nullable Identity holder) {}

  private final GapListener listener;
  private final List<List<Frame>> sequences = new ArrayList<>();
  private final Set<Long> decodableNumbers = new HashSet<>();

  /** The last picture, unless the camera has stopped since. */
  private @Nullable Frame last;

  /** The first sign, since the last picture, that the feed was live without one. */
  private @Nullable Note interruption;

  private boolean wasUnreachable;

  /** The last frame, if it was uploaded and is undecodable. */
  private @Nullable Frame undecodable;

  /** The last picture, unless a gap has been reported since. */
  private @Nullable Frame lastBeforeStop;

  private VideoSplitter(GapListener listener) {
    this.listener = listener;
  }

  /**
   * Returns one sequence for each time that the camera was on. Each starts with a keyframe.
   *
   * @param reportedUntilUs the time up to which the source has accounted for its footage
   * @param endUs the time up to which {@code frames} and {@code notes} were read
   */
  static List<List<Frame>> splitFrames(
      List<Frame> frames,
      List<Note> notes,
      long reportedUntilUs,
      long endUs,
      GapListener listener) {
    VideoSplitter splitter = new VideoSplitter(listener);
    ArrayDeque<Note> remainingNotes = new ArrayDeque<>(notes);
    for (Frame frame : frames) {
      while (!remainingNotes.isEmpty() && remainingNotes.element().timeUs < frame.timeUs()) {
        splitter.addNote(remainingNotes.remove(), frame);
      }
      splitter.addFrame(frame);
    }
    splitter.endUndecodableFrames();
    // Refusals that outlast a camera's uploaded footage are no gap, if it has reported since.
    boolean endsWithUpload = splitter.last != null && splitter.last.isUploaded();
    remainingNotes.removeIf(
        note -> endsWithUpload && note.reason != null && note.timeUs < reportedUntilUs);
    remainingNotes.forEach(note -> splitter.addNote(note, null));
    if (!endsWithUpload || splitter.interruption != null) {
      splitter.markGap(endUs);
    }
    return splitter.sequences;
  }

  private void addNote(Note note, @Nullable Frame next) {
    if (last != null && next != null && last.isCompleteUntil(next)) {
      return;
    }
    if (note.reason != null && !note.reason.equals("not_publishing")) {
      interruption = interruption == null ? note : interruption;
      wasUnreachable |= note.reason.equals("unreachable");
    } else if (!wasUnreachable && !isStillCapturing(next)) {
      // A feed also disappears when its source is cut off, which does not end the gap.
      if (interruption != null) {
        markGap(note.timeUs);
      }
      last = null;
      decodableNumbers.clear();
    }
  }

  /** Returns whether {@code next} shows that the camera did not stop after the last picture. */
  private boolean isStillCapturing(@Nullable Frame next) {
    if (last == null || next == null || next.isFirst()) {
      return false;
    }
    return !next.isKeyframe()
        || isSameCapture(next.number() - last.number(), next.timeUs() - last.timeUs());
  }

  /** Returns whether frame numbers advanced so far in {@code elapsedUs} that the camera ran on. */
  static boolean isSameCapture(long frameCount, long elapsedUs) {
    return frameCount > Math.max(MIN_SKIPPED_FRAME_COUNT, elapsedUs / 1_000_000);
  }

  /** Undecodable frames are a gap only until their camera stops. */
  private void endUndecodableFrames() {
    if (undecodable != null) {
      markGap(undecodable.timeUs());
      last = null;
      decodableNumbers.clear();
    }
  }

  private void addFrame(Frame frame) {
    if (frame.isFirst()) {
      endUndecodableFrames();
    }
    undecodable = null;
    if (!frame.isKeyframe() && !decodableNumbers.contains(frame.reference())) {
      undecodable = frame.isUploaded() ? frame : null;
      if (interruption == null) {
        interruption = new Note(frame.timeUs(), "frames lack their reference", frame.holder());
      }
      return;
    }
    if (interruption == null && last != null && last.isCompleteUntil(frame) && !frame.isFirst()) {
      interruption = new Note(last.timeUs(), "the camera delivered no frame", last.holder());
    }
    if (interruption != null || last == null || !(last.isUploaded() && frame.isFirst())) {
      markGap(frame.timeUs());
    }
    markRestart(frame);
    if (frame.isKeyframe()) {
      decodableNumbers.clear();
      if (last == null || frame.isFirst()) {
        sequences.add(new ArrayList<>());
      }
    }
    decodableNumbers.add(frame.number());
    sequences.get(sequences.size() - 1).add(frame);
    last = frame;
  }

  /** A crash ends a camera as a stop does, so the time until the next boot's picture is a gap. */
  private void markRestart(Frame next) {
    Frame previous = lastBeforeStop;
    lastBeforeStop = next;
    if (previous != null
        && previous.isUploaded()
        && next.isUploaded()
        && previous.bootId() != next.bootId()
        && next.timeUs() - previous.timeUs() < MAX_RESTART_US) {
      listener.onGap(
          Timeline.GAP,
          previous.timeUs(),
          next.timeUs(),
          previous.holder(),
          "no video: the device restarted");
    }
  }

  private void markGap(long endUs) {
    Note start = last != null ? new Note(last.timeUs(), null, last.holder()) : interruption;
    if (start != null && endUs - start.timeUs > MIN_GAP_US) {
      String cause = interruption == null ? "no frame was recorded" : interruption.reason;
      listener.onGap(Timeline.GAP, start.timeUs, endUs, start.holder, "no video: " + cause);
      lastBeforeStop = null;
    }
    interruption = null;
    wasUnreachable = false;
  }
}
