package org.guardmesh.core.routing.gradient;

import java.util.Arrays;

/**
 * The cheapest few of a node's paths. The minimum alone would follow whichever long link has been
 * lucky, whereas their mean grows smoothly with distance and favors redundancy.
 */
final class BestCosts {
  private static final int COUNT = 4;

  private final int[] costs = new int[COUNT];

  void clear() {
    Arrays.fill(costs, CommandGradient.NO_PATH);
  }

  /** Returns the cost from which {@link #add} has no effect. */
  int getBound() {
    return costs[COUNT - 1];
  }

  /** Adds a path's cost, and returns whether it is the cheapest so far. */
  boolean add(int cost) {
    if (cost >= getBound()) {
      return false;
    }
    int index = COUNT - 1;
    for (; index > 0 && costs[index - 1] > cost; index--) {
      costs[index] = costs[index - 1];
    }
    costs[index] = cost;
    return index == 0;
  }

  /**
   * Returns the mean, in which no cost counts for more than the cheapest plus {@code maxExcess}.
   */
  int getMean(int maxExcess) {
    int sum = 0;
    for (int cost : costs) {
      sum += Math.min(cost, costs[0] + maxExcess);
    }
    return Math.min(CommandGradient.NO_PATH, sum / COUNT);
  }
}
