package org.guardmesh.core.transport.tree.lease;

import java.util.function.Predicate;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.repair.Upstream;
import org.guardmesh.core.transport.repair.UpstreamTable;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node must join a neighbor, and which.
 *
 * <p>The copies from several forwarders add up, so what counts is the <i>supply</i>: the sum of
 * their delivery ratios. A node with enough supply sends nothing, so a forwarder that nobody
 * depends on loses its lease. A forwarder counts only suppliers whose cost is below its own, which
 * excludes its descendants.
 */
final class SupplierSelector {
  /** How many copies of each chunk a node must overhear before it lets a forwarder's lease end. */
  private static final double MIN_SUPPLY = 0.85;

  /** A new forwarder costs a whole chunk, so it is recruited only if most chunks need a repair. */
  private static final double LEAF_REPAIRED_SHARE = 0.7;

  /** A forwarder's repairs also delay everyone behind it. */
  private static final double FORWARDER_REPAIRED_SHARE = 0.55;

  /** A supplier that adds less is not worth its airtime. */
  private static final double MIN_ADDED_SUPPLY = 0.4;

  private static final double MIN_IMPROVEMENT = 0.15;
  private static final int NEW_FORWARDER_PENALTY = 100;

  /** Below this delivery ratio, a route through one more hop is better. */
  private static final double WEAK_DELIVERY = 0.5;

  /**
   * The supplier to depend on.
   *
   * @param isWeak whether a neighbor with a better link would be worth recruiting
   */
  record Choice(Upstream supplier, boolean needsJoin, boolean isWeak) {
    static Choice of(Upstream supplier, long nowUs) {
      return new Choice(supplier, !supplier.isServing(nowUs), false);
    }

    boolean isSatisfactory(long nowUs) {
      return !isWeak && !isUnanswered(nowUs);
    }

    boolean isWorseThan(Upstream other, long nowUs) {
      return isUnanswered(nowUs) || other.getDelivery() > supplier.getDelivery() + MIN_IMPROVEMENT;
    }

    private boolean isUnanswered(long nowUs) {
      return needsJoin && supplier.isUnresponsive(nowUs);
    }
  }

  private final UpstreamTable upstreams;
  private final ChunkStore store;

  SupplierSelector(UpstreamTable upstreams, ChunkStore store) {
    this.upstreams = upstreams;
    this.store = store;
  }

  /** Returns the choice for a node that has had to ask for {@code repairedShare} of its chunks. */
  @Nullable Choice select(boolean isForwarder, double repairedShare, long nowUs) {
    int ceiling =
        isForwarder
            ? upstreams.getOwnCost(store.getArrivals().isReceiving(nowUs), nowUs)
            : Upstream.NO_PATH;
    return selectAmong(
        entry -> entry.getCost(nowUs) < ceiling && !entry.isDescendant(nowUs),
        repairedShare > (isForwarder ? FORWARDER_REPAIRED_SHARE : LEAF_REPAIRED_SHARE),
        nowUs);
  }

  /** Returns the choice among the neighbors with newer data, which cannot depend on this node. */
  @Nullable Choice selectAhead(long nowUs) {
    return selectAmong(
        entry -> entry.isAhead(store.getNewestSequence(), nowUs) && !entry.isDescendant(nowUs),
        true,
        nowUs);
  }

  private @Nullable Choice selectAmong(
      Predicate<Upstream> isEligible, boolean mayRecruit, long nowUs) {
    double supply = 0;
    Upstream serving = null;
    for (Upstream entry : upstreams.getEntries()) {
      if (entry.isServing(nowUs) && isEligible.test(entry)) {
        supply += entry.getDelivery();
        serving = serving == null || entry.getDelivery() > serving.getDelivery() ? entry : serving;
      }
    }

    Upstream best = null;
    int bestScore = Integer.MAX_VALUE;
    for (int index = 0;
        (supply < MIN_SUPPLY || mayRecruit) && index < upstreams.getEntries().size();
        index++) {
      Upstream entry = upstreams.getEntries().get(index);
      boolean isSending =
          entry.isForwarding(nowUs)
              || entry.getPromisedUntilUs() > nowUs
              || entry.getCost(nowUs) == 0;
      boolean isUseful =
          serving == null
              || (isSending
                  && supply < MIN_SUPPLY
                  && entry.getDelivery() > Math.min(supply, MIN_ADDED_SUPPLY))
              || (mayRecruit && entry.getDelivery() > serving.getDelivery() + MIN_IMPROVEMENT);
      if (isUseful && !entry.isServing(nowUs) && isReachable(entry) && isEligible.test(entry)) {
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
    Upstream supplier = best == null ? serving : best;
    if (supplier == null) {
      return null;
    }
    boolean isWeak =
        (mayRecruit || !supplier.isForwarding(nowUs)) && supplier.getDelivery() < WEAK_DELIVERY;
    return new Choice(supplier, best != null, isWeak);
  }

  /** Returns the choice of a node whose tree may be broken or looped, which a gradient is not. */
  @Nullable Choice followGradient(long nowUs) {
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
    return best == null ? null : Choice.of(best, nowUs);
  }

  private static boolean isReachable(Upstream entry) {
    return entry.getNeighbor().getCost() < Neighbor.UNUSABLE_COST;
  }
}
