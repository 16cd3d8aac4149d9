package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/** Computes routes on demand, caches them briefly, and avoids neighbors that have just failed. */
final class RouteFinder {
  /** The graph costs several times as much to build as a table, and changes more slowly. */
  private static final long GRAPH_LIFETIME_US = 700_000;

  /** Long enough for link sensing to confirm a real break, and longer than a body's shadow. */
  private static final long SUSPICION_US = 600_000;

  /** Any fair detour beats a suspect link, which stays in use where it is the only one. */
  private static final int SUSPICION_COST = 32 * Neighbor.UNIT_COST;

  /** A table is computed again when a next hop costs this much more than it assumed. */
  private static final int MAX_COST_GROWTH = Neighbor.UNIT_COST / 2;

  /** After a failure, each other neighbor costs one more for each such time since it was heard. */
  private static final long SILENCE_US_PER_COST = 10_000;

  /** Under load, a frame's seven attempts also hold up the frames behind it, for up to 30 ms. */
  private static final double LOADED_LOSS_COST = 200;

  /** Nearer records are fresh, so a gap among them is real. */
  private static final int MIN_REVERSE_HOPS = 4;

  /** A record's broadcast hop spans about two routed ones. */
  private static final int REVERSE_HOP_COST = 2 * Neighbor.UNIT_COST;

  private static final int[] NO_IDS = {};

  private record Suspicion(Neighbor neighbor, long endUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final NeighborStatuses statuses;
  private final LinkStateDatabase database;
  private final Counters<RoutingCounter> counters;
  private final List<Suspicion> suspicions = new ArrayList<>();
  private final Timer expiryTimer;
  private @Nullable BackboneGraph graph;
  private @Nullable RouteTable table;

  RouteFinder(
      NodeContext context, LinkLayer link, NeighborStatuses statuses, LinkStateDatabase database) {
    this.context = context;
    this.link = link;
    this.statuses = statuses;
    this.database = database;
    this.counters = context.getCounters(RoutingCounter.class);
    this.expiryTimer = context.createTimer(this::clearCache);
  }

  /** Avoids {@code neighbor} as a next hop for a while. */
  void reportFailure(Neighbor neighbor) {
    if (!suspicions.removeIf(suspicion -> suspicion.neighbor() == neighbor)) {
      table = null;
    }
    suspicions.add(new Suspicion(neighbor, context.getNowUs() + SUSPICION_US));
  }

  /** Returns whether {@code neighbor} has just failed as a next hop. */
  boolean isSuspect(Neighbor neighbor) {
    for (Suspicion suspicion : suspicions) {
      if (suspicion.neighbor() == neighbor && context.getNowUs() < suspicion.endUs()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the best route, which may lead back to a node that a packet has visited. */
  @Nullable Route findRoute(int destination) {
    Route route = findShortestRoute(destination);
    return route != null ? route : findReverseRoute(destination, this::findShortestRoute);
  }

  /**
   * Returns the way back along which the destination's record came. Distant records differ in age,
   * so their graph can have a gap that nodes nearer to it have already closed.
   */
  private @Nullable Route findReverseRoute(int destination, IntFunction<@Nullable Route> search) {
    int originIndex = database.findOriginIndex(database.getLocation(destination));
    if (originIndex == DeviceIndex.ABSENT
        || database.getDistanceAt(originIndex) < MIN_REVERSE_HOPS) {
      return null;
    }
    Route first = search.apply(database.getSenderIdAt(originIndex));
    int hopCount = database.getDistanceAt(originIndex);
    return first == null
        ? null
        : new Route(
            destination, first.nextHop(), first.cost() + hopCount * REVERSE_HOP_COST, hopCount);
  }

  private @Nullable Route findShortestRoute(int destination) {
    int location = database.getLocation(destination);
    if (table != null) {
      Route route = table.findRoute(destination, location);
      if (route == null
          || getCost(route.nextHop()) <= MAX_COST_GROWTH + table.getFirstHopCost(route.nextHop())) {
        return route;
      }
    }
    table = computeTable(NO_IDS);
    return table.findRoute(destination, location);
  }

  /** Returns the best route that passes through none of {@code excludedIds}. */
  @Nullable Route findDetour(int destination, int[] excludedIds) {
    RouteTable detours = computeTable(excludedIds);
    IntFunction<@Nullable Route> search = id -> detours.findRoute(id, database.getLocation(id));
    Route route = search.apply(destination);
    return route != null ? route : findReverseRoute(destination, search);
  }

  /** Returns the cheapest member outside {@code excludedIds}, whose database may be fuller. */
  @Nullable Neighbor findDefaultHop(int[] excludedIds) {
    return listNextHops(excludedIds).stream()
        .filter(statuses::isBackbone)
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
    clearCache();
    IntStream nearbyIds =
        listNextHops(NO_IDS).stream()
            .flatMapToInt(
                neighbor ->
                    IntStream.concat(
                        IntStream.of(neighbor.getId()), Arrays.stream(neighbor.getNeighborIds())));
    return IntStream.concat(database.streamDeviceIds(), nearbyIds)
        .filter(id -> id != context.getDeviceId())
        .sorted()
        .distinct()
        .mapToObj(this::findShortestRoute)
        .filter(Objects::nonNull)
        .collect(Collectors.toList());
  }

  private void clearCache() {
    graph = null;
    table = null;
  }

  private RouteTable computeTable(int[] excludedIds) {
    counters.increment(RoutingCounter.ROUTE_TABLE_COMPUTED);
    suspicions.removeIf(suspicion -> suspicion.endUs() <= context.getNowUs());
    if (graph == null) {
      graph = new BackboneGraph(database);
      expiryTimer.scheduleAt(context.getNowUs() + GRAPH_LIFETIME_US);
    }
    return new RouteTable(
        graph, context.getDeviceId(), listNextHops(excludedIds), this::getCost, excludedIds);
  }

  private List<Neighbor> listNextHops(int[] excludedIds) {
    List<Neighbor> nextHops = new ArrayList<>(link.getNeighbors());
    nextHops.removeIf(
        neighbor ->
            !isUsable(neighbor)
                || Arrays.stream(excludedIds).anyMatch(id -> id == neighbor.getId()));
    return nextHops;
  }

  private int getCost(Neighbor neighbor) {
    if (isSuspect(neighbor)) {
      return neighbor.getCost() + SUSPICION_COST;
    }
    // One failure suggests that others have left too, which is least likely of those just heard.
    long silenceUs =
        suspicions.isEmpty() || neighbor.getMedium() != Medium.RADIO
            ? 0
            : context.getNowUs() - neighbor.getLastHeardUs();
    double loss = neighbor.hasSignalStrength() ? 1 - neighbor.getDeliveryRatio() : 0;
    double loadCost = LOADED_LOSS_COST * loss * loss * link.getLoadMonitor().getUtilization();
    return neighbor.getCost() + (int) (silenceUs / SILENCE_US_PER_COST) + (int) loadCost;
  }

  private boolean isUsable(Neighbor neighbor) {
    return !neighbor.isRemoved()
        && statuses.isKnown(neighbor)
        && neighbor.getCost() < Neighbor.UNUSABLE_COST;
  }
}
