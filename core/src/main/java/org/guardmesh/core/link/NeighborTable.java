package org.guardmesh.core.link;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.OpenedDatagram;
import org.jspecify.annotations.Nullable;

/**
 * The neighbors on all media. A full table keeps the links whose pair hash is lowest: both ends
 * compute the same hash, so they keep the same links and nothing is evicted and relearned in a
 * loop.
 */
public final class NeighborTable {
  /** The most neighbors on the radio, or on the LAN; their link report fits in a datagram. */
  public static final int MAX_NEIGHBORS = 320;

  /** The most uplink peers of a relay. */
  public static final int MAX_UPLINK_PEERS = 4096;

  private static final int HASH_MULTIPLIER = 0x9e3779b9;

  private final Host host;
  private final int ownId;
  private final List<Neighbor> all = new ArrayList<>();
  private final List<List<Neighbor>> byMedium = new ArrayList<>();
  private final List<Consumer<Neighbor>> removalListeners = new ArrayList<>();
  private final BitSet usedSlots = new BitSet();

  /** For each medium, the next neighbor to evict, or null if it must be searched for again. */
  private final @Nullable Neighbor[] evictionCandidates = new Neighbor[Medium.values().length];

  /** Open addressing by device ID, with linear probing, at most a quarter full. */
  private @Nullable Neighbor[] buckets = new Neighbor[16];

  private LinkReport ownRadioReport = LinkReport.EMPTY;

  public NeighborTable(NodeContext context) {
    host = context.getHost();
    ownId = context.getDeviceId();
    for (int index = 0; index < evictionCandidates.length; index++) {
      byMedium.add(new ArrayList<>());
    }
  }

  public void addRemovalListener(Consumer<Neighbor> listener) {
    removalListeners.add(listener);
  }

  public List<Neighbor> getNeighbors() {
    return all;
  }

  public List<Neighbor> getNeighbors(Medium medium) {
    return byMedium.get(medium.ordinal());
  }

  /** Returns a device's entry; of several boots, the verified one that was heard last. */
  public @Nullable Neighbor find(Medium medium, int deviceId) {
    Neighbor best = null;
    for (int probe = getHash(deviceId); ; probe++) {
      Neighbor neighbor = buckets[probe & (buckets.length - 1)];
      if (neighbor == null) {
        return best;
      }
      if (neighbor.getId() == deviceId
          && neighbor.getMedium() == medium
          && (best == null || isPreferred(neighbor, best))) {
        best = neighbor;
      }
    }
  }

  /** Returns the entry of a datagram's sender, or null if it is new and the table has no room. */
  public @Nullable Neighbor findOrAdd(
      Medium medium, long address, OpenedDatagram datagram, long nowUs) {
    for (int probe = getHash(datagram.getSenderId()); ; probe++) {
      Neighbor neighbor = buckets[probe & (buckets.length - 1)];
      if (neighbor == null) {
        return makeRoom(medium, datagram.getSenderId())
            ? add(medium, address, datagram, nowUs)
            : null;
      }
      if (neighbor.bootIdLow == datagram.getBootIdLow()
          && neighbor.bootIdHigh == datagram.getBootIdHigh()
          && neighbor.getId() == datagram.getSenderId()
          && neighbor.getMedium() == medium) {
        return neighbor;
      }
    }
  }

  /** Removes the neighbors on {@code medium} that have been silent for too long. */
  public void removeSilent(Medium medium, long nowUs) {
    List<Neighbor> neighbors = getNeighbors(medium);
    for (int index = neighbors.size() - 1; index >= 0; index--) {
      if (neighbors.get(index).isExpired(nowUs)) {
        remove(neighbors.get(index));
      }
    }
  }

