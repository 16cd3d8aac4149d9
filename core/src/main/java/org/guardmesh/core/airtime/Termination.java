package org.guardmesh.core.airtime;

import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.platform.Timer;

/**
 * The termination cutoff of one node. An overload here or nearby lowers it at once. It rises by one
 * flow at a time, and more slowly after each rise that has brought the overload back.
 */
final class Termination {
  /** Chunks that were already waiting this long after a step say nothing about its effect. */
  static final long DRAIN_US = 250_000;

  /**
   * A keyframe or a new feed overloads for about this long, which established feeds can survive.
   */
  static final long PERSISTENCE_US = 800_000;

  /** Overloads that are closer together than this are one. */
  private static final long EPISODE_GAP_US = 1_300_000;

  private static final long FAST_STEP_US = 300_000;
  private static final long INITIAL_STEP_US = 1_000_000;
  private static final long SLOWEST_STEP_US = 8_000_000;
  private static final int BACKOFF_FACTOR = 3;

  /** An overload this soon after a rise is its result. */
  private static final long RECURRENCE_US = 5_000_000;

  private static final long SETTLING_US = 1_500_000;

  /** Once the utilization is down to this share of its settled value, the cause has gone. */
  private static final double RELIEF_SHARE = 0.5;

  private static final double IDLE_UTILIZATION = 0.08;

  private long cutoff = FlowRank.NO_CUTOFF;
  private long loweredUs = Timer.DISTANT_PAST_US;
  private long raisedUs = Timer.DISTANT_PAST_US;
  private long overloadUs = Timer.DISTANT_PAST_US;
  private long episodeStartUs;
  private long stepUs;
  private double settledUtilization;

  long getCutoff() {
    return cutoff;
  }

  boolean isDraining(long timeUs) {
    return timeUs - loweredUs < DRAIN_US;
  }

  /** Stops the flows from {@code rank} on, and returns whether that has lowered the cutoff. */
  boolean onOverload(long rank, long nowUs) {
    episodeStartUs = getEpisodeStartUs(nowUs);
    overloadUs = nowUs;
    if (rank >= cutoff) {
      return false;
    }
    if (raisedUs >= loweredUs) {
      stepUs =
          nowUs - raisedUs < RECURRENCE_US
              ? Math.min(SLOWEST_STEP_US, BACKOFF_FACTOR * stepUs)
              : INITIAL_STEP_US;
    }
    cutoff = rank;
    loweredUs = nowUs;
    return true;
  }

  void reset(long nowUs) {
    cutoff = FlowRank.NO_CUTOFF;
    raisedUs = nowUs;
    stepUs = FAST_STEP_US;
  }

  /**
   * Returns whether this node is overloaded, and so must tell its neighbors the cutoff.
   *
   * @param admission a terminated flow returns only if it precedes this rank
   */
  boolean update(List<FlowMeter> flows, ChannelState channel, long admission, long nowUs) {
    if (nowUs - loweredUs < SETTLING_US) {
      settledUtilization = channel.utilization();
    }
    if (isDraining(nowUs)) {
      flows.forEach(FlowMeter::clearLateCount);
      return false;
    }
    long lateRank = OverloadPolicy.findLateRank(flows, channel.isJammed());
    if (lateRank < cutoff && channel.isLoaded()) {
      long sparedCutoff = channel.isJammed() ? 0 : findSparedCutoff(flows, nowUs);
      onOverload(
          mustYieldToVoice(flows, channel, lateRank)
              ? lateRank
              : OverloadPolicy.findCutoff(flows, channel.isJammed(), lateRank, sparedCutoff),
          nowUs);
      loweredUs = nowUs;
      return true;
    }
    if (channel.utilization() < RELIEF_SHARE * settledUtilization) {
      stepUs = FAST_STEP_US;
    }
    if (cutoff != FlowRank.NO_CUTOFF
        && nowUs - Math.max(overloadUs, raisedUs)
            > (channel.utilization() < IDLE_UTILIZATION ? FAST_STEP_US : stepUs)) {
      raise(flows, admission, nowUs);
    }
    return false;
  }

  /**
   * A step may stop one established feed for each {@link #PERSISTENCE_US} that the overload has
   * lasted.
   */
  private long findSparedCutoff(List<FlowMeter> flows, long nowUs) {
    return flows.stream()
        .filter(
            flow ->
                flow.isEstablished() && flow.getRank() < Math.min(cutoff, FlowRank.FIRST_OPTIONAL))
        .map(flow -> flow.getRank() + 1)
        .sorted(Comparator.reverseOrder())
        .skip((nowUs - getEpisodeStartUs(nowUs)) / PERSISTENCE_US)
        .findFirst()
        .orElse(0L);
  }

  /**
   * A jam destroys voice without making it late. If even the last feed is late there, the talker is
   * losing too.
   */
  private boolean mustYieldToVoice(List<FlowMeter> flows, ChannelState channel, long lateRank) {
    return channel.isJammed()
        && cutoff == lateRank + 1
        && lateRank >= FlowRank.getFirst(FlowClass.EMERGENCY_BASE)
        && flows.stream().anyMatch(FlowMeter::isVoice);
  }

  private long getEpisodeStartUs(long nowUs) {
    return nowUs - overloadUs > EPISODE_GAP_US ? nowUs : episodeStartUs;
  }

  private void raise(List<FlowMeter> flows, long admission, long nowUs) {
    long[] stopped =
        flows.stream()
            .mapToLong(FlowMeter::getRank)
            .filter(rank -> rank >= cutoff)
            .sorted()
            .toArray();
    if (stopped.length == 0 || stopped[0] < admission) {
      raisedUs = nowUs;
      cutoff = stopped.length > 1 ? stopped[1] : FlowRank.NO_CUTOFF;
    }
  }
}
