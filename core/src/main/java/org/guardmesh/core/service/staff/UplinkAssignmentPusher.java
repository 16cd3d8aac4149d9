package org.guardmesh.core.service.staff;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;

/**
 * Sends the newest assignments unasked to an uplink peer whose digest stays behind. A round of
 * {@link AssignmentRepair} needs four datagrams in a row to cross the cell, below base video.
 */
final class UplinkAssignmentPusher {
  /** Also precedes the first push after a change, whose flood may still be on its way. */
  private static final long INTERVAL_US = 1_000_000;

  private static final int MAX_PUSH_COUNT = 6;

  private final NodeContext context;
  private final LinkLayer link;
  private final AssignmentTable table;
  private final Map<Neighbor, PushSchedule> schedules = new HashMap<>();

  UplinkAssignmentPusher(NodeContext context, LinkLayer link, AssignmentTable table) {
    this.context = context;
    this.link = link;
    this.table = table;
    link.addRemovalListener(schedules::remove);
  }

  void onDigest(Neighbor sender, AssignmentDigest digest) {
    // A replay from an unverified peer could direct the push at any address on the Internet.
    if (sender.getMedium() != Medium.UPLINK || !sender.isVerified()) {
      return;
    }
    long nowUs = context.getNowUs();
    long nextDueUs = nowUs + INTERVAL_US;
    if (digest.versionSum() >= table.getVersionSum()) {
      schedules.remove(sender);
      return;
    }
    PushSchedule schedule =
        schedules.computeIfAbsent(sender, peer -> new PushSchedule(MAX_PUSH_COUNT));
    schedule.setState(table.getHashSum(), nextDueUs);
    if (schedule.tryPush(nowUs, INTERVAL_US)) {
      BatchReplies.sendBatches(
          link,
          sender,
          TrafficClass.CONTROL,
          List.of(AssignmentBatch.packNewest(table)),
          nextDueUs);
    }
  }
}
