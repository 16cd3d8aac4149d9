package org.guardmesh.core.airtime;

import org.guardmesh.core.link.RoundTripStep;
import org.guardmesh.core.link.UplinkPacer;
import org.guardmesh.core.platform.Timer;

/**
 * The capacity that one direction of an uplink has for media, and its grants.
 *
 * <p>Guards that share a cell cannot hear each other, so each lowers its own rates when the cell's
 * queue grows, as in LEDBAT (RFC 6817). Enhancement has a rate of its own with a shorter target, so
 * that it yields to the base layers of other guards too. What is not granted continues over the
 * mesh, so that the two capacities add up. See journal/design/shared-cells.md.
 */
public final class UplinkAirtime {
  /** In bytes a second: voice alone, and one base layer with voice. */
  private static final double MIN_BASE_RATE = 8_000;

  private static final double IDLE_BASE_RATE = 50_000;
  private static final double BASE_RATE_STEP = 1_000;
  private static final double MIN_ENHANCEMENT_RATE = 1_000;
  private static final double IDLE_ENHANCEMENT_RATE = 25_000;
  private static final double ENHANCEMENT_RATE_STEP = 500;

  private static final double TARGET_QUEUE_US = 12_000;

  /** Jitter grows with the round trip, and a smaller target would take it for a queue. */
  private static final double TARGET_QUEUE_SHARE = 0.4;

  /** Enhancement's share of the delay that the path can add before it is too slow for voice. */
  private static final double HEADROOM_SHARE = 0.35;

  /** A path without headroom still has this much jitter. */
  private static final double MIN_TARGET_SHARE = 0.15;

  private static final double BASE_TARGET_FACTOR = 2;

  /** At this multiple of its target, enhancement stops without waiting for its rate to fall. */
  private static final double MAX_ENHANCEMENT_QUEUE_RATIO = 1.5;

  private static final long UPDATE_INTERVAL_US = 150_000;

  /**
   * The least round trip rises by this much in each update, so that it follows a change of cell.
   */
  private static final long BASELINE_DRIFT_US = 100;

  private static final long BASE_BURST_US = 200_000;

  /** The further burst of a base layer while its rate catches up; see {@link #setOnlyPath}. */
  private static final long STARTUP_BURST_US = 800_000;

  /** A shorter queue on the only path is a keyframe's, and says nothing about the base rate. */
  private static final long MAX_TRANSIENT_QUEUE_US = 1_200_000;

  private static final long LAYER_1_BURST_US = 80_000;
  private static final long LAYER_2_BURST_US = 30_000;

  private final UplinkRate base;
  private final UplinkRate enhancement;
  private final RoundTripStep step = new RoundTripStep();
  private boolean isOnlyPath;
  private long minRoundTripUs = Long.MAX_VALUE / 2;
  private long updatedUs;
  private long drainedUs = Timer.DISTANT_PAST_US;

  /**
   * On a choked path feedback takes a second, in which a feed would queue ahead of alerts, so the
   * rates start at their minimum.
   */
  public UplinkAirtime(long roundTripUs) {
    boolean isChoked = roundTripUs >= UplinkPacer.FAST_ROUND_TRIP_US;
    base = new UplinkRate(MIN_BASE_RATE, IDLE_BASE_RATE, BASE_RATE_STEP, isChoked);
    enhancement =
        new UplinkRate(
            MIN_ENHANCEMENT_RATE, IDLE_ENHANCEMENT_RATE, ENHANCEMENT_RATE_STEP, isChoked);
  }

  /** Returns the estimate for voice and base video, in bytes a second. */
  double getRate() {
    return base.getRate();
  }

  /**
   * Sets whether a refused chunk has no other path. A refusal then suspends the feed, which leaves
   * no traffic to raise the rate. So while such a path shows no queue, the base rate doubles
   * towards the offered rate.
   */
  public void setOnlyPath(boolean isOnlyPath) {
    this.isOnlyPath = isOnlyPath;
  }

  /** Forgets the least round trip. */
  public void onPathChange() {
    minRoundTripUs = Long.MAX_VALUE / 2;
  }

  /** Returns whether {@code byteCount} bytes of {@code rank} fit, and if so charges them. */
  public boolean tryGrant(long rank, int byteCount, long roundTripUs, long nowUs) {
    minRoundTripUs = Math.min(minRoundTripUs, roundTripUs);
    boolean isBackingOff =
        base.isNearMinimum() && getQueueRatio(roundTripUs, BASE_TARGET_FACTOR) > 1;
    if (step.addSample(roundTripUs, isBackingOff, nowUs)) {
      minRoundTripUs = step.getMinimumUs();
    }
    double enhancementRatio = getQueueRatio(roundTripUs, 1);
    boolean isStartingUp =
        isOnlyPath && enhancementRatio < 1 && roundTripUs < UplinkPacer.FAST_ROUND_TRIP_US;
    double baseRatio = getQueueRatio(roundTripUs, BASE_TARGET_FACTOR);
    if (baseRatio < 1 && roundTripUs < UplinkPacer.FAST_ROUND_TRIP_US) {
      drainedUs = nowUs;
    }
    boolean isDraining = isOnlyPath && nowUs - drainedUs < MAX_TRANSIENT_QUEUE_US;
    // An interval that included the queue would grow faster than time passes on an overloaded cell.
    if (nowUs - updatedUs >= Math.max(UPDATE_INTERVAL_US, 2 * minRoundTripUs)) {
      if (isStartingUp) {
        base.catchUp(nowUs - updatedUs);
      }
      base.update(isDraining ? Math.min(1, baseRatio) : baseRatio, nowUs - updatedUs);
      enhancement.update(enhancementRatio, nowUs - updatedUs);
      minRoundTripUs += BASELINE_DRIFT_US;
      updatedUs = nowUs;
    }
    FlowClass flowClass = FlowRank.getFlowClass(rank);
    return flowClass.compareTo(FlowClass.LAYER_1) < 0
        ? base.tryCharge(
            byteCount,
            getBurstUs(flowClass) + (isDraining && !FlowRank.isVoice(rank) ? STARTUP_BURST_US : 0),
            nowUs)
        : enhancementRatio < MAX_ENHANCEMENT_QUEUE_RATIO
            && roundTripUs < UplinkPacer.FAST_ROUND_TRIP_US
            && base.hasRoom(BASE_BURST_US, nowUs)
            && enhancement.tryCharge(byteCount, getBurstUs(flowClass), nowUs);
  }

  /** Returns the queueing delay over {@code factor} times the target for enhancement. */
  private double getQueueRatio(long roundTripUs, double factor) {
    double targetUs =
        Math.min(
            TARGET_QUEUE_SHARE * minRoundTripUs,
            HEADROOM_SHARE * (UplinkPacer.FAST_ROUND_TRIP_US - minRoundTripUs));
    return (roundTripUs - minRoundTripUs)
        / (factor
            * Math.max(Math.max(TARGET_QUEUE_US, MIN_TARGET_SHARE * minRoundTripUs), targetUs));
  }

  private static long getBurstUs(FlowClass flowClass) {
    return switch (flowClass) {
      case EMERGENCY_VOICE, VOICE -> Long.MAX_VALUE;
      case PINNED_BASE, EMERGENCY_BASE -> 2 * BASE_BURST_US;
      case BASE, UNREQUESTED_BASE, PREVIEW, URGENT_TRANSFER -> BASE_BURST_US;
      case LAYER_1 -> LAYER_1_BURST_US;
      case LAYER_2, BULK -> LAYER_2_BURST_US;
    };
  }
}
