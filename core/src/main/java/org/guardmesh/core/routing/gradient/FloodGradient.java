package org.guardmesh.core.routing.gradient;

import java.util.Arrays;
import org.guardmesh.core.link.Neighbor;
import org.jspecify.annotations.Nullable;

/**
 * The costs to command that the copies of its latest flood carried.
 *
 * <p>They lead along the backbone and ignore load, so their paths are worse than the beacons'. But
 * one flood replaces all of them, so they contain no dead end that is older than that flood,
 * whereas the beacons' costs take seconds to rise behind a break. See journal/dead-ends.md.
 */
final class FloodGradient {
  /** Outlasts two lost floods of command's demand. */
  private static final long LIFETIME_US = 1_300_000;

  /** Of more copies than this, the ones with the cheapest paths are kept. */
  private static final int CAPACITY = 16;

  private final @Nullable Neighbor[] senders = new Neighbor[CAPACITY];
  private final int[] costs = new int[CAPACITY];
  private final int[] pathCosts = new int[CAPACITY];
  private final int[] penalties = new int[CAPACITY];
  private int senderCount;
  private int ownCost = CommandGradient.NO_PATH;
  private long floodUs = Long.MIN_VALUE / 2;

  /** Forgets the previous flood. */
  void startFlood(long nowUs) {
    Arrays.fill(senders, null);
    senderCount = 0;
    ownCost = CommandGradient.NO_PATH;
    floodUs = nowUs;
  }

  void addCopy(Neighbor sender, int senderCost) {
    int pathCost = senderCost + sender.getCost();
    int index = senderCount;
    if (senderCount < CAPACITY) {
      senderCount++;
    } else {
      index = 0;
      for (int other = 1; other < CAPACITY; other++) {
        index = pathCosts[other] > pathCosts[index] ? other : index;
      }
      if (pathCost >= pathCosts[index]) {
        return;
      }
    }
    senders[index] = sender;
    costs[index] = senderCost;
    pathCosts[index] = pathCost;
    penalties[index] = 0;
    ownCost = Math.min(ownCost, pathCost);
  }

  /** Returns this node's cost, or {@link CommandGradient#NO_PATH} without a recent flood. */
  int getOwnCost(long nowUs) {
    return nowUs - floodUs < LIFETIME_US ? ownCost : CommandGradient.NO_PATH;
  }

  /** Returns the cost in the neighbor's copy, or {@link CommandGradient#NO_PATH}. */
  int getCost(Neighbor neighbor) {
    int index = findIndex(neighbor);
    return index < 0 ? CommandGradient.NO_PATH : costs[index];
  }

  /** Returns {@link #getCost} plus the neighbor's penalties. */
  int getPenalizedCost(Neighbor neighbor) {
    int index = findIndex(neighbor);
    return index < 0 ? CommandGradient.NO_PATH : costs[index] + penalties[index];
  }

  /** Lowers a neighbor's rank until the next flood. */
  void addPenalty(Neighbor neighbor, int penalty) {
    int index = findIndex(neighbor);
    if (index >= 0) {
      penalties[index] += penalty;
    }
  }

  private int findIndex(Neighbor neighbor) {
    int index = senderCount - 1;
    while (index >= 0 && !neighbor.equals(senders[index])) {
      index--;
    }
    return index;
  }
}
