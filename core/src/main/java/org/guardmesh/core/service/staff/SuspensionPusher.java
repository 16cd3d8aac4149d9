package org.guardmesh.core.service.staff;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.Message;

/**
 * Tells a suspended device that comes into radio range of its suspension, in this node's next few
 * beacons. It would otherwise play the voice that it overhears until anti-entropy reaches it.
 */
final class SuspensionPusher {
  private static final int PUSH_COUNT = 3;

  /** A neighbor that has been silent for longer may be out of range, and uses up no push. */
  private static final long MAX_SILENCE_US = 1_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Directory directory;
  private final Map<Neighbor, PushSchedule> schedules = new HashMap<>();

  SuspensionPusher(NodeContext context, LinkLayer link, Directory directory) {
    this.context = context;
    this.link = link;
    this.directory = directory;
  }

  void start() {
    link.addBeaconSource(this::appendSuspension);
    link.addRemovalListener(schedules::remove);
  }

  private void appendSuspension(Medium medium, List<Message> beacon) {
    if (medium != Medium.RADIO || directory.getAssignments().getSuspensionVersionSum() == 0) {
      return;
    }
    for (Neighbor neighbor : link.getNeighbors(medium)) {
      Assignment suspension = directory.getAssignments().find(neighbor.getId(), Slot.SUSPENSION);
      if (suspension == null
          || !directory.isSuspended(neighbor.getId())
          || context.getNowUs() - neighbor.getLastHeardUs() > MAX_SILENCE_US) {
        continue;
      }
      PushSchedule schedule =
          schedules.computeIfAbsent(neighbor, peer -> new PushSchedule(PUSH_COUNT));
      schedule.setState(suspension.version(), context.getNowUs());
      if (schedule.tryPush(context.getNowUs(), 0)) {
        beacon.add(new AssignmentBatch(List.of(suspension)));
        return;
      }
    }
  }
}
