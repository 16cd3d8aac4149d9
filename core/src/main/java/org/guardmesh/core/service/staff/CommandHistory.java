package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentBody.Suspension;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.CommandClock;
import org.guardmesh.core.platform.NodeContext;

/**
 * This boot's last move and suspension of each guard. A screen signs them again when it learns that
 * its clock dated them too early.
 */
final class CommandHistory {
  private record Subject(int deviceId, Slot slot) {}

  private final NodeContext context;
  private final Directory directory;
  private final CommandClock clock;
  private final AssignmentSigner signer;
  private final AssignmentReplicator replicator;
  private final Map<Subject, DatedRequest> requests = new LinkedHashMap<>();

  /** The suspensions in force that an earlier boot made, by guard. Their true dates are unknown. */
  private final Map<Integer, Assignment> storedSuspensions = new LinkedHashMap<>();

  CommandHistory(
      NodeContext context, Keyring keyring, CommandClock clock, AssignmentReplicator replicator) {
    this.context = context;
    this.directory = keyring.getDirectory();
    this.clock = clock;
    this.signer = new AssignmentSigner(keyring, clock);
    this.replicator = replicator;
    for (Assignment suspension : directory.getAssignments().listSuspensions()) {
      if (suspension.signed().getSigner() == context.getDeviceId()
          && directory.isSuspended(suspension.deviceId())) {
        storedSuspensions.put(suspension.deviceId(), suspension);
      }
    }
  }

  /**
   * Repeats a stored suspension if another screen has replaced it unknowingly, at a date that this
   * screen's clock has not reached. The clocks then cannot order the two, and suspending is safe.
   */
  void onReceived(Assignment received) {
    if (!(received.body() instanceof Suspension change)) {
      return;
    }
    Assignment stored = storedSuspensions.remove(received.deviceId());
    long latestVersion = context.getHost().getWallTimeMs() + CommandClock.TOLERANCE_MS;
    if (stored != null
        && !change.isSuspended()
        && change.replacedVersion() != stored.version()
        && stored.version() <= latestVersion
        && received.version() > latestVersion) {
      replicator.publishSuspension(signer.sign(stored.deviceId(), 0, stored.body()));
    }
  }

  /** Adds the assignment of a request that is made now. */
  void add(Assignment assignment) {
    if (assignment.body() instanceof Suspension) {
      storedSuspensions.remove(assignment.deviceId());
    }
    requests.put(
        new Subject(assignment.deviceId(), assignment.body().getSlot()),
        DatedRequest.create(assignment, context.getNowUs(), clock));
  }

  void onClockReading() {
    List<Assignment> corrected = new ArrayList<>();
    requests.replaceAll(
        (subject, request) -> {
          Assignment assignment = request.assignment();
          long version = clock.toTimeMs(request.monotonicUs());
          if (request.isDatedTooEarly(clock)
              && version > getSlotVersion(assignment)
              && isCorrectable(request)) {
            assignment = signer.sign(assignment.deviceId(), version, assignment.body());
            corrected.add(assignment);
          }
          return DatedRequest.create(assignment, request.monotonicUs(), clock);
        });
    if (!corrected.isEmpty()) {
      replicator.publish(corrected);
    }
  }

  private boolean isCorrectable(DatedRequest request) {
    Assignment assignment = request.assignment();
    if (request.isFollowedBy(getSlotVersion(assignment), clock)) {
      return false;
    }
    if (assignment.body() instanceof Suspension suspension) {
      return suspension.isSuspended() || !request.isExpired(clock);
    }
    return !request.isExpired(clock)
        && !request.isFollowedBy(
            directory.getAssignments().getVersion(assignment.deviceId(), Slot.HOLDER), clock);
  }

  private long getSlotVersion(Assignment assignment) {
    return directory.getAssignments().getReplacedVersion(assignment.deviceId(), assignment.body());
  }
}
