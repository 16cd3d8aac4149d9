package org.guardmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.routing.Router;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;

/**
 * Performs {@link Action.TraceRoutes}. A trace takes each node's best next hop at one instant. Like
 * a packet, it takes a detour instead of returning to a node. It fails where a packet would need a
 * flood.
 */
final class RouteTracer {
  /** Fewer than a packet may take. */
  private static final int MAX_DETOUR_COUNT = 8;

  private static final int MAX_HOP_COUNT = 255;

  private final Scenario scenario;
  private final Simulation simulation;
  private final HistorySink history;

  RouteTracer(Scenario scenario, Simulation simulation, HistorySink history) {
    this.scenario = scenario;
    this.simulation = simulation;
    this.history = history;
  }

  void scheduleTraces() {
    for (Action action : scenario.events()) {
      if (action instanceof Action.TraceRoutes trace) {
        simulation
            .getClock()
            .schedule(
                Scenario.toMicroseconds(trace.atS()),
                () -> trace.devices().forEach(id -> traceRoutes(id, trace.count())));
      }
    }
  }

  private void traceRoutes(int sourceId, int targetCount) {
    long timeUs = simulation.getClock().getTimeUs();
    List<Device> targets = new ArrayList<>(scenario.devices());
    targets.removeIf(target -> target.id() == sourceId);
    Collections.shuffle(targets, new Random(scenario.seed() + timeUs + sourceId));
    List<Integer> reachedIds = new ArrayList<>();
    List<Integer> missedIds = new ArrayList<>();
    for (Device target : targets.subList(0, Math.min(targetCount, targets.size()))) {
      (isReached(sourceId, target.id()) ? reachedIds : missedIds).add(target.id());
    }
    history.accept(new HistoryEvent.RouteTrace(timeUs / 1000.0, sourceId, reachedIds, missedIds));
  }

  private boolean isReached(int sourceId, int targetId) {
    Set<Integer> visitedIds = new HashSet<>();
    int detourCount = 0;
    int deviceId = sourceId;
    while (deviceId != targetId) {
      if (!(simulation.findNode(deviceId) instanceof MeshNode node)) {
        return false;
      }
      Router router = node.getRouting().getRouter();
      Route route = router.findRoute(targetId);
      if (route != null && visitedIds.contains(route.nextHop().getId())) {
        detourCount++;
        route =
            router.findDetour(targetId, visitedIds.stream().mapToInt(Integer::intValue).toArray());
      }
      visitedIds.add(deviceId);
      if (route == null || detourCount > MAX_DETOUR_COUNT || visitedIds.size() > MAX_HOP_COUNT) {
        return false;
      }
      deviceId = route.nextHop().getId();
    }
    return true;
  }
}
