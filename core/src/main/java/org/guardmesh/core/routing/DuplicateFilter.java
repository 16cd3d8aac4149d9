package org.guardmesh.core.routing;

import org.guardmesh.core.link.TrafficClass;

/**
 * Remembers recent message keys in bounded memory.
 *
 * <p>A key is never forgotten within {@link #MIN_RETENTION_US}, which exceeds the time that a
 * message stays in the network. A filter that is full therefore refuses new keys: forgetting old
 * ones would let messages circulate.
 */
final class DuplicateFilter {
  /** The outcome of {@link #add}. */
  enum Result {
    NEW,
    DUPLICATE,
    FULL
  }

  static final long MIN_RETENTION_US = 8_000_000;
  static final int MAX_GENERATION_KEYS = 8192;

  /** Room that only alerts can use, so that no other traffic can exclude them. */
  static final int ALERT_RESERVE_KEYS = 8192;

  private static final int INITIAL_CAPACITY = 16;

  // Two open-addressing sets, at most half full, in which 0 marks a vacant index.
  private long[] current = new long[INITIAL_CAPACITY];
  private long[] previous = new long[INITIAL_CAPACITY];
  private int currentCount;
  private long generationStartUs;

  /**
   * Returns the non-zero key of a message. A node starts {@code sequence} at a random value in each
   * boot, so that a restarted or cloned device does not repeat a recent key.
   */
  static long toKey(int origin, int sequence) {
    return (origin + 1L) << Integer.SIZE | Integer.toUnsignedLong(sequence);
  }

  Result add(long key, TrafficClass trafficClass, long nowUs) {
    if (current[findIndex(current, key)] == key || previous[findIndex(previous, key)] == key) {
      return Result.DUPLICATE;
    }
    if (nowUs - generationStartUs >= MIN_RETENTION_US) {
      previous = current;
      current = new long[INITIAL_CAPACITY];
      currentCount = 0;
      generationStartUs = nowUs;
    }
    if (currentCount
        >= MAX_GENERATION_KEYS + (trafficClass == TrafficClass.ALERT ? ALERT_RESERVE_KEYS : 0)) {
      return Result.FULL;
    }
    if (2 * ++currentCount > current.length) {
      grow();
    }
    current[findIndex(current, key)] = key;
    return Result.NEW;
  }

  private void grow() {
    long[] grown = new long[2 * current.length];
    for (long key : current) {
      if (key != 0) {
        grown[findIndex(grown, key)] = key;
      }
    }
    current = grown;
  }

  private static int findIndex(long[] keys, long key) {
    int mask = keys.length - 1;
    int index = (int) ((key * 0x9e3779b97f4a7c15L) >>> 40) & mask;
    while (keys[index] != 0 && keys[index] != key) {
      index = (index + 1) & mask;
    }
    return index;
  }
}
