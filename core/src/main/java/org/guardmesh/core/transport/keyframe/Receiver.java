package org.guardmesh.core.transport.keyframe;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.send.ChannelTiming;

/** A neighbor that this node must bring to the full rank of one chunk, and its probable rank. */
final class Receiver {
  /** On ideal hosts and an idle channel, a receiver answers a symbol within this time. */
  static final long ANSWER_US = 1_500;

  /** The predicted delivery ratio is that under load. A lower estimate would waste symbols. */
  private static final double DELIVERY_FACTOR = 1.2;

  private static final double MIN_DELIVERY = 0.5;

  /** The share of another sender's predicted deliveries that raise the neighbor's rank. */
  private static final double OVERHEARING_FACTOR = 0.6;

  /** A complete sender exceeds the estimate by this much, because a poll costs a round trip. */
  private static final double RANK_MARGIN = 2;

  /** A neighbor lags if this many symbols, less those for its progress, show no effect. */
  private static final double MAX_LAG = 7;

  /** A link works if it needs at most this many transmissions for each rank. */
  private static final double TRANSMISSIONS_PER_RANK = 2;

  /** A link is given up at this lag, if it has also made no progress for some round trips. */
  private static final double FAILED_LAG = 22;

  private static final int STALL_ANSWER_COUNT = 8;

  private final Neighbor neighbor;
  private final int partCount;
  private final boolean isPolled;
  private final ChannelTiming timing;
  private double estimatedRank;
  private int reportedRank;
  private boolean hasAnswered;
  private double lag;
  private long laggingSinceUs;

  /** When the first symbol since the last progress was sent. */
  private long stalledSinceUs = Timer.NEVER;

  private long sentUs = Timer.DISTANT_PAST_US;

  /** Polls of requesters would multiply the load of a channel that loses their answers. */
  Receiver(Neighbor neighbor, int partCount, int rank, boolean isPolled, ChannelTiming timing) {
    this.isPolled = isPolled;
    this.neighbor = neighbor;
    this.partCount = partCount;
    this.timing = timing;
    estimatedRank = rank;
    reportedRank = rank;
  }

  Neighbor getNeighbor() {
    return neighbor;
  }

  boolean isPolled() {
    return isPolled;
  }

  int getReportedRank() {
    return reportedRank;
  }

  /**
   * Returns when a sender of {@code senderRank} should send its next symbol, or {@link
   * Timer#NEVER}. One that the neighbor probably does not need serves as a poll.
   */
  long getDueUs(int senderRank) {
    boolean isComplete = senderRank == partCount;
    if (estimatedRank
        < (isComplete
            ? partCount + (isPolled ? RANK_MARGIN : RANK_MARGIN / 4)
            : senderRank - 0.3)) {
      return 0;
    }
    return isPolled && (isComplete || (!hasAnswered && lag < 2 * MAX_LAG))
        ? sentUs + timing.getAnswerTimeoutUs(ANSWER_US)
        : Timer.NEVER;
  }

  void onSent(long nowUs) {
    laggingSinceUs = lag == 0 ? nowUs : laggingSinceUs;
    stalledSinceUs = Math.min(stalledSinceUs, nowUs);
    lag++;
    sentUs = nowUs;
    estimatedRank += getDelivery();
  }

  /** Records a symbol of another {@code sender}, which the neighbor may have received too. */
  void onOverheard(Neighbor sender, int senderRank) {
    if (estimatedRank < senderRank) {
      estimatedRank += OVERHEARING_FACTOR * NeighborRanks.predictDelivery(sender, neighbor);
    }
  }

  /** Records that the neighbor had {@code rank} before the last {@code inFlightCount} symbols. */
  void onReport(int rank, int senderRank, int inFlightCount) {
    onProgressAhead(rank, senderRank);
    estimatedRank = rank + inFlightCount * getDelivery();
  }

  /** Records that the neighbor, or a node that can take its place, has {@code rank}. */
  void onProgressAhead(int rank, int senderRank) {
    boolean isLevel = senderRank < partCount && rank >= senderRank - 1;
    lag =
        hasAnswered && !isLevel
            ? Math.max(0, lag - TRANSMISSIONS_PER_RANK * Math.max(0, rank - reportedRank))
            : 0;
    hasAnswered = true;
    stalledSinceUs = rank > reportedRank || isLevel ? Timer.NEVER : stalledSinceUs;
    reportedRank = Math.max(reportedRank, rank);
    estimatedRank = Math.max(estimatedRank, rank);
  }

  /** Returns whether the neighbor is far behind a sender of {@code senderRank}, or is silent. */
  boolean isLagging(int senderRank, long nowUs) {
    return lag >= MAX_LAG
        && (senderRank == partCount || !hasAnswered || senderRank > reportedRank + 2)
        && nowUs - laggingSinceUs > 2 * timing.getAnswerTimeoutUs(ANSWER_US);
  }

  boolean hasFailed(long nowUs) {
    return lag >= Math.min(FAILED_LAG, MAX_LAG + partCount)
        && nowUs - stalledSinceUs > STALL_ANSWER_COUNT * timing.getAnswerTimeoutUs(ANSWER_US);
  }

  private double getDelivery() {
    return Math.max(MIN_DELIVERY, DELIVERY_FACTOR * neighbor.getDeliveryRatio());
  }
}
