package org.guardmesh.core.airtime;

import org.guardmesh.core.platform.Timer;

/** One stream's base layer or voice at one bottleneck. Only its controller changes its state. */
public class Flow {
  private long rank;
  private double load;

  // The fields of the FlowController.
  FlowState state = FlowState.PENDING;
  long holdUs;
  long admittedUs = Timer.DISTANT_PAST_US;
  long headroomSinceUs = Timer.NEVER;

  Flow(long rank) {
    this.rank = rank;
  }

  public final long getRank() {
    return rank;
  }

  public final void setRank(long rank) {
    this.rank = rank;
  }

  /** Returns the load that shedding the flow would remove, or 0 if that would not help. */
  final double getLoad() {
    return load;
  }

  final void setLoad(double load) {
    this.load = load;
  }

  /** Runs when a signal at this device has stopped the flow. */
  void onShed() {}
}
