package org.guardmesh.core.service.video;

import java.util.Arrays;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Turns one stream's chunks into frames that are in order, decodable and within their deadline.
 *
 * <p>A frame that is being repaired is lost once a later one is shown, so while enhancement
 * arrives, the frames after a gap wait briefly for it.
 */
final class Playout {
  /** Time left for the client to receive and show a frame. */
  private static final long DELIVERY_MARGIN_US = 20_000;

  private static final long REORDER_WAIT_US = 80_000;

  /** No frame waits once the picture has been still for this long. */
  private static final long MAX_STILL_US = 170_000;

  /** The least age of a frame from a choked cell, which hides its jitter and most recoveries. */
  private static final long OFFLOAD_DELAY_US = 850_000;

  private static final long ENHANCEMENT_TIMEOUT_US = 600_000;
  private static final int MAX_WAITING_COUNT = 64;
  private static final int NEEDS_KEYFRAME = -1;

  private record Waiting(VideoFrame frame, long releaseUs) {}

  private final NodeContext context;
  private final StreamState state;
  private final ChunkStore chunks;
  private final Consumer<VideoFrame> output;
  private final Counters<MediaCounter> counters;
  private final Timer timer;
  private final TreeMap<Long, Waiting> waiting = new TreeMap<>();
  private final long[] shownNumbers = new long[32];
  private final long minCaptureUs;
  private int shownCount;
  private long shownUs = Timer.DISTANT_PAST_US;
  private long enhancementUs = Timer.DISTANT_PAST_US;
  private long lastNumber;
  private long newestBaseNumber = -1;
  private long newestBaseDeadlineUs;
  private int nextSequence = NEEDS_KEYFRAME;
  private int triedKeySequence = -1;

  /** Plays frames after {@code lastNumber} that were captured after {@code minCaptureUs}. */
  Playout(
      NodeContext context,
      StreamState state,
      ChunkStore chunks,
      long lastNumber,
      long minCaptureUs,
      Consumer<VideoFrame> output) {
    this.lastNumber = lastNumber;
    this.minCaptureUs = minCaptureUs;
    this.context = context;
    this.state = state;
    this.output = output;
    this.chunks = chunks;
    counters = context.getCounters(MediaCounter.class);
    timer = context.createTimer(this::showWaiting);
    Arrays.fill(shownNumbers, -1);
  }

  void close() {
    timer.cancel();
  }

  /** Returns whether only a keyframe that this node does not know of can continue playback. */
  boolean needsKeyframe() {
    // The missing frame is past its deadline once the one before it is, by more than a frame
    // interval.
    boolean isExpired =
        isBlocked()
            && context.getNowUs() > newestBaseDeadlineUs
            && chunks.getKnownSequence() > nextSequence + 1;
    return (nextSequence == NEEDS_KEYFRAME || isExpired)
        && chunks.getStartSequence(context.getNowUs()) <= triedKeySequence;
  }

  /** Returns whether a base chunk that is known to exist has not been played. */
  boolean isBlocked() {
    return nextSequence <= chunks.getKnownSequence();
  }

  /** Delivers every frame that is ready, given that {@code chunk}, if any, has just completed. */
  void advance(@Nullable Chunk chunk) {
    try {
      if (chunk == null || chunk.getLayer() == 0) {
        advanceBase();
      } else {
        addEnhancement(chunk);
      }
    } catch (MalformedException e) {
      counters.increment(MediaCounter.MEDIA_DROPPED_MALFORMED);
      nextSequence = NEEDS_KEYFRAME;
    }
  }

  private void addEnhancement(Chunk chunk) {
    FrameChunks.Assembled assembled =
        FrameChunks.assemble(chunks, chunk.getLayer(), FrameChunks.getFirstSequence(chunk));
    if (assembled != null) {
      enhancementUs = context.getNowUs();
      add(assembled.frame());
    }
  }

