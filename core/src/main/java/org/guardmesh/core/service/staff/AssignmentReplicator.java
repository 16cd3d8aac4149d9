package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.routing.Flooder;

/** Floods and verifies assignments. {@link AssignmentRepair} fetches what a flood missed. */
final class AssignmentReplicator {
  private static final int REPEATED_SUSPENSION_COUNT = 3;

  /** Where nodes have more neighbors, few hops span the venue and one reply serves many nodes. */
  static final int MAX_FORWARDING_NEIGHBOR_COUNT = 12;

  private static final long QUEUE_LIFETIME_US = 1_000_000;

  /** How long a stalled disk can delay the flood of this node's own assignment. */
  private static final long WRITE_TIMEOUT_US = 250_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final Directory directory;
  private final AssignmentTable table;
  private final Consumer<List<Assignment>> receiptListener;
  private final Counters<StaffCounter> counters;
  private final AssignmentStore store;
  private final Timer writeTimeoutTimer;

  /** The published batches whose flood awaits their write. */
  private final List<List<Assignment>> unwrittenBatches = new ArrayList<>();

  /** Keeps a node with an empty disk from repeating its whole catch-up. */
  private final TokenBucket forwardingBudget = new TokenBucket(0.5, 4);

  /** {@code receiptListener} gets the new ones from other nodes. */
  AssignmentReplicator(
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      Directory directory,
      AssignmentStore store,
      Consumer<List<Assignment>> receiptListener) {
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.directory = directory;
    this.table = directory.getAssignments();
    this.receiptListener = receiptListener;
    this.counters = context.getCounters(StaffCounter.class);
    this.store = store;
    this.writeTimeoutTimer =
        context.createTimer(() -> List.copyOf(unwrittenBatches).forEach(this::floodOnce));
    store.setMergeListener(this::onBatch);
    link.registerReplaySafe(AssignmentBatch.TYPE, (sender, batch) -> forward(onBatch(batch)));
    // Alerts from an unverified neighbor are accepted, and wait for these suspensions.
    flooder.registerReplaySafe(AssignmentBatch.TYPE, (sender, batch) -> forward(onBatch(batch)));
    flooder.register(
        AssignmentBatch.TYPE,
        (origin, batch, sender, cost, isFirstCopy) -> {
          if (isFirstCopy) {
            onBatch(batch);
          }
        });
  }

  /**
   * Applies assignments that this node has signed, and floods them after their write. Otherwise a
   * crash could leave other nodes with a version above those that the next boot selects.
   */
  void publish(List<Assignment> assignments) {
    assignments.forEach(this::applyAssignment);
    directory.notifyListeners();
    unwrittenBatches.add(assignments);
    writeTimeoutTimer.scheduleNoLaterThan(context.getNowUs() + WRITE_TIMEOUT_US);
    store.sync(failure -> floodOnce(assignments));
  }

  private void floodOnce(List<Assignment> assignments) {
    if (unwrittenBatches.remove(assignments)) {
      flood(assignments, TrafficClass.CONTROL);
    }
    if (unwrittenBatches.isEmpty()) {
      writeTimeoutTimer.cancel();
    }
  }

  /**
   * Applies a suspension that this node has signed, and floods it as fast as the alerts that wait
   * for it. The latest ones go along: a node that got only the last of several would pass a
   * watermark that includes the others.
   */
  void publishSuspension(Assignment suspension) {
    List<Assignment> batch = new ArrayList<>(List.of(suspension));
    table.listSuspensions().stream()
        .filter(earlier -> earlier.deviceId() != suspension.deviceId())
        .limit(REPEATED_SUSPENSION_COUNT)
        .forEach(batch::add);
    applyAssignment(suspension);
    directory.notifyListeners();
    flood(batch, TrafficClass.ALERT);
  }

  private void flood(List<Assignment> assignments, TrafficClass trafficClass) {
    for (AssignmentBatch batch : AssignmentBatch.pack(assignments, Integer.MAX_VALUE)) {
      flooder.flood(trafficClass, batch, Flooder.UNLIMITED_HOPS);
    }
  }

  /**
   * Broadcasts what a repair has {@code applied}, as does each neighbor to which it is new. A round
   * of repair for each hop would take half a minute along a tunnel.
   */
  private void forward(List<Assignment> applied) {
    long nowUs = context.getNowUs();
    int neighborCount = link.getNeighbors(Medium.RADIO).size();
    if (!applied.isEmpty()
        && neighborCount > 0
        && neighborCount <= MAX_FORWARDING_NEIGHBOR_COUNT
        && forwardingBudget.tryTake(1, nowUs)) {
      link.broadcast(
          Medium.RADIO,
          TrafficClass.CONTROL,
          new AssignmentBatch(applied),
          nowUs + QUEUE_LIFETIME_US);
    }
  }

  /** Applies the new and valid assignments of {@code batch}, and returns them. */
  List<Assignment> onBatch(AssignmentBatch batch) {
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
    return applied;
  }

  private void applyAssignment(Assignment assignment) {
    store.merge(assignment);
    counters.increment(StaffCounter.ASSIGNMENTS_APPLIED);
  }
}
