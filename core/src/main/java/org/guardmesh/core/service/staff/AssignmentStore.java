package org.guardmesh.core.service.staff;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the assignments across restarts. A critical assignment is written at once to every {@link
 * AssignmentCopy}, and any other later to the first. If no copy is complete at boot, the {@link
 * Directory} is marked incomplete until {@link LossRecovery} has finished.
 */
final class AssignmentStore {
  /**
   * With the delay for each assignment, routine writes stay under 8 kB/s in a venue of any size.
   */
  private static final long MIN_WRITE_DELAY_US = 1_000_000;

  private static final long WRITE_DELAY_PER_ASSIGNMENT_US = 25_000;
  private static final long RETRY_US = 5_000_000;

  private final NodeContext context;
  private final Directory directory;
  private final AssignmentTable table;
  private final List<AssignmentCopy> copies = new ArrayList<>();
  private final List<Storage.Completion> waitingCompletions = new ArrayList<>();
  private final SignInHistory history = new SignInHistory();
  private final Timer writeTimer;
  private HolderMarker holderMarker;

  AssignmentStore(NodeContext context, Directory directory, List<Storage> storages) {
    this.context = context;
    this.directory = directory;
    this.table = directory.getAssignments();
    this.writeTimer = context.createTimer(this::writeCopies);
    storages.forEach(
        storage -> copies.add(new AssignmentCopy(context, storage, directory, history)));
    boolean hasLoss = copies.stream().anyMatch(AssignmentCopy::hadLoss);
    if (hasLoss && copies.stream().noneMatch(AssignmentCopy::wasComplete)) {
      copies.forEach(copy -> copy.salvageAssignments(getBootHolderMarker()));
      boolean hasLostSuspension =
          copies.stream().anyMatch(AssignmentCopy::wasSuspended)
              && !directory.isSuspended(context.getDeviceId());
      directory.markIncomplete(hasLostSuspension ? context.getDeviceId() : 0);
      context.getCounters(StaffCounter.class).increment(StaffCounter.ASSIGNMENT_LOSSES);
    }
    holderMarker = createHolderMarker(getBootHolderMarker());
    if (copies.stream().anyMatch(AssignmentCopy::needsRewrite)) {
      scheduleCriticalWrite();
    } else {
      copies.forEach(copy -> copy.initializeFlags(holderMarker));
    }
  }

  /** Returns whether this device's last sign-in or sign-out may be lost, and its marker too. */
  boolean isHolderUnknown() {
    return directory.isIncomplete()
        && copies.stream()
            .anyMatch(copy -> copy.hadUnknownHolder() && copy.getBootHolderMarker().version() == 0);
  }

  /** Returns whether no copy has lost more than one sign-in of this device. */
  boolean hasLostOnlyASignIn() {
    return copies.stream().allMatch(AssignmentCopy::hadLostOnlyASignIn);
  }

  /** Returns the last change of holder before this boot. */
  HolderMarker getBootHolderMarker() {
    return copies.stream()
        .map(AssignmentCopy::getBootHolderMarker)
        .reduce(HolderMarker.NONE, HolderMarker::selectLater);
  }

  /** Returns the sign-ins of the {@link SignInHistory}. */
  List<Assignment> listOwnSignIns() {
    return history.listSignIns();
  }

  /** See {@link SignInHistory#findReturnVersion}. */
  long findReturnVersion(AssignmentBody.SignIn current, long departureVersion) {
    return history.findReturnVersion(current, departureVersion);
  }

  /** Stores a sign-in of this device that a later assignment has already replaced. */
  void addToHistory(Assignment assignment) {
    history.add(assignment);
    scheduleCriticalWrite();
  }

  /** See {@link AssignmentCopy#setMergeListener}. */
  void setMergeListener(Consumer<AssignmentBatch> listener) {
    copies.forEach(copy -> copy.setMergeListener(listener));
  }

  /** Adds a verified {@code assignment} to the table, and schedules its write. */
  void merge(Assignment assignment) {
    if (isCritical(assignment)) {
      copies.forEach(copy -> copy.addCritical(assignment));
      scheduleCriticalWrite();
    } else {
      copies
          .get(0)
          .scheduleWrite(MIN_WRITE_DELAY_US + WRITE_DELAY_PER_ASSIGNMENT_US * table.getSize());
    }
    table.merge(assignment);
    if (assignment.deviceId() == context.getDeviceId()) {
      history.add(assignment);
      holderMarker = createHolderMarker(holderMarker);
    }
  }

  /** Writes every copy, and reports a failure only if none could be written. */
  void sync(Storage.Completion completion) {
    waitingCompletions.add(completion);
    scheduleCriticalWrite();
  }

  /** Records that the lost assignments are back. */
  void markComplete() {
    directory.markComplete();
    scheduleCriticalWrite();
    directory.notifyListeners();
  }

  /** A restart must not undo this device's own state, or a device's removal from an audience. */
  private boolean isCritical(Assignment assignment) {
    return assignment.deviceId() == context.getDeviceId()
        || assignment.signed().getSigner() == context.getDeviceId()
        || assignment.body() instanceof AssignmentBody.Suspension
        || (assignment.body() instanceof AssignmentBody.Transfer transfer
            && !transfer.staffId().isEmpty()
            && transfer.staffId().equals(directory.getIdentity(context.getDeviceId()).staffId()))
        || directory.getTalkgroups(assignment.deviceId()).stream()
            .anyMatch(directory.getRoster()::isPrivate);
  }

  private HolderMarker createHolderMarker(HolderMarker previous) {
    return previous.applyTable(table, context.getDeviceId()).selectLater(getBootHolderMarker());
  }

  private void scheduleCriticalWrite() {
    writeTimer.scheduleNoLaterThan(context.getNowUs());
  }

  private void writeCopies() {
    List<Storage.Completion> completions = List.copyOf(waitingCompletions);
    waitingCompletions.clear();
    List<@Nullable IOException> outcomes = new ArrayList<>();
    for (AssignmentCopy copy : copies) {
      copy.write(
          () -> holderMarker,
          failure -> {
            if (failure != null) {
              writeTimer.scheduleNoLaterThan(context.getNowUs() + RETRY_US);
            }
            outcomes.add(failure);
            if (outcomes.size() == copies.size()) {
              IOException overall = outcomes.contains(null) ? null : failure;
              completions.forEach(completion -> completion.onComplete(overall));
            }
          });
    }
  }
}
