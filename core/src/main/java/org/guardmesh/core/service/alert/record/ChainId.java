package org.guardmesh.core.service.alert.record;

import org.jspecify.annotations.Nullable;

/**
 * Names the records that one boot of one sender wrote. The boot ID is random, so a lost,
 * rolled-back or cloned disk never continues an existing chain.
 */
public record ChainId(int sender, long bootId) {
  /** Returns the term that {@code count} records of this chain contribute to an additive digest. */
  public int computeHash(int count) {
    return count == 0 ? 0 : (int) computeSaltedHash(count, 0);
  }

  /** Returns a hash of the record {@code sequence} that is independent for each {@code salt}. */
  public long computeSaltedHash(int sequence, int salt) {
    return mix(mix(bootId + salt) + ((long) sender << Integer.SIZE | sequence));
  }

  /** The finalizer of SplitMix64. */
  private static long mix(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ChainId id && sender == id.sender && bootId == id.bootId;
  }

  /** Written out because the generated method is slow without the optimizing compiler. */
  @Override
  public int hashCode() {
    return Long.hashCode(bootId) ^ sender;
  }
}
