package org.guardmesh.core.airtime;

/**
 * A detector's report to a {@link FlowController}, which decides what yields.
 *
 * @param firstRank the best rank whose loss would help; better flows are the ones that suffer
 * @param excessLoad how much load must go, in the bottleneck's unit, or {@link #ALL}
 * @param toleranceShare the share of each flow's {@link Bottleneck#getTolerance} that applies
 * @param pauseUs for how long a pause is enough, or 0 if the excess lasts
 */
public record CongestionSignal(
    Cause cause, long firstRank, double excessLoad, double toleranceShare, long pauseUs) {
  public static final double ALL = Double.POSITIVE_INFINITY;

  /** Why a flow yields. */
  public enum Cause {
    /** The flow did not fit when it asked for admission. */
    NO_HEADROOM,
    /** Another device has stopped the flow. */
    REMOTE_LIMIT,
    OVERLOAD,
    LATE_VIDEO,
    LATE_VOICE,
    OVERDUE_ALERTS,
    RECEIVE_QUEUE,
    UPLINK_QUEUE
  }

  /**
   * Returns the signal that alerts need the airtime of {@code firstClass} and all later classes.
   */
  public static CongestionSignal createForAlerts(FlowClass firstClass, long durationUs) {
    return new CongestionSignal(
        Cause.OVERDUE_ALERTS, FlowRank.getFirst(firstClass), ALL, 0, durationUs);
  }
}
