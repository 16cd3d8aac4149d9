package org.guardmesh.core.service.voice;

import java.util.function.Consumer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.tree.ChunkConsumer;

/**
 * Plays one talk spurt in order. It waits for a missing chunk only while later ones can afford to.
 */
final class Player implements ChunkConsumer {
  /** Held frames are released this long before their deadline. */
  private static final long RELEASE_MARGIN_US = 50_000;

  /** A longer gap before the first chunk that is played is speech that the talker withheld. */
  private static final int MAX_AWAITED_GAP_COUNT = 6;

  /** The talker counts as heard while this share of about the last 16 chunks was in time. */
  private static final double MIN_HEARD_SHARE = 0.7;

  private static final double SHARE_DECAY = 1 - 1 / 16.0;

  private final Consumer<Chunk> output;

  /** Runs when the first chunk is in time. */
  private final Runnable startListener;

  private final NodeContext context;
  private final Stream stream;
  private final Timer timer;
  private int nextSequence;
  private double timelyShare = 1;
  private long timelyUs = Timer.DISTANT_PAST_US;

  Player(NodeContext context, Stream stream, Consumer<Chunk> output, Runnable startListener) {
    this.output = output;
    this.startListener = startListener;
    this.context = context;
    this.stream = stream;
    timer = context.createTimer(this::play);
    nextSequence = stream.getChunks().getStartSequence(context.getNowUs());
    stream.subscribe(this);
    timer.scheduleAt(context.getNowUs());
  }

  void close() {
    timer.cancel();
    stream.unsubscribe();
  }

  /** Returns whether the talker's speech arrives in time, and completely enough to understand. */
  boolean isHeard() {
    return timelyShare >= MIN_HEARD_SHARE
        && context.getNowUs() - timelyUs < 2 * VoiceFrame.MAX_AGE_US;
  }

  @Override
  public void onChunk(Chunk chunk) {
    play();
  }

  private void play() {
    long nowUs = context.getNowUs();
    int knownSequence = stream.getChunks().getKnownSequence();
    for (int sequence = Math.max(nextSequence, knownSequence - 16);
        sequence <= knownSequence;
        sequence++) {
      Chunk chunk = stream.getChunks().findComplete(0, sequence);
      if (chunk == null) {
        continue;
      }
      long releaseUs = chunk.getCaptureUs() + VoiceFrame.MAX_AGE_US - RELEASE_MARGIN_US;
      // The missing chunk is older by one bundle, and is of no use after its own deadline.
      int gapCount = sequence - nextSequence;
      boolean isWithheld = gapCount > MAX_AWAITED_GAP_COUNT && timelyUs == Timer.DISTANT_PAST_US;
      if (gapCount > 0 && !isWithheld && nowUs < releaseUs) {
        timer.scheduleAt(releaseUs);
        return;
      }
      nextSequence = sequence + 1;
      updateTimelyShare(gapCount, nowUs < chunk.getCaptureUs() + VoiceFrame.MAX_AGE_US);
      output.accept(chunk);
    }
  }

  /** Chunks before the first timely one may predate the selection, and are no loss. */
  private void updateTimelyShare(int gapCount, boolean isTimely) {
    boolean hasStarted = timelyUs != Timer.DISTANT_PAST_US;
    timelyUs = isTimely ? context.getNowUs() : timelyUs;
    if (hasStarted) {
      timelyShare *= StrictMath.pow(SHARE_DECAY, gapCount + 1);
      timelyShare += isTimely ? 1 - SHARE_DECAY : 0;
    } else if (isTimely) {
      startListener.run();
    }
  }
}
