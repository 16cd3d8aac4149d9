package org.guardmesh.core.airtime;

import java.util.Collection;
import java.util.List;

/** What a {@link FlowController} reads of the resource that it allocates. */
interface Bottleneck {
  /** Returns the capacity that would be left if a flow of {@code rank} started. */
  double getHeadroom(long rank);

  /** Returns how many flows that precede {@code rank} in the start queue use other controllers. */
  default int countWaitingBefore(long rank) {
    return 0;
  }

  /** Returns whether an overload may have been brief, so that a first retry needs less headroom. */
  default boolean allowsEarlyRetry() {
    return true;
  }

  /** Returns the flows that a signal can pause or stop. */
  default Collection<? extends Flow> getFlows() {
    return List.of();
  }

  /** Returns the excess load that the bottleneck bears before it sheds {@code flow}. */
  default double getTolerance(Flow flow) {
    return 0;
  }
}
