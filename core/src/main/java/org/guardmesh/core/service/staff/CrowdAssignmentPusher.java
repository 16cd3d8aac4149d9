package org.guardmesh.core.service.staff;

import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Broadcasts the newest assignments while a neighbor in a crowd stays behind. A round of {@link
 * AssignmentRepair} needs four datagrams in a row to cross a channel on which most collide, and
 * hundreds of neighbors can have missed the same flood.
 */
final class CrowdAssignmentPusher {
  /** Limits a neighborhood to five broadcasts a second, whatever its size. */
  private static final long INTERVAL_PER_HOLDER_US = 200_000;

  private static final double GAIN = 1.0 / 16;

  /** The flood of a younger change may still be on its way. */
  private static final long MIN_CHANGE_AGE_US = 1_000_000;

  /** How long one digest is evidence of a lag. It is about a crowd's beacon interval. */
  private static final long EVIDENCE_US = 2_000_000;

  /** Bounds the cost of a neighbor that never catches up, for each state of the table. */
  private static final int MAX_PUSH_COUNT = 3;

  private static final long QUEUE_LIFETIME_US = 1_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final AssignmentTable table;
  private final Timer timer;
  private final PushSchedule schedule = new PushSchedule(MAX_PUSH_COUNT);

  /** The share of recent radio digests that were behind the table. */
  private double behindShare;

  private long nextDrawUs;

  CrowdAssignmentPusher(NodeContext context, LinkLayer link, AssignmentTable table) {
    this.context = context;
    this.link = link;
    this.table = table;
    this.timer = context.createTimer(this::pushNewest);
  }

  void onDigest(Neighbor sender, AssignmentDigest digest) {
    if (sender.getMedium() != Medium.RADIO) {
      return;
    }
    long nowUs = context.getNowUs();
    schedule.setState(table.getHashSum(), nowUs + MIN_CHANGE_AGE_US);
    boolean isBehind = digest.versionSum() < table.getVersionSum();
    behindShare += GAIN * ((isBehind ? 1 : 0) - behindShare);
    int neighborCount = link.getNeighbors(Medium.RADIO).size();
    if (isBehind
        && neighborCount > AssignmentReplicator.MAX_FORWARDING_NEIGHBOR_COUNT
        && schedule.isDue(nowUs)
        && nowUs >= nextDrawUs) {
      nextDrawUs = nowUs + EVIDENCE_US;
      double holderCount = 1 + (1 - behindShare) * neighborCount;
      long delayUs = context.getRandom().nextLong((long) (INTERVAL_PER_HOLDER_US * holderCount));
      if (delayUs < EVIDENCE_US) {
        timer.scheduleAt(nowUs + delayUs);
      }
    }
  }

  /**
   * The radio can queue the lower classes for seconds, behind the retries of a crowd's unicasts.
   */
  private void pushNewest() {
    if (link.isSuspended(TrafficClass.BULK, AssignmentBatch.TYPE.code())) {
      return;
    }
    schedule.countPush();
    link.broadcast(
        Medium.RADIO,
        TrafficClass.ALERT,
        AssignmentBatch.packNewest(table),
        context.getNowUs() + QUEUE_LIFETIME_US);
  }
}
