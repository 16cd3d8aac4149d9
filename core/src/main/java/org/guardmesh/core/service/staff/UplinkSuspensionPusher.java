package org.guardmesh.core.service.staff;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;

/**
 * Sends a relay's new suspension to its bridges along with alert messages. Each of those carries
 * the watermark, whereas the suspension is flooded once, and a fetch takes the cell's round trip.
 */
final class UplinkSuspensionPusher {
  /** How long a suspension is pushed after this node has learned of it. */
  private static final long MAX_AGE_US = 5_000_000;

  private static final long MIN_INTERVAL_US = 250_000;
  private static final int MAX_PUSH_COUNT = 3;
  private static final long QUEUE_LIFETIME_US = 1_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final AssignmentTable table;
  private final Timer timer;
  private final Map<Neighbor, PushSchedule> schedules = new HashMap<>();
  private long versionSum;
  private long endUs = Timer.DISTANT_PAST_US;
  private long nextPushUs;

  UplinkSuspensionPusher(NodeContext context, LinkLayer link, AssignmentTable table) {
    this.context = context;
    this.link = link;
    this.table = table;
    this.timer = context.createTimer(this::pushLatest);
    this.versionSum = table.getSuspensionVersionSum();
  }

  void onTableChange() {
    if (versionSum != table.getSuspensionVersionSum() && context.getConfig().role() == Role.RELAY) {
      versionSum = table.getSuspensionVersionSum();
      endUs = context.getNowUs() + MAX_AGE_US;
      schedules.clear();
    }
  }

  void onAlertMessage() {
    if (context.getNowUs() < endUs) {
      timer.scheduleNoLaterThan(Math.max(context.getNowUs(), nextPushUs));
    }
  }

  private void pushLatest() {
    Assignment latest = table.findLatestSuspension();
    if (latest == null) {
      return;
    }
    long nowUs = context.getNowUs();
    nextPushUs = nowUs + MIN_INTERVAL_US;
    AssignmentBatch batch = new AssignmentBatch(List.of(latest));
    for (Neighbor bridge : link.getUplinkPort().getBridges()) {
      PushSchedule schedule =
          schedules.computeIfAbsent(bridge, peer -> new PushSchedule(MAX_PUSH_COUNT));
      schedule.setState(versionSum, nowUs);
      if (schedule.tryPush(nowUs, 0)) {
        link.unicast(bridge, TrafficClass.ALERT, batch, nowUs + QUEUE_LIFETIME_US);
      }
    }
  }
}
