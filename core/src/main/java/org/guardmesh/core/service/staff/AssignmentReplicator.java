package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.SnapshotFile;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Floods, verifies and stores assignments. {@link AssignmentRepair} fetches what a flood missed.
 */
final class AssignmentReplicator {
  private static final String FILE_PREFIX = "assignments-v1-";

  /**
   * With the delay for each assignment, routine writes stay under 8 kB/s in a venue of any size.
   */
  private static final long MIN_WRITE_DELAY_US = 1_000_000;

  private static final long WRITE_DELAY_PER_ASSIGNMENT_US = 25_000;

  private final NodeContext context;
  private final Flooder flooder;
  private final Directory directory;
  private final AssignmentTable table;
  private final Consumer<List<Assignment>> receiptListener;
  private final Counters<StaffCounter> counters;
  private final SnapshotFile file;

  /**
   * Restores the stored assignments. {@code receiptListener} gets the new ones from other nodes.
   */
  AssignmentReplicator(
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      Directory directory,
      Storage storage,
      Consumer<List<Assignment>> receiptListener) {
    this.context = context;
    this.flooder = flooder;
    this.directory = directory;
    this.table = directory.getAssignments();
    this.receiptListener = receiptListener;
    this.counters = context.getCounters(StaffCounter.class);
    this.file =
        new SnapshotFile(
            context,
            storage,
            FILE_PREFIX,
            this::encodeTable,
            () -> counters.increment(StaffCounter.ASSIGNMENT_STORAGE_FAILURES));
    // Signatures were verified on receipt.
    AssignmentBatch.decode(new WireReader(file.load())).assignments().forEach(table::merge);
    link.registerReplaySafe(AssignmentBatch.TYPE, (sender, batch) -> onBatch(batch));
    flooder.register(
        AssignmentBatch.TYPE,
        (origin, batch, sender, cost, isFirstCopy) -> {
          if (isFirstCopy) {
            onBatch(batch);
          }
        });
  }

  /** Applies and floods assignments that this node has signed. */
  void publish(List<Assignment> assignments) {
    assignments.forEach(this::applyAssignment);
    directory.notifyListeners();
    for (AssignmentBatch batch : AssignmentBatch.pack(assignments, Integer.MAX_VALUE)) {
      flooder.flood(TrafficClass.CONTROL, batch, Flooder.UNLIMITED_HOPS);
    }
  }

  private void onBatch(AssignmentBatch batch) {
    List<Assignment> applied = new ArrayList<>();
    for (Assignment assignment : batch.assignments()) {
      if (!table.isNew(assignment)) {
        continue;
      }
      if (assignment.verify(directory.getRoster())) {
        applyAssignment(assignment);
        applied.add(assignment);
      } else {
        counters.increment(StaffCounter.ASSIGNMENT_DROPPED_INVALID);
      }
    }
    if (!applied.isEmpty()) {
      receiptListener.accept(applied);
      directory.notifyListeners();
    }
  }

  private void applyAssignment(Assignment assignment) {
    long routineDelayUs =
        MIN_WRITE_DELAY_US + WRITE_DELAY_PER_ASSIGNMENT_US * table.getAssignments().size();
    file.scheduleWrite(isCritical(assignment) ? 0 : routineDelayUs);
    table.merge(assignment);
    counters.increment(StaffCounter.ASSIGNMENTS_APPLIED);
  }

  /** A restart must not undo this device's own state, or a device's removal from an audience. */
  private boolean isCritical(Assignment assignment) {
    return assignment.deviceId() == context.getDeviceId()
        || assignment.signed().getSigner() == context.getDeviceId()
        || assignment.body() instanceof AssignmentBody.Suspension
        || directory.getTalkgroups(assignment.deviceId()).stream()
            .anyMatch(directory.getRoster()::isPrivate);
  }

  private byte[] encodeTable() {
    WireWriter writer = new WireWriter();
    table.getAssignments().forEach(assignment -> assignment.encode(writer));
    return writer.toByteArray();
  }
}
