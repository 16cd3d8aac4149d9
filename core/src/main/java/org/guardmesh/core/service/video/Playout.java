package org.guardmesh.core.service.video;

import java.util.Arrays;
import java.util.Iterator;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.transport.Chunk;
import org.guardmesh.core.transport.MediaCounter;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** Turns one stream's chunks into frames that are in order, decodable and within their deadline. */
final class Playout {
  /** Time left for the client to receive and show a frame. */
  private static final long DELIVERY_MARGIN_US = 20_000;

  private static final int MAX_WAITING_COUNT = 64;
  private static final int NEEDS_KEYFRAME = -1;

  private final NodeContext context;
  private final Stream stream;
  private final Consumer<VideoFrame> output;
  private final Counters<MediaCounter> counters;

  /** Enhancement frames whose reference has not been shown, by number. */
  private final TreeMap<Long, VideoFrame> waiting = new TreeMap<>();

  private final long[] shownNumbers = new long[32];
  private int shownCount;
  private final long minCaptureUs;
  private long lastNumber;
  private int nextSequence = NEEDS_KEYFRAME;
  private int triedKeySequence = -1;

  /** Plays frames after {@code lastNumber} that were captured after {@code minCaptureUs}. */
  Playout(
      NodeContext context,
      Stream stream,
      long lastNumber,
      long minCaptureUs,
      Consumer<VideoFrame> output) {
    this.lastNumber = lastNumber;
    this.minCaptureUs = minCaptureUs;
    this.context = context;
    this.stream = stream;
    this.output = output;
    counters = context.getCounters(MediaCounter.class);
    Arrays.fill(shownNumbers, -1);
  }

  /** Returns whether only a keyframe that this node does not know of can continue playback. */
  boolean needsKeyframe() {
    return nextSequence == NEEDS_KEYFRAME
        && stream.getStartSequence(context.getNowUs()) <= triedKeySequence;
  }

  /** Returns whether a base chunk that is known to exist has not been played. */
  boolean isBlocked() {
    return nextSequence <= stream.getKnownSequence();
  }

  /** Delivers every frame that is ready, given that {@code chunk}, if any, has just completed. */
  void advance(@Nullable Chunk chunk) {
    try {
      if (chunk == null || chunk.getHeader().layer() == 0) {
        advanceBase();
      } else {
        addEnhancement(chunk);
      }
    } catch (MalformedException e) {
      counters.increment(MediaCounter.MEDIA_DROPPED_MALFORMED);
      nextSequence = NEEDS_KEYFRAME;
    }
    showWaiting(Long.MAX_VALUE);
  }

  private void addEnhancement(Chunk chunk) {
    FrameChunks.Assembled assembled =
        FrameChunks.assemble(
            stream, chunk.getHeader().layer(), FrameChunks.getFirstSequence(chunk));
    if (assembled != null) {
      waiting.put(assembled.frame().number(), assembled.frame());
      if (waiting.size() > MAX_WAITING_COUNT) {
        waiting.pollFirstEntry();
      }
    }
  }

  private void advanceBase() {
    while (true) {
      FrameChunks.Assembled assembled = FrameChunks.assemble(stream, 0, nextSequence);
      int keySequence = stream.getKeySequence();
      if (assembled == null && keySequence > Math.max(nextSequence, triedKeySequence)) {
        assembled = FrameChunks.assemble(stream, 0, keySequence);
        triedKeySequence = assembled == null ? triedKeySequence : keySequence;
      }
      if (assembled == null) {
        return;
      }
      if (assembled.frame().isKeyframe()) {
        stream.setLabel(assembled.codec());
      }
      showWaiting(assembled.frame().number());
      nextSequence = show(assembled.frame()) ? assembled.endSequence() : NEEDS_KEYFRAME;
    }
  }

  /**
   * Shows the decodable enhancement frames below {@code limit}, and drops those that are passed.
   */
  private void showWaiting(long limit) {
    for (Iterator<VideoFrame> iterator = waiting.values().iterator(); iterator.hasNext(); ) {
      VideoFrame frame = iterator.next();
      if (frame.number() < limit && (frame.number() <= lastNumber || isDecodable(frame))) {
        iterator.remove();
        show(frame);
      }
    }
  }

  private boolean isDecodable(VideoFrame frame) {
    for (long number : shownNumbers) {
      if (number == frame.reference()) {
        return true;
      }
    }
    return frame.isKeyframe();
  }

  private boolean show(VideoFrame frame) {
    if (frame.number() <= lastNumber
        || frame.captureTimeUs() < minCaptureUs
        || !isDecodable(frame)
        || context.getNowUs() + DELIVERY_MARGIN_US > frame.getDeadlineUs()) {
      counters.increment(MediaCounter.MEDIA_DROPPED_LATE_FRAME);
      return false;
    }
    lastNumber = frame.number();
    shownNumbers[shownCount++ & (shownNumbers.length - 1)] = lastNumber;
    output.accept(frame);
    return true;
  }
}
