package org.guardmesh.core.service.presence;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.aggregation.Batch;
import org.guardmesh.core.routing.gradient.LanMembers;
import org.guardmesh.core.transport.site.CommandSites;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Passes reports between the sites of a split command. A report goes to the nearest site only, so
 * the lowest screen of each site floods those that it receives. On a campus, where floods of so
 * many reports would take more airtime than all other background traffic, it routes them.
 */
final class SiteReporter {
  private static final long MIN_HOLD_US = 2_000_000;

  /** With many sites, they together start about five floods a second. */
  private static final long HOLD_PER_SITE_US = 200_000;

  /** With more sites, a flood costs less than a packet to each. */
  private static final int MAX_ROUTED_SITE_COUNT = 4;

  private static final int BATCH_HEADER_BYTES = 5;

  /** Spaces routed batches, so that one has left a hop's range before the next enters it. */
  private static final long ROUTED_INTERVAL_US = 50_000;

  /** Another site's reports, routed to this site's lowest screen. */
  private record SiteReports(ReportBatch batch) implements Message {
    static final MessageType<SiteReports> TYPE =
        new MessageType<>(
            122, reader -> new SiteReports(ReportBatch.TYPE.decoder().decode(reader)));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      batch.encode(writer);
    }
  }

  private final NodeContext context;
  private final RoutingService routing;
  private final Flooder flooder;
  private final CommandSites sites;
  private final LanMembers lan;
  private final Timer timer;
  private final Map<Integer, Report> queued = new LinkedHashMap<>();

  /** Creates a reporter that passes the other sites' reports to {@code collector}. */
  SiteReporter(
      NodeContext context,
      RoutingService routing,
      CommandSites sites,
      LanMembers lan,
      Consumer<Report> collector) {
    this.context = context;
    this.routing = routing;
    this.flooder = routing.getFlooder();
    this.sites = sites;
    this.lan = lan;
    timer = context.createTimer(this::sendReports);
    routing
        .getRouter()
        .register(
            SiteReports.TYPE,
            (origin, reports, hopCount) -> {
              Batch.shiftClock(reports.batch().items(), context.getNowUs()).forEach(collector);
              // One hop reaches the other screens of this LAN.
              flooder.flood(TrafficClass.CONTROL, reports.batch(), 1);
            });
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

  private void sendReports() {
    long nowUs = context.getNowUs();
    queued.values().removeIf(report -> report.isExpiredAt(nowUs));
    List<Integer> siteIds = sites.listRemoteSiteIds();
    if (!routing.hasAreas() || siteIds.isEmpty() || siteIds.size() > MAX_ROUTED_SITE_COUNT) {
      while (!queued.isEmpty()) {
        flooder.flood(
            TrafficClass.CONTROL, takeBatch(Batch.MAX_ITEM_BYTES), Flooder.UNLIMITED_HOPS);
      }
    } else if (!queued.isEmpty()) {
      SiteReports reports =
          new SiteReports(takeBatch(Router.MAX_PAYLOAD_BYTES - BATCH_HEADER_BYTES));
      siteIds.forEach(siteId -> routing.getRouter().send(siteId, TrafficClass.CONTROL, reports));
      if (!queued.isEmpty()) {
        timer.scheduleAt(nowUs + ROUTED_INTERVAL_US);
      }
    }
  }

  private ReportBatch takeBatch(int maxBytes) {
    List<Report> reports = Batch.takeItems(queued.values(), maxBytes);
    return ReportBatch.create(Batch.ALL_SCREENS, 0, Batch.shiftClock(reports, -context.getNowUs()));
  }
}
