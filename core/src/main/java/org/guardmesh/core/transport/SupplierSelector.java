package org.guardmesh.core.transport;

import java.util.function.Predicate;
import org.guardmesh.core.link.Neighbor;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node must join a neighbor, and which.
 *
 * <p>Coded symbols from several forwarders add up, so what counts is the <i>supply</i>: the sum of
 * their delivery ratios. A node with enough supply sends nothing, so a forwarder that nobody
 * depends on loses its lease. A forwarder counts only suppliers whose cost is below its own, which
 * excludes its descendants.
 */
final class SupplierSelector {
  /** A new forwarder costs a whole chunk, so it is recruited only if most chunks need a repair. */
  private static final double LEAF_REPAIRED_SHARE = 0.7;

  /** A forwarder's repairs also delay everyone behind it. */
  private static final double FORWARDER_REPAIRED_SHARE = 0.55;

  /** A supplier that adds less is not worth its airtime. */
  private static final double MIN_ADDED_SUPPLY = 0.4;

  private static final double MIN_IMPROVEMENT = 0.15;
  private static final int NEW_FORWARDER_PENALTY = 100;

  /** The supplier to depend on, and whether it must be sent a join. */
  record Choice(Upstream supplier, boolean needsJoin) {}

  private final UpstreamTable upstreams;
  private final ChunkStore store;
  private final double minSupply;

  SupplierSelector(UpstreamTable upstreams, ChunkStore store, double minSupply) {
    this.upstreams = upstreams;
    this.store = store;
    this.minSupply = minSupply;
  }

  /** Returns the choice for a node that has had to ask for {@code repairedShare} of its chunks. */
  @Nullable Choice select(int layer, boolean isForwarder, double repairedShare, long nowUs) {
    int ceiling =
        isForwarder
            ? upstreams.getOwnCost(store.getArrivals().isReceiving(nowUs), nowUs)
            : Upstream.NO_PATH;
    Predicate<Upstream> isEligible =
        entry -> entry.getCost(nowUs) < ceiling && !entry.isChild(nowUs);
    double supply = 0;
    Upstream serving = null;
    for (Upstream entry : upstreams.getEntries()) {
      if (entry.isServing(layer, nowUs) && isEligible.test(entry)) {
        supply += entry.getDelivery();
        serving = serving == null || entry.getDelivery() > serving.getDelivery() ? entry : serving;
      }
    }
    boolean mayRecruit =
        repairedShare > (isForwarder ? FORWARDER_REPAIRED_SHARE : LEAF_REPAIRED_SHARE);
    Upstream best = null;
    int bestScore = Integer.MAX_VALUE;
    for (int index = 0;
        (supply < minSupply || mayRecruit) && index < upstreams.getEntries().size();
        index++) {
      Upstream entry = upstreams.getEntries().get(index);
      boolean isSending =
          entry.isForwarding(nowUs)
              || entry.getPromisedUntilUs() > nowUs
              || entry.getCost(nowUs) == 0;
      boolean isUseful =
          serving == null
              || (isSending
                  && supply < minSupply
                  && entry.getDelivery() > Math.min(supply, MIN_ADDED_SUPPLY))
              || (mayRecruit && entry.getDelivery() > serving.getDelivery() + MIN_IMPROVEMENT);
      if (isUseful
          && !entry.isServing(layer, nowUs)
          && isReachable(entry)
          && isEligible.test(entry)) {
        int score =
            2 * entry.getLinkCost()
                + entry.getCost(nowUs) / 2
                + entry.getSilencePenalty(nowUs)
                + (isSending ? 0 : NEW_FORWARDER_PENALTY);
        if (score < bestScore) {
          best = entry;
          bestScore = score;
        }
      }
    }
    if (best != null) {
      return new Choice(best, true);
    }
    return serving == null ? null : new Choice(serving, false);
  }

  /** Returns the choice of a node whose tree may be broken or looped, which a gradient is not. */
  @Nullable Choice followGradient(int layer, long nowUs) {
    Upstream best = null;
    int bestCost = Upstream.NO_PATH;
    for (Upstream entry : upstreams.getEntries()) {
      int cost =
          entry.getGradientCost(nowUs)
              + entry.getNeighbor().getCost()
              + entry.getSilencePenalty(nowUs);
      if (cost < bestCost) {
        best = entry;
        bestCost = cost;
      }
    }
    return best == null ? null : new Choice(best, !best.isServing(layer, nowUs));
  }

  private static boolean isReachable(Upstream entry) {
    return entry.getNeighbor().getCost() < Neighbor.UNUSABLE_COST;
  }
}
