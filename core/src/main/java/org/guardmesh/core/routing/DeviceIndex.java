package org.guardmesh.core.routing;

import java.util.Arrays;

/**
 * Numbers device IDs consecutively from 0, so that arrays by device follow the number of devices
 * and not the largest ID. An index is never reassigned.
 */
final class DeviceIndex {
  static final int ABSENT = -1;

  private static final int HASH_MULTIPLIER = 0x9e3779b9;
  private static final int INDEX_MASK = 0xffff;

  /** Open addressing, at most 3/4 full: the ID in the high half and its index in the low half. */
  private int[] buckets = new int[16];

  private char[] ids = {};
  private int size;

  /** Returns a length for an array that is indexed like this and must hold {@code index}. */
  static int getGrownLength(int index) {
    return index + index / 4 + 16;
  }

  int getSize() {
    return size;
  }

  int getId(int index) {
    return ids[index];
  }

  /** Returns the index of {@code deviceId}, or {@link #ABSENT}. */
  int findIndex(int deviceId) {
    int entry = buckets[findBucket(deviceId)];
    return entry == 0 ? ABSENT : entry & INDEX_MASK;
  }

  /** Returns the index of {@code deviceId}, which is 1 to 65,535, and assigns one if it is new. */
  int findOrAddIndex(int deviceId) {
    int index = findIndex(deviceId);
    if (index != ABSENT) {
      return index;
    }
    if (size == ids.length) {
      ids = Arrays.copyOf(ids, getGrownLength(size));
    }
    ids[size++] = (char) deviceId;
    int firstMissingIndex = size - 1;
    if (4 * size > 3 * buckets.length) {
      buckets = new int[2 * buckets.length];
      firstMissingIndex = 0;
    }
    for (index = firstMissingIndex; index < size; index++) {
      buckets[findBucket(ids[index])] = ids[index] << Character.SIZE | index;
    }
    return size - 1;
  }

  private int findBucket(int deviceId) {
    int mask = buckets.length - 1;
    int bucket = (deviceId * HASH_MULTIPLIER) >>> Integer.numberOfLeadingZeros(mask);
    while (buckets[bucket] != 0 && buckets[bucket] >>> Character.SIZE != deviceId) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }
}
