package org.guardmesh.core.service.presence;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.gradient.CommandGradient;

/**
 * Sends this device's reports to a screen as routed packets while it has a route but no command
 * gradient, as behind a relay that is off the LAN.
 */
final class ReportRouter {
  private final Router router;
  private final CommandGradient gradient;
  private final ReportForwarder forwarder;
  private boolean wasCutOff;
  private int rotationIndex;

  ReportRouter(Router router, CommandGradient gradient, ReportForwarder forwarder) {
    this.router = router;
    this.gradient = gradient;
    this.forwarder = forwarder;
  }

  /** Routes {@code report} if the previous one lacked a gradient too; most gaps are shorter. */
  void submitOwnReport(Report report) {
    boolean isCutOff = forwarder.isCutOff();
    if (isCutOff && wasCutOff) {
      selectRoutes().forEach(route -> forwarder.routeItem(route.destination(), report));
    }
    wasCutOff = isCutOff;
  }

  /**
   * Returns the routes to the nearest screen, and to one of the others in rotation, because a route
   * outlives its destination by minutes.
   */
  private List<Route> selectRoutes() {
    List<Route> routes =
        gradient.getLanMembers().listEnrolledIds(Role.SCREEN).stream()
            .map(router::findRoute)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingInt(Route::cost))
            .collect(Collectors.toList());
    return routes.size() < 2
        ? routes
        : List.of(routes.get(0), routes.get(1 + Math.floorMod(rotationIndex++, routes.size() - 1)));
  }
}
