package org.guardmesh.core.routing;

import java.util.Arrays;

/** An undirected weighted graph on device IDs, as adjacency lists in flat arrays. */
final class BackboneGraph {
  static final int NO_EDGE = 0;

  // An edge is an index into edges, which holds the next edge, the target and the cost.
  private static final int EDGE_INTS = 3;

  private final int[] firstEdges;
  private int[] edges = new int[1024 * EDGE_INTS];
  private int lastEdge = NO_EDGE;

  BackboneGraph(int capacity) {
    firstEdges = new int[capacity];
  }

  void addLink(int firstId, int secondId, int cost) {
    addEdge(firstId, secondId, cost);
    addEdge(secondId, firstId, cost);
  }

  int getFirstEdge(int deviceId) {
    return firstEdges[deviceId];
  }

  int getNextEdge(int edge) {
    return edges[edge];
  }

  int getTarget(int edge) {
    return edges[edge + 1];
  }

  int getCost(int edge) {
    return edges[edge + 2];
  }

  private void addEdge(int sourceId, int targetId, int cost) {
    lastEdge += EDGE_INTS;
    if (lastEdge == edges.length) {
      edges = Arrays.copyOf(edges, 2 * edges.length);
    }
    edges[lastEdge] = firstEdges[sourceId];
    edges[lastEdge + 1] = targetId;
    edges[lastEdge + 2] = cost;
    firstEdges[sourceId] = lastEdge;
  }
}
