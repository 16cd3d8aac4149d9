package org.guardmesh.core.link;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the entry that a full neighbor table gives up for a new device.
 *
 * <p>Silent and rarely heard devices go first. Of the links that others bypass, those with the
 * lowest pair hash stay: both ends compute the same hash, so they keep the same links, and nothing
 * is evicted and relearned in a loop. A link that nothing bypasses displaces any of these. If the
 * table holds only such links, they take turns.
 */
final class EvictionPolicy {
  /** A turn is long enough for a handshake and an exchange of alerts. */
  static final long MIN_TENURE_US = 3_000_000;

  /** How long a refusal answers for the devices of a higher hash, to save the search. */
  private static final long REFUSAL_LIFETIME_US = 100_000;

  /** How much a link is needed, from the least to the most. */
  private enum Need {
    /** The device is silent or rarely heard. */
    NONE,
    /** Other links lead to the device. */
    BYPASSED,
    /** No other link is known to lead to the device. */
    ESSENTIAL,
    /** The link is the only one of a whole radio component. */
    BRIDGE
  }

  private final int ownId;
  private int refusedHash;
  private long refusalEndUs;

  EvictionPolicy(int ownId) {
    this.ownId = ownId;
  }

  /** Returns the one of {@code entries} to evict for {@code deviceId}, or null to refuse it. */
  @Nullable Neighbor selectVictim(
      List<Neighbor> entries, int deviceId, boolean isEssential, long nowUs) {
    int hash = getPairHash(deviceId);
    if (!isEssential && nowUs < refusalEndUs && hash >= refusedHash) {
      return null;
    }
    Neighbor victim = entries.get(0);
    for (Neighbor entry : entries) {
      victim = isEvictedBefore(entry, victim) ? entry : victim;
    }
    Need need = getNeed(victim);
    int victimHash = need == Need.BYPASSED ? getPairHash(victim.getId()) : Integer.MIN_VALUE;
    boolean isEvicted =
        switch (need) {
          case NONE -> true;
          case BYPASSED -> isEssential || hash < victimHash;
          case ESSENTIAL -> isEssential && nowUs - victim.createdUs >= MIN_TENURE_US;
          case BRIDGE -> false;
        };
    if (isEvicted) {
      return victim;
    }
    refusedHash = victimHash;
    refusalEndUs = nowUs + REFUSAL_LIFETIME_US;
    return null;
  }

  private boolean isEvictedBefore(Neighbor entry, Neighbor other) {
    Need need = getNeed(entry);
    int order = need.compareTo(getNeed(other));
    if (order != 0) {
      return order < 0;
    }
    return switch (need) {
      case NONE -> entry.getLastHeardUs() < other.getLastHeardUs();
      case BYPASSED -> getPairHash(entry.getId()) > getPairHash(other.getId());
      case ESSENTIAL, BRIDGE -> entry.createdUs < other.createdUs;
    };
  }

  private static Need getNeed(Neighbor entry) {
    if (entry.isSilent() || !entry.isListed) {
      return Need.NONE;
    }
    if (entry.isBridge) {
      return Need.BRIDGE;
    }
    return entry.isBypassed ? Need.BYPASSED : Need.ESSENTIAL;
  }

  private int getPairHash(int deviceId) {
    int pair = Math.min(ownId, deviceId) << 16 | Math.max(ownId, deviceId);
    int hash = pair * NeighborTable.HASH_MULTIPLIER;
    return (hash ^ hash >>> 15) * NeighborTable.HASH_MULTIPLIER;
  }
}
