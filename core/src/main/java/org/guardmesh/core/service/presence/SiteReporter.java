package org.guardmesh.core.service.presence;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.aggregation.Batch;
import org.guardmesh.core.routing.gradient.LanMembers;
import org.guardmesh.core.transport.site.CommandSites;

/**
 * Passes reports between the sites of a split command. A report goes to the nearest site only, so
 * the lowest screen of each site floods those that it receives.
 */
final class SiteReporter {
  private static final long MIN_HOLD_US = 2_000_000;

  /** With many sites, they together start about five floods a second. */
  private static final long HOLD_PER_SITE_US = 200_000;

  private final NodeContext context;
  private final Flooder flooder;
  private final CommandSites sites;
  private final LanMembers lan;
  private final Timer timer;
  private final Map<Integer, Report> queued = new LinkedHashMap<>();

  /** Creates a reporter that passes the other sites' reports to {@code collector}. */
  SiteReporter(
      NodeContext context,
      Flooder flooder,
      CommandSites sites,
      LanMembers lan,
      Consumer<Report> collector) {
    this.context = context;
    this.flooder = flooder;
    this.sites = sites;
    this.lan = lan;
    timer = context.createTimer(this::floodReports);
    flooder.register(
        ReportBatch.TYPE,
        (origin, batch, sender, cost, isFirstCopy) -> {
          if (isFirstCopy) {
            Batch.shiftClock(batch.items(), context.getNowUs()).forEach(collector);
          }
        });
  }

  /** Takes a report that has reached this screen's site. */
  void submitReport(Report report) {
    int siteCount = sites.countRemoteSites();
    if (siteCount > 0 && lan.countLowerScreens() == 0) {
      queued.merge(report.deviceId(), report, Report::merge);
      timer.scheduleNoLaterThan(
          context.getNowUs() + Math.max(MIN_HOLD_US, HOLD_PER_SITE_US * siteCount));
    }
  }

  private void floodReports() {
    long nowUs = context.getNowUs();
    queued.values().removeIf(report -> report.isExpiredAt(nowUs));
    while (!queued.isEmpty()) {
      flooder.flood(
          TrafficClass.CONTROL,
          ReportBatch.create(
              Batch.ALL_SCREENS, 0, Batch.shiftClock(Batch.takeItems(queued.values()), -nowUs)),
          Flooder.UNLIMITED_HOPS);
    }
  }
}
