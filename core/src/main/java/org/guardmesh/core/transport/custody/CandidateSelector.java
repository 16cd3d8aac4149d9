package org.guardmesh.core.transport.custody;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.CustodyRecord;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.UplinkGrants;
import org.jspecify.annotations.Nullable;

/** Chooses the path of a command-bound chunk, and the neighbors to which it is offered next. */
public final class CandidateSelector {
  /** A chunk is in a dead end once its custodian's cost exceeds the chunk's lowest by this much. */
  static final int DEAD_END_COST = 2 * Neighbor.UNIT_COST;

  /**
   * In a dead end that is this much deeper, a chunk waits at each hop for a round, and leaves it
   * the airtime.
   */
  private static final double DEEP_DEAD_END_FACTOR = 1.1;

  private static final int MAX_UPLINK_ATTEMPTS = 2;
  private static final long UPLINK_HOLD_DOWN_US = 1_000_000;

  private static final long SUCCESSOR_LIFETIME_US = 3_000_000;

  /**
   * A chunk that returns more often is circling, and waits at each visit for the gradient to heal.
   */
  private static final int MAX_PROMPT_VISITS = 2;

  /** With other candidates to fall back on, a lossy link counts for less than its cost. */
  private static final double LINK_WEIGHT = 0.75;

  /** A keyframe has parity, so that it can use longer links. */
  private static final double KEYFRAME_LINK_WEIGHT = 0.4;

  private static final double LONG_HOP_LINK_WEIGHT = 0.25;

  /** After this many offers, a custodian prefers reliable links to long ones. */
  private static final int RELIABLE_LINK_ATTEMPT = 2;

  private static final int CLEAN_LINK_COST = 24;
  private static final int LOSSY_LINK_COST = 80;
  private static final int BURST_CANDIDATE_COUNT = 3;
  private static final int SINGLE_FRAME_CANDIDATE_COUNT = 4;

  private final CommandGradient gradient;
  private final UplinkService uplink;
  private final ChannelTiming timing;
  private final Counters<MediaCounter> counters;
  private final UplinkGrants uplinkGrants;
  private @Nullable Neighbor successor;
  private long successorUs;
  private long returnedUs = Timer.DISTANT_PAST_US;
  private long uplinkFailedUs = Timer.DISTANT_PAST_US;

  public CandidateSelector(
      CommandGradient gradient,
      UplinkService uplink,
      UplinkGrants uplinkGrants,
      ChannelTiming timing,
      Counters<MediaCounter> counters) {
    this.gradient = gradient;
    this.uplink = uplink;
    this.uplinkGrants = uplinkGrants;
    this.timing = timing;
    this.counters = counters;
  }

  /** Returns the path on which a chunk leaves its source, and has the source's uplink measured. */
  CommandPath selectFirstPath() {
    uplink.activate();
    return gradient.getBestPath();
  }

  /** Returns the candidates, or null if the path has no capacity for the chunk. */
  @Nullable List<Neighbor> select(Chunk chunk, long rank, long nowUs) {
    CustodyRecord record = chunk.findOrAddCustody();
    if (record.getVisitCount() > 1) {
      // The chunk has returned, so the successor's claims did not prove a path.
      successor = null;
      returnedUs = record.getAttemptCount() + record.getWaitCount() == 0 ? nowUs : returnedUs;
    }

    if (record.getPath() == CommandPath.UPLINK) {
      List<Neighbor> candidates = findCandidates(CommandPath.UPLINK, chunk);
      boolean hasFailed =
          candidates.isEmpty()
              || nowUs - uplinkFailedUs < UPLINK_HOLD_DOWN_US
              || record.getAttemptCount() >= 2 * MAX_UPLINK_ATTEMPTS
              || isInDeadEnd(record)
              || isBackingOff(record)
              || isUplinkTooSlow(candidates.get(0), rank);
      if (!(hasFailed && gradient.hasMeshPath()) && fitsUplink(chunk, rank, candidates, nowUs)) {
        return candidates;
      }
      if (!gradient.hasMeshPath()) {
        return null;
      }
      record.switchPath(CommandPath.MESH, gradient.getCost(CommandPath.MESH));
    }

    if (gradient.isSilentSince(returnedUs)
        && FlowRank.getFlowClass(rank) != FlowClass.EMERGENCY_VOICE) {
      // Command is probably cut off, so every offer would circle. An overload can look the same,
      // and an emergency call must cross that.
      return List.of();
    }
    if (isInDeadEnd(record)) {
      if (chunk.getLayer() > 0) {
        return null;
      }
      if (record.getPath() == CommandPath.MESH && gradient.hasRisen()) {
        counters.increment(MediaCounter.MEDIA_DEAD_ENDS);
        record.switchPath(CommandPath.RESEND, gradient.getCost(CommandPath.RESEND));
      } else if (record.getAttemptCount() + record.getWaitCount() == 0 && isInDeepDeadEnd(record)) {
        return List.of();
      }
    }
    if (isBackingOff(record)) {
      return List.of();
    }
    List<Neighbor> candidates = findCandidates(CommandPath.MESH, chunk);

    // On a jammed channel, the gradient loses paths that data still proves.
    return candidates.isEmpty() && successor != null && nowUs - successorUs < SUCCESSOR_LIFETIME_US
        ? List.of(successor)
        : candidates;
  }

