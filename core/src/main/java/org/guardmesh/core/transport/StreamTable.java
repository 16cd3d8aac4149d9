package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.jspecify.annotations.Nullable;

/** The streams that this node knows. */
final class StreamTable {
  private static final int CAPACITY = 512;
  private static final long SWEEP_INTERVAL_US = 1_000_000;

  /** Creates the state of a stream. */
  interface Factory {
    Stream create(long id, boolean isSource);
  }

  private final NodeContext context;
  private final Factory factory;
  private final Consumer<Stream> removalListener;
  private final Map<Long, Stream> streams = new LinkedHashMap<>();

  /** A direct-mapped cache of {@link #streams}, whose keys would be boxed for every symbol. */
  private final @Nullable Stream[] cache = new Stream[16];

  private final Timer sweepTimer;

  StreamTable(NodeContext context, Factory factory, Consumer<Stream> removalListener) {
    this.context = context;
    this.factory = factory;
    this.removalListener = removalListener;
    sweepTimer = context.createTimer(this::sweep);
  }

  @Nullable Stream find(long id) {
    int slot = StreamId.getSource(id) % cache.length;
    Stream stream = cache[slot];
    if (stream == null || stream.getId() != id) {
      stream = streams.get(id);
      cache[slot] = stream;
    }
    return stream;
  }

  Stream findOrAdd(long id) {
    Stream stream = find(id);
    return stream == null ? add(id, false) : stream;
  }

  /**
   * Adds a stream. A full table evicts the one that has been silent longest, and is not its own.
   */
  Stream add(long id, boolean isSource) {
    if (streams.size() >= CAPACITY) {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_DROPPED_TABLE_FULL);
      remove(
          Collections.min(
              streams.values(),
              Comparator.comparingLong(
                  other ->
                      other.getState().getExpiryUs() == Timer.NEVER
                          ? Timer.NEVER
                          : other.getState().getAliveUs())));
    }
    Stream stream = factory.create(id, isSource);
    streams.put(id, stream);
    sweepTimer.scheduleNoLaterThan(context.getNowUs() + SWEEP_INTERVAL_US);
    return stream;
  }

  private void remove(Stream stream) {
    streams.remove(stream.getId());
    Arrays.fill(cache, null);
    stream.close();
    removalListener.accept(stream);
  }

  private void sweep() {
    long nowUs = context.getNowUs();
    for (Stream stream : new ArrayList<>(streams.values())) {
      if (nowUs > stream.getState().getExpiryUs()) {
        remove(stream);
      } else {
        stream.getChunks().removeExpired(nowUs);
      }
    }
    if (!streams.isEmpty()) {
      sweepTimer.scheduleAt(nowUs + SWEEP_INTERVAL_US);
    }
  }
}
