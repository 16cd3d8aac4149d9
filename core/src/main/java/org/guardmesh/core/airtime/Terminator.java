package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.platform.Timer;

/**
 * The only part that stops an admitted flow. When capacity is lost, or chunks are late, it stops
 * the last flows in rank order, and then waits for the effect. See journal/reservation.md.
 */
final class Terminator {
  /** Well above {@link CongestionMeter#VIDEO_LIMIT}, so that noise stops no admitted feed. */
  static final double OVERLOAD = 0.58;

  /** The same for talkers and for the best feed. */
  private static final double VOICE_OVERLOAD = 0.7;

  /** Even the oldest feeds cannot share a channel that is this much above {@link #OVERLOAD}. */
  private static final double MAX_ALLOWANCE = 0.33;

  private static final double LATE_VOICE_ALLOWANCE_SHARE = 0.6;

  /**
   * On a quieter channel, a chunk is late because of a poor link, and stopping flows is no help.
   */
  private static final double MIN_LATE_LOAD = 0.42;

  private static final double LATE_VOICE_COUNT = 2.5;
  private static final double LATE_COUNT = 3;
  private static final double PERSISTENT_LATE_VOICE_COUNT = 5;

  /** A keyframe overloads for less than this. */
  private static final long PERSISTENCE_US = 400_000;

  /** The meters show the effect of a step after this long. */
  private static final long SETTLING_US = 900_000;

  /**
   * Stopping a feed, or a talker, that has less than this share of the load would not help here.
   */
  private static final double MIN_FEED_SHARE = 0.04;

  private static final double MIN_TALKER_SHARE = 0.01;
  private static final long MIN_TERMINATION_US = 1_000_000;

  private final CongestionMeter meter;
  private long overloadStartUs = Timer.NEVER;
  private long stepUs = Timer.DISTANT_PAST_US;

  /** The best rank whose chunks are late on a loaded channel, as of the last update. */
  private long lateRank = FlowRank.NO_CUTOFF;

  Terminator(CongestionMeter meter) {
    this.meter = meter;
  }

  /** Returns whether this node or a neighbor has lately stopped a flow. */
  boolean isSettling(long nowUs) {
    return nowUs - stepUs < SETTLING_US;
  }

  void onNotice(long rank, long nowUs) {
    stepUs = nowUs;
    for (FlowMeter flow : meter.getFlows()) {
      if (flow.getRank() == rank) {
        flow.terminate(false, nowUs);
      }
    }
  }

  /** Resumes the flows that fit again, and returns those that it has just stopped. */
  List<FlowMeter> update(long nowUs) {
    double load = meter.getTerminationLoad();
    lateRank = FlowRank.NO_CUTOFF;
    for (FlowMeter flow : meter.getFlows()) {
      if (isSettling(nowUs + SETTLING_US / 2)) {
        flow.clearLateCount();
      } else if (flow.getLateCount()
              >= (FlowRank.isVoice(flow.getRank()) ? LATE_VOICE_COUNT : LATE_COUNT)
          && load > MIN_LATE_LOAD) {
        lateRank = Math.min(lateRank, flow.getRank());
      }
    }
    for (FlowMeter flow : meter.getFlows()) {
      if (flow.isTerminated()
          && nowUs - flow.getTerminatedUs() > MIN_TERMINATION_US
          && canResume(flow.getRank())) {
        flow.resume();
      }
    }

    overloadStartUs =
        lateRank != FlowRank.NO_CUTOFF || load > getOverload(FlowRank.NO_CUTOFF)
            ? Math.min(overloadStartUs, nowUs)
            : Timer.NEVER;
    long persistenceUs = FlowRank.isVoice(lateRank) || meter.isJammed() ? 0 : PERSISTENCE_US;
    if (overloadStartUs > nowUs - persistenceUs || isSettling(nowUs)) {
      return List.of();
    }
    List<FlowMeter> victims = selectVictims(load);
    for (FlowMeter victim : victims) {
      victim.terminate(true, nowUs);
      stepUs = nowUs;
    }
    return victims;
  }

