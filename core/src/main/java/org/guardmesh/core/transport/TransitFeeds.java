package org.guardmesh.core.transport;

/** The feeds whose base layer has recently passed this node on its way to command. */
final class TransitFeeds {
  /** Paths vary from chunk to chunk, so a feed is heard only now and then. */
  private static final long TIMEOUT_US = 1_000_000;

  private static final int CAPACITY = 6;

  private final long[] streams = new long[CAPACITY];
  private final long[] expiriesUs = new long[CAPACITY];

  void add(long stream, long nowUs) {
    int slot = 0;
    for (int index = 1; index < CAPACITY && streams[slot] != stream; index++) {
      slot = streams[index] == stream || expiriesUs[index] < expiriesUs[slot] ? index : slot;
    }
    streams[slot] = stream;
    expiriesUs[slot] = nowUs + TIMEOUT_US;
  }

  /** Returns how many feeds other than {@code stream} pass, up to a small limit. */
  int countOthers(long stream, long nowUs) {
    int count = 0;
    for (int index = 0; index < CAPACITY; index++) {
      count += streams[index] != stream && expiriesUs[index] > nowUs ? 1 : 0;
    }
    return count;
  }
}
