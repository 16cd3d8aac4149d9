package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentBody.Suspension;
import org.guardmesh.core.crypto.AssignmentBody.Transfer;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.CommandClock;
import org.guardmesh.core.platform.NodeContext;

/**
 * This boot's last move and suspension of each guard. A screen signs them again when it learns that
 * its clock dated them too early.
 */
final class CommandHistory {
  private record Subject(int deviceId, Slot slot) {}

  private record Request(Assignment assignment, long timeUs, boolean hasHadReading) {}

  private final NodeContext context;
  private final Directory directory;
  private final CommandClock clock;
  private final AssignmentSigner signer;
  private final AssignmentReplicator replicator;
  private final Map<Subject, Request> requests = new LinkedHashMap<>();

  CommandHistory(
      NodeContext context, Keyring keyring, CommandClock clock, AssignmentReplicator replicator) {
    this.context = context;
    this.directory = keyring.getDirectory();
    this.clock = clock;
    this.signer = new AssignmentSigner(keyring, clock);
    this.replicator = replicator;
  }

  /** Adds the assignment of a request that is made now. */
  void add(Assignment assignment) {
    requests.put(
        new Subject(assignment.deviceId(), assignment.body().getSlot()),
        new Request(assignment, context.getNowUs(), clock.hasReading()));
  }

  /**
   * The first reading can be this screen's own old date, returned by a guard, so later ones count
   * too. They only correct what is in force, since other devices correct their requests only once.
   */
  void onClockReading() {
    List<Assignment> corrected = new ArrayList<>();
    requests.replaceAll(
        (subject, request) -> {
          Assignment assignment = request.assignment();
          long version = clock.toTimeMs(request.timeUs());
          if (version > assignment.version() + CommandClock.TOLERANCE_MS
              && version > getSlotVersion(assignment)
              && (!request.hasHadReading() || isInForce(assignment))) {
            assignment = signer.sign(assignment.deviceId(), version, assignment.body());
            corrected.add(assignment);
          }
          return new Request(assignment, request.timeUs(), true);
        });
    if (!corrected.isEmpty()) {
      replicator.publish(corrected);
    }
  }

  private boolean isInForce(Assignment assignment) {
    if (assignment.body() instanceof Transfer transfer) {
      Identity identity = directory.getIdentity(assignment.deviceId());
      return identity.staffId().equals(transfer.staffId())
          && identity.zone().equals(transfer.zoneChange().zone());
    }
    return directory.isSuspended(assignment.deviceId())
        && assignment.body().equals(new Suspension(true));
  }

  private long getSlotVersion(Assignment assignment) {
    return directory.getAssignments().getReplacedVersion(assignment.deviceId(), assignment.body());
  }
}
