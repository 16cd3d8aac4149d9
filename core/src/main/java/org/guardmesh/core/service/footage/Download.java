package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/** The progress of one object's download: which blocks have arrived, and which are in flight. */
final class Download {
  /** A block is lost once a block that was requested this many later has arrived. */
  private static final int REORDERING_THRESHOLD = 3;

  private record Request(long sequence, long sentUs, boolean isRetry) {}

  final int id;
  final int peer;
  final ObjectKey key;
  boolean hasPriority;

  private final CongestionWindow window;
  private final Counters<FootageCounter> counters;
  private final BitSet received = new BitSet();
  private final BitSet requested = new BitSet();
  private final Map<Integer, Request> inFlight = new HashMap<>();

  /** Empty until the first block tells the size. */
  private byte[] content = new byte[0];

  private long nextSequence;
  private long deadlineUs;
  private int timeoutCount;

  Download(
      int id, int peer, ObjectKey key, CongestionWindow window, Counters<FootageCounter> counters) {
    this.id = id;
    this.peer = peer;
    this.key = key;
    this.window = window;
    this.counters = counters;
  }

  byte[] getContent() {
    return content;
  }

  boolean isComplete() {
    return received.cardinality() == countBlocks();
  }

  /** Returns the number of timeouts since the last block. */
  int getTimeoutCount() {
    return timeoutCount;
  }

  void resetTimeoutCount() {
    timeoutCount = 0;
  }

  long getDeadlineUs() {
    return inFlight.isEmpty() ? Timer.NEVER : deadlineUs;
  }

  private int countBlocks() {
    return Math.max(1, (content.length + Block.BYTES - 1) / Block.BYTES);
  }

  /** Returns the next request, or null while too little of the window is free to justify one. */
  @Nullable BlockRequest pollRequest(long nowUs) {
    int batchSize = Math.min(BlockRequest.MAX_BLOCK_COUNT, (window.getBlockCount() + 1) / 2);
    if (inFlight.size() + batchSize > window.getBlockCount()) {
      return null;
    }
    if (inFlight.isEmpty()) {
      deadlineUs = nowUs + window.getTimeoutUs();
    }
    List<Integer> indexes = new ArrayList<>();
    for (int index = received.nextClearBit(0);
        index < countBlocks() && indexes.size() < batchSize;
        index = received.nextClearBit(index + 1)) {
      if (!inFlight.containsKey(index)) {
        inFlight.put(index, new Request(nextSequence++, nowUs, requested.get(index)));
        requested.set(index);
        indexes.add(index);
      }
    }
    return indexes.isEmpty() ? null : new BlockRequest(id, key, indexes, hasPriority);
  }

  /** Stores {@code block}, and returns false if the peer lacks the object or contradicts itself. */
  boolean addBlock(Block block, long nowUs) {
    if (content.length == 0) {
      content = new byte[block.objectBytes()];
    }
    int start = block.index() * Block.BYTES;
    int length = Math.min(Block.BYTES, content.length - start);
    if (block.objectBytes() != content.length || length <= 0 || block.data().length != length) {
      return false;
    }
    System.arraycopy(block.data(), 0, content, start, length);
    received.set(block.index());
    Request request = inFlight.remove(block.index());
    // The answer to a repeated request may belong to the first one, so it measures nothing.
    if (request != null && !request.isRetry) {
      window.onDelivery(nowUs - request.sentUs, nowUs);
      int previousCount = inFlight.size();
      if (inFlight
          .values()
          .removeIf(other -> other.sequence + REORDERING_THRESHOLD <= request.sequence)) {
        counters.add(FootageCounter.FOOTAGE_BLOCKS_LOST, previousCount - inFlight.size());
        window.onLoss(nowUs);
      }
    }
    timeoutCount = 0;
    deadlineUs = nowUs + window.getTimeoutUs();
    return true;
  }

  void onTimeout(long nowUs) {
    counters.add(FootageCounter.FOOTAGE_BLOCKS_LOST, inFlight.size());
    inFlight.clear();
    window.onTimeout(nowUs);
    timeoutCount++;
  }
}
