package org.guardmesh.core.routing;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToIntFunction;
import org.guardmesh.core.link.Neighbor;
import org.jspecify.annotations.Nullable;

/**
 * Shortest paths from this node at one instant. The first two hops use the neighbors' beacons,
 * which are fresh and include every device. The rest uses the backbone's link state.
 */
final class RouteTable {
  /** Beacons that show the destination this near outrank its location, which may be outdated. */
  private static final int MAX_TRUSTED_DIRECT_COST = 4 * Neighbor.UNIT_COST;

  private static final int UNREACHED = Integer.MAX_VALUE;

  private final BackboneGraph graph;
  private final Neighbor[] neighbors;
  private final int[] firstHopCosts;
  private final int[] costs;
  private final char[] firstHopIndexes;
  private final char[] hopCounts;

  /** Computes paths that start at one of {@code nextHops} and avoid {@code excludedIds}. */
  RouteTable(
      BackboneGraph graph,
      int selfId,
      List<Neighbor> nextHops,
      ToIntFunction<Neighbor> costFunction,
      int[] excludedIds) {
    this.graph = graph;
    neighbors = nextHops.toArray(new Neighbor[0]);
    firstHopCosts = nextHops.stream().mapToInt(costFunction).toArray();
    costs = new int[graph.getVertexCount()];
    firstHopIndexes = new char[costs.length];
    hopCounts = new char[costs.length];
    Arrays.fill(costs, UNREACHED);
    // No path improves on a cost of 0, so these vertices are never entered.
    relax(graph.findVertex(selfId), 0, 0, 0);
    for (int excludedId : excludedIds) {
      relax(graph.findVertex(excludedId), 0, 0, 0);
    }
    addTwoHopPaths();
    addLinkStatePaths();
  }

  /** Returns the route to {@code destination}, which the member {@code location} advertises. */
  @Nullable Route findRoute(int destination, int location) {
    Route direct = findTwoHopRoute(destination);
    int vertex = graph.findVertex(location);
    if (!isReached(vertex)) {
      vertex = graph.findVertex(destination);
    }
    if (!isReached(vertex)) {
      return direct;
    }
    int lastHopCount = location == destination ? 0 : 1;
    int cost = costs[vertex] + lastHopCount * Neighbor.UNIT_COST;
    if (direct != null && direct.cost() <= Math.max(cost, MAX_TRUSTED_DIRECT_COST)) {
      return direct;
    }
    return new Route(
        destination, neighbors[firstHopIndexes[vertex]], cost, hopCounts[vertex] + lastHopCount);
  }

  /** Returns the cost that the table assumed for the link to {@code nextHop}. */
  int getFirstHopCost(Neighbor nextHop) {
    return firstHopCosts[Arrays.asList(neighbors).indexOf(nextHop)];
  }

  private @Nullable Route findTwoHopRoute(int destination) {
    Neighbor best = null;
    int bestCost = Neighbor.UNUSABLE_COST;
    for (int index = 0; index < neighbors.length; index++) {
      int cost = firstHopCosts[index];
      if (cost < bestCost && neighbors[index].getId() != destination) {
        cost += neighbors[index].getCostTo(destination);
      }
      if (cost < bestCost) {
        best = neighbors[index];
        bestCost = cost;
      }
    }
    return best == null
        ? null
        : new Route(destination, best, bestCost, best.getId() == destination ? 1 : 2);
  }

  private boolean isReached(int vertex) {
    return vertex != BackboneGraph.NO_VERTEX && hopCounts[vertex] > 0;
  }

  private void addTwoHopPaths() {
    for (int index = 0; index < neighbors.length; index++) {
      relax(graph.findVertex(neighbors[index].getId()), firstHopCosts[index], index, 1);
    }
    for (int index = 0; index < neighbors.length; index++) {
      Neighbor neighbor = neighbors[index];
      int[] twoHopIds = neighbor.getNeighborIds();
      for (int linkIndex = 0; linkIndex < twoHopIds.length; linkIndex++) {
        int cost = firstHopCosts[index] + neighbor.getCostAt(linkIndex);
        relax(graph.findVertex(twoHopIds[linkIndex]), cost, index, 2);
      }
    }
  }

  /** Runs Dijkstra's algorithm onwards from the two-hop paths. */
  private void addLinkStatePaths() {
    PriorityQueue<Long> queue = new PriorityQueue<>();
    for (int vertex = 0; vertex < costs.length; vertex++) {
      if (isReached(vertex)) {
        queue.add((long) costs[vertex] << Integer.SIZE | vertex);
      }
    }
    while (!queue.isEmpty()) {
      long head = queue.remove();
      int vertex = (int) head;
      if (head >>> Integer.SIZE != costs[vertex]) {
        continue;
      }
      for (int edge = graph.getFirstEdge(vertex);
          edge != BackboneGraph.NO_EDGE;
          edge = graph.getNextEdge(edge)) {
        int target = graph.getTarget(edge);
        int cost = costs[vertex] + graph.getCost(edge);
        if (relax(target, cost, firstHopIndexes[vertex], hopCounts[vertex] + 1)) {
          queue.add((long) cost << Integer.SIZE | target);
        }
      }
    }
  }

  private boolean relax(int vertex, int cost, int firstHopIndex, int hopCount) {
    if (vertex == BackboneGraph.NO_VERTEX || cost >= costs[vertex]) {
      return false;
    }
    costs[vertex] = cost;
    firstHopIndexes[vertex] = (char) firstHopIndex;
    hopCounts[vertex] = (char) hopCount;
    return true;
  }
}
