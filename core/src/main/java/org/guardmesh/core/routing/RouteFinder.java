package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/** Computes routes on demand, caches them briefly, and avoids neighbors that have just failed. */
final class RouteFinder {
  private static final long TABLE_LIFETIME_US = 700_000;

  /** Long enough for link sensing to confirm a real break, and longer than a body's shadow. */
  private static final long SUSPICION_US = 600_000;

  /** Any fair detour beats a suspect link, which stays in use where it is the only one. */
  private static final int SUSPICION_COST = 32 * Neighbor.UNIT_COST;

  private static final int[] NO_IDS = {};

  private record Suspicion(Neighbor neighbor, long endUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final NeighborStatuses statuses;
  private final LinkStateDatabase database;
  private final Counters<RoutingCounter> counters;
  private final List<Suspicion> suspicions = new ArrayList<>();
  private final Timer tableTimer;
  private @Nullable RouteTable table;

  RouteFinder(
      NodeContext context, LinkLayer link, NeighborStatuses statuses, LinkStateDatabase database) {
    this.context = context;
    this.link = link;
    this.statuses = statuses;
    this.database = database;
    this.counters = context.getCounters(RoutingCounter.class);
    this.tableTimer = context.createTimer(() -> table = null);
  }

  /** Avoids {@code neighbor} as a next hop for a while. */
  void reportFailure(Neighbor neighbor) {
    if (!suspicions.removeIf(suspicion -> suspicion.neighbor() == neighbor)) {
      table = null;
    }
    suspicions.add(new Suspicion(neighbor, context.getNowUs() + SUSPICION_US));
  }

  /** Returns the best route, which may lead back to a node that a packet has visited. */
  @Nullable Route findRoute(int destination) {
    Route route = table == null ? null : table.findRoute(destination);
    if (table == null || (route != null && !isUsable(route.nextHop()))) {
      table = computeTable(NO_IDS);
      tableTimer.scheduleAt(context.getNowUs() + TABLE_LIFETIME_US);
      route = table.findRoute(destination);
    }
    return route;
  }

  /** Returns the best route that passes through none of {@code excludedIds}. */
  @Nullable Route findDetour(int destination, int[] excludedIds) {
    return computeTable(excludedIds).findRoute(destination);
  }

  /** Returns the cheapest member outside {@code excludedIds}, whose database may be fuller. */
  @Nullable Neighbor findDefaultHop(int[] excludedIds) {
    return link.getNeighbors().stream()
        .filter(neighbor -> statuses.isBackbone(neighbor) && isUsable(neighbor))
        .filter(neighbor -> Arrays.stream(excludedIds).noneMatch(id -> id == neighbor.getId()))
        .min(Comparator.comparingInt(this::getCost))
        .orElse(null);
  }

  /** Returns whether {@code destination} was last known to be within two radio hops. */
  boolean isLastSeenNearby(int destination) {
    int location = database.getLocation(destination);
    return location == context.getDeviceId()
        || link.findNeighbor(Medium.RADIO, location) != null
        || link.findNeighbor(Medium.RADIO, destination) != null;
  }

  List<Route> listRoutes() {
    return computeTable(NO_IDS).listRoutes();
  }

  private RouteTable computeTable(int[] excludedIds) {
    counters.increment(RoutingCounter.ROUTE_TABLE_COMPUTED);
    suspicions.removeIf(suspicion -> suspicion.endUs() <= context.getNowUs());
    List<Neighbor> nextHops = new ArrayList<>(link.getNeighbors());
    nextHops.removeIf(neighbor -> !isUsable(neighbor));
    return new RouteTable(database, context.getDeviceId(), nextHops, this::getCost, excludedIds);
  }

  private int getCost(Neighbor neighbor) {
    for (Suspicion suspicion : suspicions) {
      if (suspicion.neighbor() == neighbor && context.getNowUs() < suspicion.endUs()) {
        return neighbor.getCost() + SUSPICION_COST;
      }
    }
    return neighbor.getCost();
  }

  private boolean isUsable(Neighbor neighbor) {
    return !neighbor.isRemoved()
        && statuses.isKnown(neighbor)
        && neighbor.getCost() < Neighbor.UNUSABLE_COST;
  }
}
