package org.guardmesh.core.transport.keyframe;

import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.message.RankReport;
import org.guardmesh.core.transport.message.Recoding;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in taking one chunk of a keyframe to command. Each hop names the next by the
 * gradient. If that one falls behind, a {@link Candidacy} of a better receiver replaces it.
 *
 * <p>A node fixes its cost when it joins, and is released only by a complete node of a strictly
 * lower cost. The chunk therefore cannot loop, and some complete node is always responsible.
 */
final class Corridor {

  private static final int MAX_REPLACEMENT_COUNT = 5;

  /** An incomplete hop that is not named for this long has been replaced, and falls silent. */
  private static final long LEASE_US = 25_000;

  /** An overheard hop is of use only over a link with this delivery ratio. */
  private static final double MIN_DELIVERY = 0.5;

  /** One that is this much better than the next hop replaces it. */
  private static final double SHORTCUT_FACTOR = 1.3;

  private record HeardHop(Neighbor neighbor, int rank, double progress) {}

  private final Chunk chunk;
  private final CommandGradient gradient;
  private final ChannelTiming timing;
  private int cost = RankReport.NO_CORRIDOR;
  private boolean isReleased;
  private boolean isLeaseExpired;
  private long leaseEndUs = Timer.NEVER;
  private @Nullable Receiver nextHop;
  private int replacementCount;

  /** The progress of each transmission to {@link #nextHop}, or 0 until that has stated its cost. */
  private double nextHopProgress;

  /** The best of the closer hops that this node has overheard. Joining it merges a fork. */
  private @Nullable HeardHop heardHop;

  Corridor(Chunk chunk, CommandGradient gradient, ChannelTiming timing) {
    this.chunk = chunk;
    this.gradient = gradient;
    this.timing = timing;
  }

  /** Returns the value of {@link RankReport#corridorCost}. */
  int getCost() {
    return gradient.isCommand() ? 0 : isLeaseExpired ? RankReport.NO_CORRIDOR : cost;
  }

  /** Returns the cost at which this node is in the corridor, or would join it. */
  int getOfferedCost() {
    return gradient.isCommand() || cost == RankReport.NO_CORRIDOR
        ? gradient.getCost(CommandPath.MESH)
        : cost;
  }

  boolean isResponsible() {
    return cost != RankReport.NO_CORRIDOR && !isReleased && !isLeaseExpired;
  }

  /** Returns the next hop while this node is responsible, unless it has none on the radio. */
  @Nullable Receiver getNextHop() {
    return isResponsible() ? nextHop : null;
  }

  /** Returns the value of {@link Recoding#candidateRank}. */
  int getCandidateRank(long nowUs) {
    Receiver hop = getNextHop();
    return hop != null
            && replacementCount < MAX_REPLACEMENT_COUNT
            && hop.isLagging(chunk.getRank(), nowUs)
        ? Math.min(chunk.getRank(), hop.getReportedRank() + 2)
        : 0;
  }

  /** Accepts the chunk from a neighbor of {@code senderCost}, if this node is closer to command. */
  void join(int senderCost, long nowUs) {
    if (gradient.isCommand() || getOfferedCost() >= senderCost) {
      return;
    }
    isLeaseExpired = false;
    leaseEndUs = nowUs + timing.scaleByLoad(LEASE_US) + 4 * timing.getLatencyUs();
    if (cost != RankReport.NO_CORRIDOR) {
      return;
    }
    cost = getOfferedCost();
    if (heardHop != null) {
      setNextHop(heardHop.neighbor(), heardHop.rank());
      return;
    }
    List<Neighbor> ranked = gradient.rankNeighbors(CommandPath.MESH, 1);
    if (!ranked.isEmpty() && ranked.get(0).getMedium() == Medium.RADIO) {
      setNextHop(ranked.get(0), 0);
    }
  }

  /** Ends this node's responsibility. */
  void release() {
    isReleased = cost != RankReport.NO_CORRIDOR;
  }

  /** Applies the rank and the corridor cost that {@code sender} has stated. */
  void onRank(Neighbor sender, int rank, int senderCost, int inFlightCount) {
    if (senderCost >= getOfferedCost()) {
      return;
    }
    double progress = (getOfferedCost() - senderCost) * sender.getDeliveryRatio();
    if (sender.getDeliveryRatio() >= MIN_DELIVERY
        && getOfferedCost() - senderCost >= Candidacy.MIN_PROGRESS
        && (heardHop == null
            || progress > heardHop.progress()
            || sender.equals(heardHop.neighbor()))) {
      onBetterHop(new HeardHop(sender, rank, progress));
    }
    if (rank == chunk.getHeader().getSymbolCount()) {
      release();
    } else if (nextHop != null && nextHop.getNeighbor().equals(sender)) {
      nextHopProgress = progress;
      nextHop.onReport(rank, chunk.getRank(), inFlightCount);
    } else if (nextHop != null) {
      nextHop.onProgressAhead(rank, chunk.getRank());
    }
  }

  /** Replaces a next hop that lags by a {@code candidate} of {@code rank}. */
  void onOffer(Neighbor candidate, int rank, long nowUs) {
    if (getCandidateRank(nowUs) > 0) {
      replacementCount++;
      setNextHop(candidate, rank);
    }
  }

  /**
   * Applies the timeouts, and returns false if this node has the whole chunk and no radio link
   * leads on. A complete node needs no lease, because its upstream hop may rely on it.
   */
  boolean update(long nowUs) {
    isLeaseExpired |= nowUs > leaseEndUs;
    leaseEndUs = chunk.isComplete() ? Timer.NEVER : leaseEndUs;
    return !chunk.isComplete()
        || !isResponsible()
        || (nextHop != null && !nextHop.hasFailed(nowUs));
  }

  private void onBetterHop(HeardHop hop) {
    boolean isNew = heardHop == null || !hop.neighbor().equals(heardHop.neighbor());
    heardHop = hop;
    if (isNew
        && nextHop != null
        && nextHopProgress > 0
        && hop.progress() > SHORTCUT_FACTOR * nextHopProgress
        && hop.rank() >= nextHop.getReportedRank() - 1) {
      setNextHop(hop.neighbor(), hop.rank());
    }
  }

  private void setNextHop(Neighbor neighbor, int rank) {
    nextHop = new Receiver(neighbor, chunk.getHeader().getSymbolCount(), rank, true, timing);
    nextHopProgress = 0;
  }
}
