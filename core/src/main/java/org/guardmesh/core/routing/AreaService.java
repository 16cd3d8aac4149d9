package org.guardmesh.core.routing;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Floods and stores the areas' records. It is inactive, and sends nothing, until the network is
 * found to exceed some node's {@link LinkStateScope}.
 */
final class AreaService {
  /** Evaluations are spread widely, so that the first claim in a place reaches the others first. */
  private static final long MIN_INTERVAL_US = 2_000_000;

  private static final long INTERVAL_SPREAD_US = 4_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final AreaTable areas;
  private final AreaOriginator originator;
  private final Timer timer;
  private boolean isActive;

  AreaService(
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      Backbone backbone,
      AreaTable areas,
      AreaOriginator originator) {
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.areas = areas;
    this.originator = originator;
    timer = context.createTimer(this::evaluate);
    link.addBeaconSource(new AreaRepair(context, link, backbone, areas));
    link.register(AreaRecord.TYPE, (sender, record) -> onRecord(record));
    flooder.register(
        AreaRecord.TYPE,
        (origin, record, sender, cost, isFirstCopy) -> {
          if (isFirstCopy) {
            onRecord(record);
          }
        });
  }

  boolean isActive() {
    return isActive;
  }

  void activate() {
    if (!isActive) {
      isActive = true;
      link.adaptToLongPaths();
      scheduleEvaluation();
    }
  }

  private void onRecord(AreaRecord record) {
    if (areas.store(record)) {
      activate();
    }
  }

  private void scheduleEvaluation() {
    timer.scheduleAt(
        context.getNowUs() + MIN_INTERVAL_US + context.getRandom().nextLong(INTERVAL_SPREAD_US));
  }

  private void evaluate() {
    scheduleEvaluation();
    areas.removeExpired();
    AreaRecord record = originator.pollRecord();
    if (record != null) {
      areas.store(record);
      context.getCounters(RoutingCounter.class).increment(RoutingCounter.AREA_RECORDS_ORIGINATED);
      flooder.flood(TrafficClass.CONTROL, record, Flooder.UNLIMITED_HOPS);
    }
  }
}