  /** Records that {@code neighbor} has claimed a chunk from this node. */
  void onClaimed(Neighbor neighbor, CustodyRecord record, long nowUs) {
    if (neighbor.getMedium() == Medium.RADIO && record.getVisitCount() == 1) {
      successor = neighbor;
      successorUs = nowUs;
    }
  }

  /** Penalizes candidates that have repeatedly not answered. */
  void onUnanswered(CustodyRecord record, long nowUs) {
    int attemptCount = record.getAttemptCount();
    int unansweredCount = record.countTimeout();
    for (Neighbor candidate : record.getCandidates()) {
      if (candidate.getMedium() == Medium.UPLINK && attemptCount >= MAX_UPLINK_ATTEMPTS) {
        uplinkFailedUs = nowUs;
        uplink.reportFailure(candidate);
      }
      if (unansweredCount > 1) {
        gradient.onUnanswered(candidate, unansweredCount - 1);
      }
    }
  }

  /**
   * Returns whether {@code nextHop} is an uplink on which a chunk of {@code rank} would be late.
   */
  private boolean isUplinkTooSlow(Neighbor nextHop, long rank) {
    return nextHop.getMedium() == Medium.UPLINK
        && (FlowRank.isVoice(rank) ? !gradient.isUplinkFast() : uplinkGrants.isHeld(nextHop, rank));
  }

  private boolean fitsUplink(Chunk chunk, long rank, List<Neighbor> candidates, long nowUs) {
    if (candidates.isEmpty() || candidates.get(0).getMedium() != Medium.UPLINK) {
      return true;
    }
    uplink.activate();
    ChunkHeader header = chunk.getHeader();

    return chunk.findOrAddCustody().getAttemptCount() > 0
        || uplinkGrants.tryGrant(candidates.get(0), header, header.getSymbolCount(), rank, nowUs);
  }

  /** Returns the next hops on {@code path}, closest to command first. */
  private List<Neighbor> findCandidates(CommandPath path, Chunk chunk) {
    // A single frame crosses a long link far more often than a whole burst does.
    boolean isSingleFrame = chunk.getHeader().getSymbolCount() == 1;
    double linkWeight =
        isSingleFrame || timing.isLatencyBound()
            ? LONG_HOP_LINK_WEIGHT
            : chunk.getHeader().isKeyframe() ? KEYFRAME_LINK_WEIGHT : LINK_WEIGHT;
    List<Neighbor> ranked =
        gradient.rankNeighbors(
            path,
            chunk.findOrAddCustody().getAttemptCount() >= RELIABLE_LINK_ATTEMPT ? 1 : linkWeight);
    if (ranked.isEmpty() || ranked.get(0).getMedium() != Medium.RADIO) {
      return ranked.isEmpty() ? ranked : List.of(ranked.get(0));
    }
    ranked.removeIf(neighbor -> neighbor.getMedium() != Medium.RADIO);
    List<Neighbor> candidates = new ArrayList<>();
    int count = isSingleFrame ? SINGLE_FRAME_CANDIDATE_COUNT : BURST_CANDIDATE_COUNT;
    addCandidates(ranked, CLEAN_LINK_COST, count, candidates);
    addCandidates(ranked, LOSSY_LINK_COST, count, candidates);
    candidates.sort(Comparator.comparingInt(neighbor -> gradient.getLoadedCost(path, neighbor)));
    return candidates;
  }

  /** Fills {@code candidates} up to {@code count} with neighbors that hear each other's claims. */
  private static void addCandidates(
      List<Neighbor> ranked, int maxLinkCost, int count, List<Neighbor> candidates) {
    for (Neighbor neighbor : ranked) {
      if (candidates.size() < count
          && !candidates.contains(neighbor)
          && candidates.stream()
              .allMatch(other -> neighbor.getCostTo(other.getId()) <= maxLinkCost)) {
        candidates.add(neighbor);
      }
    }
  }

  /** A chunk that circles waits twice as long at each further visit. */
  private static boolean isBackingOff(CustodyRecord record) {
    int excessVisitCount = record.getVisitCount() - MAX_PROMPT_VISITS;
    return excessVisitCount > 0 && record.getWaitCount() < Math.pow(2, excessVisitCount - 1);
  }

  private boolean isInDeepDeadEnd(CustodyRecord record) {
    return gradient.getCost(record.getPath())
        > DEEP_DEAD_END_FACTOR * record.getCost() + 2 * DEAD_END_COST;
  }

  private boolean isInDeadEnd(CustodyRecord record) {
    return gradient.getCost(record.getPath()) > record.getCost() + DEAD_END_COST;
  }
}
