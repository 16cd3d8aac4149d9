package org.guardmesh.core.service.footage;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** The hashes of the newest million frames, in 8 bytes each. An older frame is uploaded again. */
public final class FrameIndex {
  private static final int RUN_LENGTH = 4096;
  private static final int MAX_RUN_COUNT = 256;

  private final Set<Long> newestHashes = new HashSet<>();

  /** Sorted arrays, from newest to oldest. */
  private final ArrayDeque<long[]> runs = new ArrayDeque<>();

  public void add(long hash) {
    newestHashes.add(hash);
    if (newestHashes.size() == RUN_LENGTH) {
      runs.addFirst(newestHashes.stream().mapToLong(Long::longValue).sorted().toArray());
      newestHashes.clear();
      if (runs.size() > MAX_RUN_COUNT) {
        runs.removeLast();
      }
    }
  }

  public void clear() {
    newestHashes.clear();
    runs.clear();
  }

  public boolean contains(long hash) {
    return newestHashes.contains(hash)
        || runs.stream().anyMatch(run -> Arrays.binarySearch(run, hash) >= 0);
  }
}
