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

  /** The pushes to one peer since this node's table got {@code hashSum}. */
  private record Progress(int hashSum, int pushCount, long dueUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final AssignmentTable table;
  private final Map<Neighbor, Progress> progressByPeer = new HashMap<>();

  UplinkAssignmentPusher(NodeContext context, LinkLayer link, AssignmentTable table) {
    this.context = context;
    this.link = link;
    this.table = table;
    link.addRemovalListener(progressByPeer::remove);
  }

  void onDigest(Neighbor sender, AssignmentDigest digest) {
    // A replay from an unverified peer could direct the push at any address on the Internet.
    if (sender.getMedium() != Medium.UPLINK || !sender.isVerified()) {
      return;
    }
    long nowUs = context.getNowUs();
    long nextDueUs = nowUs + INTERVAL_US;
    Progress progress = progressByPeer.get(sender);
    if (digest.versionSum() >= table.getVersionSum()) {
      progressByPeer.remove(sender);
    } else if (progress == null || progress.hashSum() != table.getHashSum()) {
      progressByPeer.put(sender, new Progress(table.getHashSum(), 0, nextDueUs));
    } else if (nowUs >= progress.dueUs() && progress.pushCount() < MAX_PUSH_COUNT) {
      progressByPeer.put(
          sender, new Progress(progress.hashSum(), progress.pushCount() + 1, nextDueUs));
      BatchReplies.sendBatches(
          link,
          sender,
          TrafficClass.CONTROL,
          List.of(AssignmentBatch.packNewest(table)),
          nextDueUs);
    }
  }
}
