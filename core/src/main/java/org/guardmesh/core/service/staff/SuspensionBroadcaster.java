package org.guardmesh.core.service.staff;

import java.util.Collections;
import java.util.List;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Broadcasts the suspensions in force after this node has sent an alert message. A suspended device
 * that only overhears the alerts cannot fetch its suspension.
 */
final class SuspensionBroadcaster {
  private static final int BROADCAST_COUNT = 2;
  private static final long MIN_INTERVAL_US = 800_000;

  /** Limits a neighborhood to about ten suspensions a second, whatever its size. */
  private static final long INTERVAL_PER_NEIGHBOR_US = 100_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Directory directory;
  private final Timer timer;
  private int remainingCount;

  /** The first suspension of the next broadcast, if one datagram cannot hold them all. */
  private int nextIndex;

  private int batchSize = 1;

  SuspensionBroadcaster(NodeContext context, LinkLayer link, Directory directory) {
    this.context = context;
    this.link = link;
    this.directory = directory;
    this.timer = context.createTimer(this::sendSuspensions);
  }

  void onAlertMessage() {
    remainingCount = BROADCAST_COUNT;
    if (!timer.isPending() && directory.getAssignments().getSuspensionVersionSum() > 0) {
      scheduleBroadcast();
    }
  }

  private void scheduleBroadcast() {
    long intervalUs =
        Math.max(
            MIN_INTERVAL_US,
            INTERVAL_PER_NEIGHBOR_US * link.getNeighbors(Medium.RADIO).size() * batchSize);
    timer.scheduleAt(
        context.getNowUs() + intervalUs / 2 + context.getRandom().nextLong(intervalUs));
  }

  private void sendSuspensions() {
    List<Assignment> suspensions = directory.getAssignments().listSuspensions();
    suspensions.removeIf(suspension -> !directory.isSuspended(suspension.deviceId()));
    if (suspensions.isEmpty()) {
      return;
    }
    Collections.rotate(suspensions, -nextIndex);
    AssignmentBatch batch = AssignmentBatch.pack(suspensions, 1).get(0);
    batchSize = batch.assignments().size();
    nextIndex = (nextIndex + batchSize) % suspensions.size();
    for (Medium medium : List.of(Medium.RADIO, Medium.LAN)) {
      if (context.getConfig().media().contains(medium)) {
        link.broadcast(medium, TrafficClass.CONTROL, batch, context.getNowUs() + MIN_INTERVAL_US);
      }
    }
    if (--remainingCount > 0) {
      scheduleBroadcast();
    }
  }
}
