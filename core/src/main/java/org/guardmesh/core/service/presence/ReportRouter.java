package org.guardmesh.core.service.presence;

import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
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
    boolean isCutOff = !gradient.isCommand() && gradient.getNextHop() == null;
    if (isCutOff && wasCutOff) {
      ReportBatch batch =
          ReportBatch.create(ReportBatch.ALL_SCREENS, 0, List.of(report), context.getNowUs());
      gradient.getLanMembers().listEnrolledIds(Role.SCREEN).stream()
          .filter(id -> router.findRoute(id) != null)
          .findFirst()
          .ifPresent(id -> router.send(id, TrafficClass.CONTROL, batch));
    }
    wasCutOff = isCutOff;
  }

  @Override
  public void onRouted(int origin, ReportBatch batch, int hopCount) {
    batch.reports().forEach(report -> receiver.accept(report.shiftClock(context.getNowUs())));
  }

  @Override
  public boolean isFloodable(int origin, ReportBatch batch) {
    return false;
  }
}