  private void advanceBase() {
    while (true) {
      FrameChunks.Assembled assembled = FrameChunks.assemble(chunks, 0, nextSequence);
      int keySequence = chunks.getKeySequence();
      if (assembled == null && keySequence > Math.max(nextSequence, triedKeySequence)) {
        assembled = FrameChunks.assemble(chunks, 0, keySequence);
        triedKeySequence = assembled == null ? triedKeySequence : keySequence;
      }
      if (assembled == null) {
        return;
      }
      if (assembled.frame().isKeyframe()) {
        state.setLabel(assembled.codec());
        reportDecoding(assembled);
      }
      nextSequence = assembled.endSequence();
      newestBaseNumber = assembled.frame().number();
      newestBaseDeadlineUs = assembled.frame().getDeadlineUs();
      add(assembled.frame());
    }
  }

  private void reportDecoding(FrameChunks.Assembled keyframe) {
    ChunkHeader last =
        Objects.requireNonNull(chunks.find(0, keyframe.endSequence() - 1)).getHeader();
    context
        .getHost()
        .onCodingOperation((long) last.getSymbolCount() * keyframe.frame().payload().length);
  }

  private void add(VideoFrame frame) {
    long nowUs = context.getNowUs();
    long waitUs = nowUs - enhancementUs < ENHANCEMENT_TIMEOUT_US ? REORDER_WAIT_US : 0;
    waiting.put(
        frame.number(),
        new Waiting(
            frame, Math.min(nowUs + waitUs, frame.getDeadlineUs() - 2 * DELIVERY_MARGIN_US)));
    showWaiting();
    if (waiting.size() > MAX_WAITING_COUNT) {
      showFirst();
    }
  }

  /** Shows the frames up to the newest one that can be shown and may not wait any longer. */
  private void showWaiting() {
    long nowUs = context.getNowUs();
    while (true) {
      long delayUs = shownCount == 0 ? 0 : getDelayUs(nowUs);
      long limit = -1;
      long wakeUs = Timer.NEVER;
      for (Waiting entry : waiting.values()) {
        VideoFrame frame = entry.frame();
        if (frame.layer() == 0 || frame.number() <= lastNumber || isDecodable(frame)) {
          long releaseUs =
              frame.number() <= lastNumber + 1
                  ? nowUs
                  : Math.min(entry.releaseUs(), shownUs + MAX_STILL_US);
          releaseUs = Math.max(releaseUs, frame.captureTimeUs() + delayUs);
          limit = releaseUs <= nowUs ? frame.number() : limit;
          wakeUs = Math.min(wakeUs, releaseUs);
        }
      }
      if (limit < 0) {
        if (wakeUs == Timer.NEVER) {
          timer.cancel();
        } else {
          timer.scheduleAt(wakeUs);
        }
        return;
      }
      while (!waiting.isEmpty() && waiting.firstKey() <= limit) {
        showFirst();
      }
    }
  }

  /**
   * A feed that the radio refuses reaches a screen only over a choked cell. Its age limits the
   * delay, because the end of a refusal can be missed.
   */
  private long getDelayUs(long nowUs) {
    Announcement announcement = state.getAnnouncement();
    return context.getConfig().role() == Role.SCREEN
            && announcement != null
            && announcement.refusal() != Announcement.Refusal.NONE
        ? Math.min(OFFLOAD_DELAY_US, 2 * chunks.getArrivals().getAgeUs())
        : chunks.getArrivals().getPlayoutDelayUs(nowUs);
  }

  private boolean isDecodable(VideoFrame frame) {
    for (long number : shownNumbers) {
      if (number == frame.reference()) {
        return true;
      }
    }
    return frame.isKeyframe();
  }

  private void showFirst() {
    VideoFrame frame = waiting.pollFirstEntry().getValue().frame();
    long nowUs = context.getNowUs();
    if (frame.number() <= lastNumber
        || frame.captureTimeUs() < minCaptureUs
        || !isDecodable(frame)
        || nowUs + DELIVERY_MARGIN_US > frame.getDeadlineUs()) {
      counters.increment(MediaCounter.MEDIA_DROPPED_LATE_FRAME);
      nextSequence = frame.number() == newestBaseNumber ? NEEDS_KEYFRAME : nextSequence;
      return;
    }
    lastNumber = frame.number();
    shownUs = nowUs;
    chunks.onFramePlayed(frame.captureTimeUs());
    shownNumbers[shownCount++ & (shownNumbers.length - 1)] = lastNumber;
    output.accept(frame);
  }
}
