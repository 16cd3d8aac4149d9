package org.guardmesh.core.airtime;

/**
 * Learns the utilization up to which this neighborhood still delivers voice and base video in time.
 *
 * <p>Hidden terminals make a mesh collapse long before the channel is full, at a load that depends
 * on the radio and the venue. The signal is how long chunks wait at the forwarders in range, which
 * includes queues, lost frames and repairs. See journal/capacity-estimate.md.
 */
final class CapacityEstimator {
  /** A delay on a quieter channel comes from poor links, which shedding would not improve. */
  static final double MIN_UTILIZATION = 0.5;

  static final double MAX_UTILIZATION = 0.8;
  static final double INITIAL_UTILIZATION = 0.7;
  static final double TARGET_DELAY_US = 35_000;

  /** Each foreign burst lines up the waiting senders, so less of what it leaves can be used. */
  private static final double FOREIGN_PENALTY = 0.22;

  private static final double MAX_STEP_US = 400_000;

  private static final double DECREASE_PER_US = 0.25 / 1e6;
  private static final double INCREASE_PER_US = 0.06 / 1e6;

  /** Above the initial value, only a load of this share of the estimate proves that it can rise. */
  private static final double PROVING_SHARE = 0.7;

  /** A notice also reaches quiet nodes, whose utilization is not the one that overloads. */
  static final double MIN_OVERLOAD_UTILIZATION = 0.35;

  private static final double OVERLOAD_RECOVERY_PER_US = 0.02 / 1e6;

  private double capacity = INITIAL_UTILIZATION;

  /** The utilization at the latest overloads, which the estimate exceeds again only slowly. */
  private double overloadUtilization = 1;

  /** Returns the usable share of the airtime that foreign traffic leaves. */
  double getCapacity() {
    return Math.min(overloadUtilization, capacity);
  }

  void onOverload(double utilization) {
    overloadUtilization =
        Math.min(overloadUtilization, Math.max(MIN_OVERLOAD_UTILIZATION, utilization));
  }

  /** Forgets what has lowered the estimate. */
  void reset() {
    overloadUtilization = 1;
    capacity = Math.max(capacity, INITIAL_UTILIZATION);
  }

  void update(double utilization, double foreignShare, double delayUs, double elapsedUs) {
    overloadUtilization = Math.min(1, overloadUtilization + OVERLOAD_RECOVERY_PER_US * elapsedUs);
    double excess = delayUs / TARGET_DELAY_US - 1;
    if (excess > 0) {
      capacity -= DECREASE_PER_US * Math.min(1, excess) * Math.min(elapsedUs, MAX_STEP_US);
    } else {
      double ceiling =
          utilization > PROVING_SHARE * capacity
              ? MAX_UTILIZATION
              : Math.max(capacity, INITIAL_UTILIZATION);
      capacity = Math.min(ceiling, capacity - INCREASE_PER_US * excess * elapsedUs);
    }
    capacity =
        Math.max(
            MIN_UTILIZATION, Math.min(capacity, MAX_UTILIZATION - FOREIGN_PENALTY * foreignShare));
  }
}
