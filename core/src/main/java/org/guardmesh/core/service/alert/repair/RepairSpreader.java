package org.guardmesh.core.service.alert.repair;

import java.util.ArrayDeque;
import java.util.List;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.channel.FloodBudget;
import org.guardmesh.core.service.alert.log.BundlePacker;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;

/**
 * Restarts a flood that stopped. A member of the backbone broadcasts the records that it obtained
 * outside a flood, and so does each member for which they are new. After a partition heals, records
 * thus cross the other side in milliseconds for each hop, instead of one beacon interval.
 */
final class RepairSpreader {
  private static final int MAX_QUEUE_SIZE = 1024;

  /** A queue up to this size is sent without evidence that a neighbor lacks it. */
  private static final int SMALL_QUEUE_SIZE = 4;

  private static final long SPACING_US = 4_000;
  private static final long CONTENDED_HOLD_US = 40_000;
  private static final long CROWD_HOLD_US = 400_000;
  private static final long DEMAND_LIFETIME_US = 300_000;
  private static final long DEMAND_POLL_US = 20_000;

  private final NodeContext context;
  private final AlertLink link;
  private final Flooder flooder;
  private final FloodBudget budget;
  private final BundlePacker packer;
  private final Counters<AlertCounter> counters;
  private final Timer timer;
  private final ArrayDeque<AlertRecord> queue = new ArrayDeque<>(0);
  private long demandUntilUs;
  private long discardAtUs;

  RepairSpreader(
      NodeContext context,
      AlertLink link,
      Flooder flooder,
      FloodBudget budget,
      BundlePacker packer) {
    this.budget = budget;
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.packer = packer;
    this.counters = context.getCounters(AlertCounter.class);
    this.timer = context.createTimer(this::onTimer);
  }

  /** Notes evidence that nearby devices lack records which this node has. */
  void onDemand() {
    demandUntilUs = context.getNowUs() + DEMAND_LIFETIME_US;
  }

  void spreadRecords(List<AlertRecord> records) {
    if (records.isEmpty()
        || !flooder.isBackbone()
        || (link.isCongested() && !flooder.servesPassage())
        || !budget.tryAdmit(new Bundle(records), context.getNowUs())) {
      return;
    }
    if (queue.size() >= MAX_QUEUE_SIZE) {
      counters.add(AlertCounter.ALERT_DROPPED_PUSH_QUEUE_FULL, records.size());
      return;
    }
    if (queue.isEmpty()) {
      long sendUs = context.getNowUs() + context.getRandom().nextLong(getMaxHoldUs());
      discardAtUs = sendUs + DEMAND_LIFETIME_US;
      timer.scheduleAt(sendUs);
    }
    queue.addAll(records);
  }

  /** Under contention, records gather into full datagrams. */
  private long getMaxHoldUs() {
    if (link.getContention().isCrowdStorm()) {
      return CROWD_HOLD_US;
    }
    return link.getContention().isHigh() ? CONTENDED_HOLD_US : SPACING_US;
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    long delayUs = DEMAND_POLL_US;
    boolean isSmall = queue.size() <= SMALL_QUEUE_SIZE;
    if (isSmall || nowUs < demandUntilUs) {
      counters.increment(AlertCounter.ALERT_PUSHES);
      boolean isUrgent = isSmall || link.isSaturated();
      link.broadcast(
          Medium.RADIO,
          isUrgent ? TrafficClass.ALERT : TrafficClass.BULK,
          packer.takeForRepair(queue));
      delayUs = SPACING_US + context.getRandom().nextLong(SPACING_US);
    } else if (nowUs >= discardAtUs) {
      queue.clear();
    }
    if (!queue.isEmpty()) {
      timer.scheduleAt(nowUs + delayUs);
    }
  }
}
