package org.guardmesh.core.airtime;

import java.util.Arrays;

/**
 * Paces a node's termination of base layers and voice.
 *
 * <p>An overload inflates the cost of every flow, and its cause may be enhancement that is still
 * draining, or a flow that this node cannot hear. So after a pause the cutoff stops every flow that
 * ranks below the ones heard here, and then those one at a time.
 */
final class Escalation {
  static final double FIRST_STEP_US = 600_000;
  static final double STEP_US = 200_000;

  /** A flow returns only once it has fitted for this long. */
  static final double RELAXATION_US = 600_000;

  private long cutoff = FlowRank.NO_CUTOFF;
  private double progress;

  long getCutoff() {
    return cutoff;
  }

  /**
   * Moves the cutoff towards {@code target}, and returns it.
   *
   * @param ranks of the base layers and voice flows that have a noticeable cost here
   * @param overload the admitted demand over the capacity, which shortens the pauses
   */
  long advance(long target, long[] ranks, double overload, double elapsedUs) {
    if (target >= cutoff) {
      progress = Math.max(target == cutoff ? 0 : -1, progress - elapsedUs / RELAXATION_US);
    } else {
      progress =
          Math.max(0, progress)
              + Math.max(1, overload * overload)
                  * elapsedUs
                  / (cutoff == FlowRank.NO_CUTOFF ? FIRST_STEP_US : STEP_US);
    }
    if (Math.abs(progress) >= 1) {
      progress = 0;
      cutoff =
          Math.max(
              target, Arrays.stream(ranks).filter(rank -> rank < cutoff - 1).max().orElse(-1) + 1);
    }
    return cutoff;
  }
}
