package org.guardmesh.core.airtime;

import java.util.Comparator;
import java.util.List;

/**
 * Grants one interface's capacity in rank order. A demand is granted whole or not at all, and none
 * is granted after one that does not fit, so the result is a single number: the <i>cutoff</i>.
 */
final class Allocator {
  /** What one rank asks for, in the unit of the capacity. */
  record Demand(long rank, double amount) {}

  private static final Comparator<Demand> BY_RANK = Comparator.comparingLong(Demand::rank);

  private Allocator() {}

  /** Sorts {@code demands}, and returns the first rank that does not fit {@code capacity}. */
  static long findCutoff(List<Demand> demands, double capacity) {
    demands.sort(BY_RANK);
    double remaining = capacity;
    for (Demand demand : demands) {
      remaining -= demand.amount();
      if (remaining < 0) {
        return demand.rank();
      }
    }
    return FlowRank.NO_CUTOFF;
  }
}
