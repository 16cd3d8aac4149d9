package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.jspecify.annotations.Nullable;

/** The neighbors from which this node can get one stream. */
final class UpstreamTable {
  private static final int CAPACITY = 16;

  private final List<Upstream> entries = new ArrayList<>(4);
  private int floodVersion = -1;

  List<Upstream> getEntries() {
    return entries;
  }

  @Nullable Upstream find(Neighbor neighbor) {
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).neighbor.equals(neighbor)) {
        return entries.get(index);
      }
    }
    return null;
  }

  @Nullable Upstream find(Medium medium, int deviceId) {
    for (Upstream entry : entries) {
      if (entry.neighbor.getId() == deviceId
          && entry.neighbor.getMedium() == medium
          && !entry.neighbor.isRemoved()) {
        return entry;
      }
    }
    return null;
  }

  /**
   * Returns the neighbor's entry. A full table evicts its least useful entry but {@code retained}.
   */
  Upstream findOrAdd(Neighbor neighbor, @Nullable Upstream retained, long nowUs) {
    Upstream entry = find(neighbor);
    if (entry == null) {
      if (entries.size() == CAPACITY) {
        entries.remove(
            Collections.max(
                entries,
                Comparator.comparingInt(
                    other -> other.equals(retained) ? -1 : getCostVia(other, nowUs))));
      }
      entry = new Upstream(neighbor);
      entries.add(entry);
    }
    return entry;
  }

  void onFloodCopy(Upstream entry, int version, int cost) {
    if (version >= entry.floodVersion) {
      entry.floodVersion = version;
      entry.floodCost = cost;
      floodVersion = Math.max(floodVersion, version);
    }
  }

  /** Returns the entry's cost in the last two announcements, or {@link Upstream#NO_PATH}. */
  int getFloodCost(Upstream entry) {
    int lag = floodVersion - entry.floodVersion;
    return lag > 1 ? Upstream.NO_PATH : entry.floodCost + lag * Neighbor.UNIT_COST;
  }

  /** Returns the entry's own cost from the source, from its advert if that is recent. */
  int getCost(Upstream entry, long nowUs) {
    Advert advert = entry.getAdvert(nowUs);
    return advert == null ? getFloodCost(entry) : advert.cost();
  }

  int getCostVia(Upstream entry, long nowUs) {
    return entry.neighbor.isRemoved()
        ? Upstream.NO_PATH
        : Math.min(Upstream.NO_PATH, getCost(entry, nowUs) + entry.neighbor.getCost());
  }

  /** Returns the lowest cost through any neighbor that does not subscribe to this node. */
  int getBestCost(long nowUs) {
    int best = Upstream.NO_PATH;
    for (Upstream entry : entries) {
      if (!entry.isChild(nowUs)) {
        best = Math.min(best, getCostVia(entry, nowUs));
      }
    }
    return best;
  }
}
