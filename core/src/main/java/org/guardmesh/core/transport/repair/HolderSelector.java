package org.guardmesh.core.transport.repair;

import java.util.Collections;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.transport.cache.Chunk;
import org.jspecify.annotations.Nullable;

/** Chooses the neighbor to ask for a chunk's missing symbols, among those known to hold it. */
final class HolderSelector {
  /** A holder with a lower chance is asked only after a solicit has found no better one. */
  private static final double MIN_CHANCE = 0.2;

  /** The parent may have the chunk queued, and then answers with that burst. */
  private static final double PARENT_PREFERENCE = 2;

  /** The custodian's answer also renews its offer. */
  private static final double CUSTODIAN_PREFERENCE = 2;

  private HolderSelector() {}

  /**
   * Returns the holder with the best chance of a successful repair, if any.
   *
   * @param asked the neighbors that have been asked for the chunk, once for each request
   */
  static @Nullable Upstream select(
      UpstreamTable upstreams,
      Chunk chunk,
      List<Neighbor> asked,
      boolean isLastResort,
      long nowUs) {
    Neighbor custodian = chunk.isOffered() ? chunk.findOrAddCustody().getOfferer() : null;
    Upstream best = null;
    double bestChance = isLastResort || custodian != null || chunk.getLayer() > 0 ? 0 : MIN_CHANCE;
    for (Upstream entry : upstreams.getEntries()) {
      Neighbor neighbor = entry.getNeighbor();
      if ((neighbor.equals(custodian) || entry.holds(chunk, nowUs)) && !neighbor.isRemoved()) {
        double chance =
            entry.getDelivery()
                * neighbor.getOutboundDelivery()
                * (neighbor.equals(custodian) ? CUSTODIAN_PREFERENCE : 1)
                * (entry.equals(upstreams.getParent()) ? PARENT_PREFERENCE : 1)
                / (1 + Collections.frequency(asked, neighbor));
        if (chance > bestChance) {
          best = entry;
          bestChance = chance;
        }
      }
    }
    return best;
  }
}
