package org.guardmesh.core.transport.keyframe;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;

/**
 * The probable rank of each neighbor in the flood of one chunk. A node at the flood's edge has the
 * most neighbors that lack symbols, and so sends first.
 */
final class NeighborRanks {
  /** Link costs predict the delivery under load, and a neighbor also hears senders hidden here. */
  private static final double DELIVERY_FACTOR = 1.2;

  /** A node stays silent unless this share of its symbol's receivers needs it. */
  private static final double MIN_UTILITY = 0.4;

  private final LinkLayer link;
  private final int partCount;
  private final Map<Neighbor, Double> ranks = new HashMap<>();

  NeighborRanks(LinkLayer link, int partCount) {
    this.link = link;
    this.partCount = partCount;
  }

  private double getRank(Neighbor neighbor) {
    return ranks.getOrDefault(neighbor, 0.0);
  }

  void onReport(Neighbor neighbor, int rank) {
    ranks.put(neighbor, rank == partCount ? 2.0 * partCount : rank);
  }

  /** Credits the common neighbors with a symbol of {@code sender}, by the links that it reports. */
  void onOverheard(Neighbor sender, int senderRank) {
    for (Neighbor neighbor : link.getNeighbors(Medium.RADIO)) {
      addSymbol(neighbor, senderRank, predictDelivery(sender, neighbor));
    }
  }

  /**
   * Returns the share of the frames of {@code sender} that reach {@code receiver}, by its report.
   */
  static double predictDelivery(Neighbor sender, Neighbor receiver) {
    int cost = sender.getCostTo(receiver.getId());
    // A link's cost doubles with each 8% of loss.
    return cost == Neighbor.UNUSABLE_COST
        ? 0
        : 0.92 - 0.08 * StrictMath.log((double) cost / Neighbor.UNIT_COST) / StrictMath.log(2);
  }

  void onSent(int ownRank) {
    for (Neighbor neighbor : link.getNeighbors(Medium.RADIO)) {
      addSymbol(neighbor, ownRank, neighbor.getDeliveryRatio());
    }
  }

  /**
   * Returns the delay of this node's next symbol, or {@link Timer#NEVER}. All neighbors together
   * send at most about one symbol in each {@code frameUs}, however many they are.
   */
  long drawDelayUs(int ownRank, long frameUs, SplittableRandom random) {
    double receiverCount = 0;
    double usefulCount = 0;
    for (Neighbor neighbor : link.getNeighbors(Medium.RADIO)) {
      double deficit = ownRank + (ownRank == partCount ? 1 : 0) - getRank(neighbor);
      double delivery = neighbor.getDeliveryRatio();
      receiverCount += delivery;
      usefulCount += delivery * Math.max(0, Math.min(1, deficit / 2));
    }
    if (usefulCount <= MIN_UTILITY * receiverCount) {
      return Timer.NEVER;
    }
    double utility = usefulCount / receiverCount;
    double meanUs = receiverCount * frameUs / (utility * utility);
    return (long) (-meanUs * StrictMath.log(1 - random.nextDouble()));
  }

  private void addSymbol(Neighbor neighbor, int senderRank, double delivery) {
    if (senderRank == partCount || getRank(neighbor) < senderRank) {
      ranks.merge(neighbor, DELIVERY_FACTOR * Math.max(0, delivery), Double::sum);
    }
  }
}
