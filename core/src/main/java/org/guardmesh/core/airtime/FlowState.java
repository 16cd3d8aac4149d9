package org.guardmesh.core.airtime;

import org.guardmesh.core.airtime.CongestionSignal.Cause;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Whether a flow may use one bottleneck.
 *
 * @param cause why the flow is paused or stopped, and otherwise null
 * @param retryUs the end of a pause, or the earliest end of a stop
 */
public record FlowState(Phase phase, @Nullable Cause cause, long retryUs) {
  static final FlowState PENDING = new FlowState(Phase.PENDING, null, Timer.DISTANT_PAST_US);
  static final FlowState ADMITTED = new FlowState(Phase.ADMITTED, null, Timer.DISTANT_PAST_US);

  /** The phases of a flow. */
  public enum Phase {
    /** No admission has been requested. A forwarder sends such a flow on its source's authority. */
    PENDING,
    ADMITTED,
    /** The flow's data waits, and its viewers notice at most a delay. */
    PAUSED,
    /** The flow's data is dropped, and its source and its viewers are told. */
    STOPPED
  }

  public boolean isAdmitted() {
    return phase == Phase.ADMITTED;
  }

  public boolean isStopped() {
    return phase == Phase.STOPPED;
  }

  /** Returns whether the flow has been stopped after it had started. */
  boolean isShed() {
    return isStopped() && cause != Cause.NO_HEADROOM;
  }

  /** Returns until when the flow's data waits, which is in the past unless it is paused. */
  public long getPauseEndUs() {
    return phase == Phase.PAUSED ? retryUs : Timer.DISTANT_PAST_US;
  }
}
