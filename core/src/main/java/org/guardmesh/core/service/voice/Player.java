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

  private final Consumer<Chunk> output;
  private final NodeContext context;
  private final Stream stream;
  private final Timer timer;
  private int nextSequence;

  Player(NodeContext context, Stream stream, Consumer<Chunk> output) {
    this.output = output;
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
      if (sequence > nextSequence && nowUs < releaseUs) {
        timer.scheduleAt(releaseUs);
        return;
      }
      nextSequence = sequence + 1;
      output.accept(chunk);
    }
  }
}
