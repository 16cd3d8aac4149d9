package org.guardmesh.lab.plan;

import java.util.Arrays;

/** A breadth-first search: each radio's hops to the nearest of some origins. */
final class HopCounts {
  static final int UNREACHABLE = -1;

  private final int[] hopCounts;
  private final int[] order;

  HopCounts(MeshGraph graph, int... origins) {
    hopCounts = new int[graph.getSize()];
    Arrays.fill(hopCounts, UNREACHABLE);
    for (int origin : origins) {
      hopCounts[origin] = 0;
    }
    int[] queue = Arrays.copyOf(origins, graph.getSize());
    int tail = origins.length;
    for (int head = 0; head < tail; head++) {
      for (int neighbor : graph.getLinks(queue[head])) {
        if (hopCounts[neighbor] == UNREACHABLE) {
          hopCounts[neighbor] = hopCounts[queue[head]] + 1;
          queue[tail++] = neighbor;
        }
      }
    }
    order = Arrays.copyOf(queue, tail);
  }

  int getHopCount(int radio) {
    return hopCounts[radio];
  }

  /** Returns the reachable radios, nearest first. Callers do not modify the array. */
  int[] getReachable() {
    return order;
  }
}
