package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToIntFunction;
import org.guardmesh.core.link.Neighbor;
import org.jspecify.annotations.Nullable;

/**
 * Shortest paths from this node at one instant.
 *
 * <p>The first two hops use the neighbors' beacons, which are fresh and include non-members. The
 * rest uses link state, taking a link as two-way if either end advertises it: distant records
 * differ in age, and a new member's record arrives before those of its neighbors mention it.
 */
final class RouteTable {
  /** Added to a link that the newer record of its two ends omits, leaving it as a last resort. */
  private static final int CONTRADICTION_COST = 16 * Neighbor.UNIT_COST;

  /** Records closer in age than this cannot be ordered. */
  private static final int CONTRADICTION_TICKS = (int) (250_000 / LinkStateUpdate.TICK_US);

  private static final int UNREACHED = Integer.MAX_VALUE;
  private static final int ID_BITS = 16;

  private final LinkStateDatabase database;
  private final int selfId;
  private final Neighbor[] neighbors;
  private final int[] costs;
  private final char[] firstHopIndexes;
  private final char[] hopCounts;

  /** Computes paths that start at one of {@code nextHops} and avoid {@code excludedIds}. */
  RouteTable(
      LinkStateDatabase database,
      int selfId,
      List<Neighbor> nextHops,
      ToIntFunction<Neighbor> firstHopCosts,
      int[] excludedIds) {
    this.database = database;
    this.selfId = selfId;
    this.neighbors = nextHops.toArray(new Neighbor[0]);
    int capacity = computeCapacity();
    costs = new int[capacity];
    firstHopIndexes = new char[capacity];
    hopCounts = new char[capacity];
    Arrays.fill(costs, UNREACHED);
    // No path improves on a cost of 0, so these nodes are never entered.
    costs[selfId] = 0;
    for (int excludedId : excludedIds) {
      if (excludedId < capacity) {
        costs[excludedId] = 0;
      }
    }
    addTwoHopPaths(nextHops.stream().mapToInt(firstHopCosts).toArray());
    addLinkStatePaths(buildGraph());
  }

  /** Returns the route to the destination's location, unless beacons show a usable direct one. */
  @Nullable Route findRoute(int destination) {
    int location = database.getLocation(destination);
    if (location == destination || !isReached(location)) {
      return isReached(destination) ? createRoute(destination, destination, 0) : null;
    }
    boolean isDirect =
        isReached(destination)
            && hopCounts[destination] <= 2
            && costs[destination] <= costs[location] + CONTRADICTION_COST;
    return isDirect
        ? createRoute(destination, destination, 0)
        : createRoute(destination, location, 1);
  }

  /** Returns the routes to all reachable devices, in ascending order of ID. */
  List<Route> listRoutes() {
    List<Route> routes = new ArrayList<>();
    for (int destination = 1; destination < costs.length; destination++) {
      Route route = destination == selfId ? null : findRoute(destination);
      if (route != null) {
        routes.add(route);
      }
    }
    return routes;
  }

  private boolean isReached(int deviceId) {
    return deviceId < costs.length && hopCounts[deviceId] > 0;
  }

  private Route createRoute(int destination, int lastKnownId, int extraHops) {
    return new Route(
        destination,
        neighbors[firstHopIndexes[lastKnownId]],
        costs[lastKnownId] + extraHops * Neighbor.UNIT_COST,
        hopCounts[lastKnownId] + extraHops);
  }

  private int computeCapacity() {
    int maxId = Math.max(selfId, database.getCapacity() - 1);
    for (Neighbor neighbor : neighbors) {
      int[] ids = neighbor.getNeighborIds();
      maxId =
          Math.max(maxId, Math.max(neighbor.getId(), ids.length == 0 ? 0 : ids[ids.length - 1]));
    }
    return maxId + 1;
  }

  private void addTwoHopPaths(int[] firstHopCosts) {
    for (int index = 0; index < neighbors.length; index++) {
      relax(neighbors[index].getId(), firstHopCosts[index], index, 1);
    }
    for (int index = 0; index < neighbors.length; index++) {
      Neighbor neighbor = neighbors[index];
      if (!isReached(neighbor.getId())) {
        continue;
      }
      int[] twoHopIds = neighbor.getNeighborIds();
      for (int linkIndex = 0; linkIndex < twoHopIds.length; linkIndex++) {
        relax(twoHopIds[linkIndex], firstHopCosts[index] + neighbor.getCostAt(linkIndex), index, 2);
      }
    }
  }

  private BackboneGraph buildGraph() {
    BackboneGraph graph = new BackboneGraph(costs.length);
    for (int origin = 1; origin < database.getCapacity(); origin++) {
      LinkStateRecord record = database.findRecord(origin);
      // A withdrawal is never updated: with the origin's new location it would form a false path.
      if (record == null || (record.isWithdrawal() && database.getLocation(origin) != origin)) {
        continue;
      }
      for (int index = 0; index < record.memberIds().length; index++) {
        int memberId = record.memberIds()[index];
        graph.addLink(origin, memberId, getLinkCost(origin, memberId, record.memberCosts()[index]));
      }
    }
    // Former members, and new ones whose record is yet to come, would otherwise be dead ends.
    for (int deviceId = 1; deviceId < database.getCapacity(); deviceId++) {
      int location = database.getLocation(deviceId);
      if (location != deviceId
          && location != 0
          && (graph.getFirstEdge(deviceId) != BackboneGraph.NO_EDGE
              || database.findRecord(deviceId) != null)) {
        graph.addLink(deviceId, location, LinkStateRecord.WITHDRAWAL_COST);
      }
    }
    return graph;
  }

  private int getLinkCost(int origin, int memberId, int advertisedCost) {
    LinkStateRecord other = database.findRecord(memberId);
    if (other == null
        || other.hasMember(origin)
        || database.getOriginationTicks(memberId) - database.getOriginationTicks(origin)
            <= CONTRADICTION_TICKS) {
      return advertisedCost;
    }
    return other.isWithdrawal()
        ? Math.max(advertisedCost, LinkStateRecord.WITHDRAWAL_COST)
        : advertisedCost + CONTRADICTION_COST;
  }

  /** Runs Dijkstra's algorithm onwards from the two-hop paths. */
  private void addLinkStatePaths(BackboneGraph graph) {
    PriorityQueue<Long> queue = new PriorityQueue<>();
    for (int deviceId = 1; deviceId < costs.length; deviceId++) {
      if (isReached(deviceId) && graph.getFirstEdge(deviceId) != BackboneGraph.NO_EDGE) {
        queue.add((long) costs[deviceId] << ID_BITS | deviceId);
      }
    }
    while (!queue.isEmpty()) {
      long head = queue.remove();
      int deviceId = (int) head & LinkStateRecord.MAX_ID;
      if (head >>> ID_BITS != costs[deviceId]) {
        continue;
      }
      for (int edge = graph.getFirstEdge(deviceId);
          edge != BackboneGraph.NO_EDGE;
          edge = graph.getNextEdge(edge)) {
        int targetId = graph.getTarget(edge);
        int cost = costs[deviceId] + graph.getCost(edge);
        if (relax(targetId, cost, firstHopIndexes[deviceId], hopCounts[deviceId] + 1)) {
          queue.add((long) cost << ID_BITS | targetId);
        }
      }
    }
  }

  private boolean relax(int deviceId, int cost, int firstHopIndex, int hopCount) {
    if (cost >= costs[deviceId]) {
      return false;
    }
    costs[deviceId] = cost;
    firstHopIndexes[deviceId] = (char) firstHopIndex;
    hopCounts[deviceId] = (char) hopCount;
    return true;
  }
}
