package org.guardmesh.core.service.presence;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.gradient.CommandGradient;

/**
 * Sends this device's reports to a screen as routed packets while it has a route but no command
 * gradient, as behind a relay that is off the LAN.
 */
final class ReportRouter implements Router.Handler<ReportBatch> {
  private final NodeContext context;
  private final Router router;
  private final CommandGradient gradient;
  private final Consumer<Report> receiver;
  private boolean wasCutOff;
  private int rotationIndex;

  /** Creates a router that passes the reports of other devices to {@code receiver}. */
  ReportRouter(
      NodeContext context, Router router, CommandGradient gradient, Consumer<Report> receiver) {
    this.context = context;
    this.router = router;
    this.gradient = gradient;
    this.receiver = receiver;
    router.register(ReportBatch.TYPE, this);
  }

  /** Routes {@code report} if the previous one lacked a gradient too; most gaps are shorter. */
  void submitOwnReport(Report report) {
    boolean isCutOff = isCutOff();
    if (isCutOff && wasCutOff) {
      ReportBatch batch =
          ReportBatch.create(ReportBatch.ALL_SCREENS, 0, List.of(report), context.getNowUs());
      selectRoutes()
          .forEach(route -> router.send(route.destination(), TrafficClass.CONTROL, batch));
    }
    wasCutOff = isCutOff;
  }

  private boolean isCutOff() {
    return !gradient.isCommand() && gradient.getNextHop() == null;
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

  /** The first node with a gradient takes the reports over, as that leads to a running screen. */
  @Override
  public boolean onTransit(int origin, ReportBatch batch) {
    if (isCutOff()) {
      return true;
    }
    receiveBatch(batch);
    return false;
  }

  @Override
  public void onRouted(int origin, ReportBatch batch, int hopCount) {
    receiveBatch(batch);
  }

  private void receiveBatch(ReportBatch batch) {
    batch.reports().forEach(report -> receiver.accept(report.shiftClock(context.getNowUs())));
  }

  @Override
  public boolean isFloodable(int origin, ReportBatch batch) {
    return false;
  }
}
