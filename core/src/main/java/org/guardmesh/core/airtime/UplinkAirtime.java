package org.guardmesh.core.airtime;

import org.guardmesh.core.link.UplinkPacer;

/**
 * The capacity that one direction of an uplink has for media, and its grants.
 *
 * <p>Guards that share a cell cannot hear each other, so each lowers its own rate when the cell's
 * queue grows, as in LEDBAT (RFC 6817). A higher class may use more of the rate's burst allowance.
 * What is not granted continues over the mesh, so that the two capacities add up.
 */
public final class UplinkAirtime {
  /** In bytes a second: voice alone, one base layer with voice, and several whole feeds. */
  private static final double MIN_RATE = 8_000;

  private static final double INITIAL_RATE = 50_000;
  private static final double MAX_RATE = 2_500_000;

  /** The additive step, which makes the guards of a cell converge on equal rates. */
  private static final double RATE_STEP = 3_000;

  private static final double GAIN = 0.2;
  private static final double MAX_DECREASE = 0.4;
  private static final double TARGET_QUEUE_US = 12_000;

  /** Jitter grows with the round trip, and a smaller target would take it for a queue. */
  private static final double TARGET_QUEUE_SHARE = 0.4;

  private static final long UPDATE_INTERVAL_US = 150_000;

  /**
   * The least round trip rises by this much in each update, so that it follows a change of cell.
   */
  private static final long BASELINE_DRIFT_US = 100;

  private static final long BASE_BURST_US = 200_000;
  private static final long LAYER_1_BURST_US = 40_000;
  private static final long LAYER_2_BURST_US = 15_000;

  private double rate;
  private long minRoundTripUs = Long.MAX_VALUE / 2;
  private long busyUntilUs;
  private long updatedUs;
  private long offeredBytes;

  /**
   * On a choked path feedback takes a second, in which a feed would queue ahead of alerts, so the
   * rate starts at its minimum.
   */
  public UplinkAirtime(long roundTripUs) {
    rate = roundTripUs < UplinkPacer.FAST_ROUND_TRIP_US ? INITIAL_RATE : MIN_RATE;
  }

  /** Returns the estimate in bytes a second. */
  double getRate() {
    return rate;
  }

  /** Returns whether {@code byteCount} bytes of {@code rank} fit, and if so charges them. */
  public boolean tryGrant(long rank, int byteCount, long roundTripUs, long nowUs) {
    offeredBytes += byteCount;
    // An interval that included the queue would grow faster than time passes on an overloaded cell.
    if (nowUs - updatedUs
        >= Math.max(UPDATE_INTERVAL_US, 2 * Math.min(minRoundTripUs, roundTripUs))) {
      updateRate(roundTripUs, nowUs);
    }
    boolean isGranted = busyUntilUs - nowUs <= getBurstUs(FlowRank.getFlowClass(rank));
    if (isGranted) {
      busyUntilUs = Math.max(busyUntilUs, nowUs) + (long) (1e6 * byteCount / rate);
    }
    return isGranted;
  }

  private static long getBurstUs(FlowClass flowClass) {
    return switch (flowClass) {
      case EMERGENCY_VOICE, VOICE -> Long.MAX_VALUE;
      case PINNED_BASE, EMERGENCY_BASE -> 2 * BASE_BURST_US;
      case BASE, UNREQUESTED_BASE -> BASE_BURST_US;
      case LAYER_1 -> LAYER_1_BURST_US;
      case LAYER_2, BULK -> LAYER_2_BURST_US;
    };
  }

  private void updateRate(long roundTripUs, long nowUs) {
    minRoundTripUs = Math.min(minRoundTripUs + BASELINE_DRIFT_US, roundTripUs);
    double room =
        1
            - (roundTripUs - minRoundTripUs)
                / Math.max(TARGET_QUEUE_US, TARGET_QUEUE_SHARE * minRoundTripUs);
    double offeredRate = 1e6 * offeredBytes / (nowUs - updatedUs);
    if (room < 0) {
      rate = Math.max(MIN_RATE, rate * (1 + Math.max(-MAX_DECREASE, GAIN * room)) + RATE_STEP);
    } else if (rate < Math.max(INITIAL_RATE, 2 * offeredRate)) {
      rate = Math.min(MAX_RATE, rate * (1 + GAIN * room) + RATE_STEP);
    }
    offeredBytes = 0;
    updatedUs = nowUs;
  }
}
