package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shortest paths to all landmarks at one instant: by link state to a landmark in scope, and from
 * there along the areas' paths. A packet turns to a further landmark before it reaches this one.
 */
final class AreaRoutes {
  /** Makes the furthest landmark in scope the best, so that no packet returns to a nearer one. */
  private static final double PATH_COST_FACTOR = 1.25;

  private final Map<Integer, Route> routesByLandmark = new HashMap<>();

  /** Computes the paths that start with a route of {@code scopedRoutes}. */
  AreaRoutes(AreaTable areas, IntFunction<@Nullable Route> scopedRoutes) {
    Map<Integer, List<AreaRecord.Path>> pathsByLandmark = new HashMap<>();
    PriorityQueue<Route> queue = new PriorityQueue<>(Comparator.comparingInt(Route::cost));
    for (AreaRecord record : areas.listRecords()) {
      Route route = scopedRoutes.apply(record.landmarkId());
      if (route != null) {
        queue.add(route);
      }
      for (AreaRecord.Path path : record.paths()) {
        pathsByLandmark.computeIfAbsent(record.landmarkId(), id -> new ArrayList<>()).add(path);
        pathsByLandmark
            .computeIfAbsent(path.landmarkId(), id -> new ArrayList<>())
            .add(new AreaRecord.Path(record.landmarkId(), path.cost(), path.hopCount()));
      }
    }
    while (!queue.isEmpty()) {
      Route route = queue.remove();
      if (routesByLandmark.putIfAbsent(route.destination(), route) == null) {
        for (AreaRecord.Path path : pathsByLandmark.getOrDefault(route.destination(), List.of())) {
          queue.add(
              new Route(
                  path.landmarkId(),
                  route.nextHop(),
                  route.cost() + (int) (PATH_COST_FACTOR * path.cost()),
                  route.hopCount() + path.hopCount()));
        }
      }
    }
  }

  /** Returns the route to {@code landmarkId}, as a route to {@code destination} in its area. */
  @Nullable Route findRoute(int destination, int landmarkId) {
    Route route = routesByLandmark.get(landmarkId);
    return route == null
        ? null
        : new Route(destination, route.nextHop(), route.cost(), route.hopCount());
  }
}