  /** Updates each link's cost, and returns how many links became usable or unusable. */
  public int updateCosts(Medium medium, LoadMonitor load) {
    double utilization = load.getUtilization();
    double unheardShare = 0;
    int changeCount = 0;
    for (Neighbor neighbor : getNeighbors(medium)) {
      neighbor.quality.update(utilization);
      if (neighbor.isSilent()) {
        neighbor.unheardShare = 0;
      }
      unheardShare += neighbor.unheardShare;
      boolean isUsable = neighbor.getStableCost() != Neighbor.UNUSABLE_COST;
      if (isUsable != neighbor.wasUsable) {
        neighbor.wasUsable = isUsable;
        changeCount++;
      }
    }
    if (medium == Medium.RADIO) {
      load.setUnheardShare(unheardShare);
    }
    return changeCount;
  }

  /** Returns this node's link report for {@code medium}. */
  public LinkReport createReport(Medium medium) {
    LinkReport report = LinkReport.create(getNeighbors(medium));
    if (medium == Medium.RADIO) {
      ownRadioReport = report;
    }
    return report;
  }

  /** Records the link report that {@code sender} sent. */
  public void onReport(Neighbor sender, LinkReport report, long nowUs) {
    sender.onReport(report, ownId, nowUs);
    sender.quality.setOverlap(report.estimateOverlap(ownRadioReport));
  }

  private static boolean isPreferred(Neighbor neighbor, Neighbor other) {
    return neighbor.isVerified() != other.isVerified()
        ? neighbor.isVerified()
        : neighbor.getLastHeardUs() > other.getLastHeardUs();
  }

  private boolean makeRoom(Medium medium, int deviceId) {
    List<Neighbor> neighbors = getNeighbors(medium);
    if (neighbors.size() < (medium == Medium.UPLINK ? MAX_UPLINK_PEERS : MAX_NEIGHBORS)) {
      return true;
    }
    Neighbor candidate = evictionCandidates[medium.ordinal()];
    if (candidate == null) {
      candidate =
          Collections.max(neighbors, Comparator.comparingInt(other -> getPairHash(other.getId())));
      evictionCandidates[medium.ordinal()] = candidate;
    }
    if (getPairHash(deviceId) >= getPairHash(candidate.getId())) {
      return false;
    }
    remove(candidate);
    return true;
  }

  private Neighbor add(Medium medium, long address, OpenedDatagram datagram, long nowUs) {
    int slot = usedSlots.nextClearBit(0);
    usedSlots.set(slot);
    Neighbor neighbor = new Neighbor(host, medium, slot, address, datagram, nowUs);
    all.add(neighbor);
    getNeighbors(medium).add(neighbor);
    if (4 * all.size() > buckets.length) {
      buckets = new Neighbor[2 * buckets.length];
      all.forEach(this::insert);
    } else {
      insert(neighbor);
    }
    return neighbor;
  }

  private void remove(Neighbor neighbor) {
    neighbor.markRemoved();
    all.remove(neighbor);
    getNeighbors(neighbor.getMedium()).remove(neighbor);
    evictionCandidates[neighbor.getMedium().ordinal()] = null;
    Arrays.fill(buckets, null);
    all.forEach(this::insert);
    for (Consumer<Neighbor> listener : removalListeners) {
      listener.accept(neighbor);
    }
    usedSlots.clear(neighbor.getSlot());
  }

  private void insert(Neighbor neighbor) {
    int probe = getHash(neighbor.getId());
    while (buckets[probe & (buckets.length - 1)] != null) {
      probe++;
    }
    buckets[probe & (buckets.length - 1)] = neighbor;
  }

  /** Returns a 16-bit hash. */
  static int getHash(int deviceId) {
    return (deviceId * HASH_MULTIPLIER) >>> 16;
  }

  private int getPairHash(int deviceId) {

    int hash = (Math.min(ownId, deviceId) << 16 | Math.max(ownId, deviceId)) * HASH_MULTIPLIER;
    return (hash ^ hash >>> 15) * HASH_MULTIPLIER;
  }
}