  /**
   * Returns the last flows whose end brings {@code load} under the overload. The best one stays.
   */
  private List<FlowMeter> selectVictims(double load) {
    List<FlowMeter> flows = new ArrayList<>(meter.getFlows());
    flows.removeIf(flow -> flow.isTerminated() || !isWorthStopping(flow, load));
    flows.sort(Comparator.comparingLong(FlowMeter::getRank));
    List<FlowMeter> victims = new ArrayList<>();
    double remainingLoad = load;
    for (int index = flows.size() - 1; index > 0; index--) {
      FlowMeter flow = flows.get(index);
      long rank = flow.getRank();
      boolean isVoice = FlowRank.isVoice(rank);
      boolean isBestFeed = !isVoice && FlowRank.isVoice(flows.get(index - 1).getRank());
      boolean isExcess =
          remainingLoad
              > (isVoice || isBestFeed ? VOICE_OVERLOAD : getOverload(rank) + getAllowance(rank));
      // Lateness below the overload costs one flow in each step.
      boolean isDelaying =
          lateRank != FlowRank.NO_CUTOFF
              && load - remainingLoad < MIN_FEED_SHARE * load
              && load > MIN_LATE_LOAD + getAllowance(rank);
      boolean isProtected =
          isVoice
              ? FlowRank.getFlowClass(rank) == FlowClass.EMERGENCY_VOICE
                  || !(victims.isEmpty() || FlowRank.isVoice(victims.get(0).getRank()))
              : isBestFeed
                  && !(FlowRank.getFlowClass(rank) == FlowClass.PINNED_BASE
                      ? isVoicePersistentlyLate()
                      : isVoiceAtRisk());
      if (isProtected || !(isExcess || isDelaying)) {
        break;
      }
      victims.add(flow);
      remainingLoad -= meter.toLoad(flow.getBaseShare());
    }
    return victims;
  }

  /**
   * Returns the load above which a feed of {@code rank} is stopped, before its allowance. A jammed
   * channel has no capacity for a pinned feed's keyframe above the admission limit.
   */
  private double getOverload(long rank) {
    return rank >= FlowRank.getFirst(FlowClass.BASE) && meter.isJammed() && meter.hasPinnedFeed()
        ? CongestionMeter.VIDEO_LIMIT
        : OVERLOAD;
  }

  private boolean isWorthStopping(FlowMeter flow, double load) {
    if (FlowRank.getFlowClass(flow.getRank()) == FlowClass.PREVIEW) {
      return meter.isJammed() && (isVoiceAtRisk() || (!meter.isMeshBusy() && isBetterFlowAtRisk()));
    }
    return meter.toLoad(flow.getBaseShare())
        > load * (FlowRank.isVoice(flow.getRank()) ? MIN_TALKER_SHARE : MIN_FEED_SHARE);
  }

  private boolean canResume(long rank) {
    double tolerance = meter.isJammed() ? 0 : AdmissionController.RETRY_TOLERANCE;
    // Without interface signals, a jam is detected only intermittently, so previews ignore it.
    return meter.getHeadroom(rank) + getAllowance(rank) + tolerance > 0
        || (FlowRank.getFlowClass(rank) == FlowClass.PREVIEW && !isBetterFlowAtRisk());
  }

  /**
   * Returns whether previews could harm a flow that precedes them. The best feed alone can keep a
   * slow channel above every limit, so a routine feed is at risk only while it is late.
   */
  private boolean isBetterFlowAtRisk() {
    return lateRank < FlowRank.getFirst(FlowClass.PREVIEW)
        || isVoiceOverloaded()
        || meter.hasPinnedFeed();
  }

  /** A keyframe on a jammed channel delays a few chunks of voice, which still arrive in time. */
  private boolean isVoicePersistentlyLate() {
    return FlowRank.isVoice(lateRank)
        && meter.getFlows().stream()
            .anyMatch(
                flow ->
                    FlowRank.isVoice(flow.getRank())
                        && flow.getLateCount() >= PERSISTENT_LATE_VOICE_COUNT);
  }

  private boolean isVoiceAtRisk() {
    return FlowRank.isVoice(lateRank) || (meter.isJammed() && isVoiceOverloaded());
  }

  private boolean isVoiceOverloaded() {
    return meter.getUtilization() > VOICE_OVERLOAD
        && meter.getFlows().stream().anyMatch(flow -> FlowRank.isVoice(flow.getRank()));
  }

  private double getAllowance(long rank) {
    return FlowRank.isVoice(rank) || (meter.isJammed() && isVoiceAtRisk())
        ? 0
        : Math.min(MAX_ALLOWANCE, meter.getAllowance(rank))
            * (FlowRank.isVoice(lateRank) ? LATE_VOICE_ALLOWANCE_SHARE : 1);
  }
}
