package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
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
  private final AreaTable areas;
  private final Counters<RoutingCounter> counters;
  private final List<Suspicion> suspicions = new ArrayList<>();
  private final Timer expiryTimer;
  private @Nullable BackboneGraph graph;
  private @Nullable RouteTable table;

  /** Derived from {@link #table}, on demand. */
  private @Nullable AreaRoutes areaRoutes;

  RouteFinder(
      NodeContext context,
      LinkLayer link,
      NeighborStatuses statuses,
      LinkStateDatabase database,
      AreaTable areas) {
    this.areas = areas;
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
    return route != null ? route : findReverseRoute(destination, this::findScopedRoute);
  }

  private @Nullable Route findShortestRoute(int destination) {
    return selectRoute(destination, this::findScopedRoute, this::getAreaRoutes);
  }

  /** Prefers link state, unless the destination has since appeared in a distant area. */
  private @Nullable Route selectRoute(
      int destination,
      IntFunction<@Nullable Route> scopedRoutes,
      Supplier<AreaRoutes> distantRoutes) {
    Route route = scopedRoutes.apply(destination);
    if (route != null && route.nextHop().getId() == destination) {
      return route;
    }
    AreaRecord area = areas.findArea(destination);
    if (area == null
        || area.landmarkId() == context.getDeviceId()
        || (route != null && !hasMovedTo(area, destination))) {
      return route;
    }
    Route distant = distantRoutes.get().findRoute(destination, area.landmarkId());
    return distant != null ? distant : route;
  }

  /**
   * Returns whether {@code area} is newer evidence than link state, and is not beside its place.
   */
  private boolean hasMovedTo(AreaRecord area, int deviceId) {
    if (!area.isNewerEvidence(deviceId, database)) {
      return false;
    }
    int location = database.getLocation(deviceId);
    LinkStateRecord own = location == deviceId ? database.findRecord(deviceId) : null;
    AreaRecord former =
        areas.findArea(own == null || own.memberIds().length == 0 ? location : own.memberIds()[0]);
    return former != null
        && former.landmarkId() != area.landmarkId()
        && !former.hasPathTo(area.landmarkId())
        && !area.hasPathTo(former.landmarkId());
  }

  private AreaRoutes getAreaRoutes() {
    if (areaRoutes == null) {
      areaRoutes = new AreaRoutes(areas, this::findScopedRoute);
    }
    return areaRoutes;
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

  /** Returns the best route that beacons and link state alone give. */
  @Nullable Route findScopedRoute(int destination) {
    int location = database.getLocation(destination);
    if (table != null) {
      Route route = table.findRoute(destination, location);
      if (route == null
          || getCost(route.nextHop()) <= MAX_COST_GROWTH + table.getFirstHopCost(route.nextHop())) {
        return route;
      }
    }
    table = computeTable(NO_IDS);
    areaRoutes = null;
    return table.findRoute(destination, location);
  }

  /** Returns the best route that passes through none of {@code excludedIds}. */
  @Nullable Route findDetour(int destination, int[] excludedIds) {
    RouteTable detours = computeTable(excludedIds);
    IntFunction<@Nullable Route> search = id -> detours.findRoute(id, database.getLocation(id));
    Route route = selectRoute(destination, search, () -> new AreaRoutes(areas, search));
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
    IntStream distantIds =
        areas.listRecords().stream().flatMapToInt(area -> Arrays.stream(area.deviceIds()));
    return IntStream.concat(IntStream.concat(database.streamDeviceIds(), nearbyIds), distantIds)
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
    areaRoutes = null;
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
