package org.guardmesh.core.service.staff;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.encoders.Hex;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.SnapshotFile;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.staff.MarkerFlags.Flag;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The assignments in one storage: a snapshot, and {@link MarkerFlags} that tell whether it can be
 * trusted. If the snapshot cannot be written, each new suspension is stored as the name of an empty
 * file, which needs no data block.
 */
final class AssignmentCopy {
  private static final String SNAPSHOT_PREFIX = "assignments-v1-";
  private static final String SUSPENSION_PREFIX = "staff-v1-suspension-";
  private static final Pattern SUSPENSION_NAME =
      Pattern.compile(SUSPENSION_PREFIX + "((?:[0-9a-f]{2})+)");

  private final int deviceId;
  private final Storage storage;
  private final Directory directory;
  private final Counters<StaffCounter> counters;
  private final SnapshotFile snapshot;
  private final MarkerFlags flags;
  private final boolean isBlank;
  private final boolean isCorrupt;
  private final boolean hasSeveralSnapshots;

  /** The critical assignments that the snapshot lacks, in order of arrival. */
  private final List<Assignment> unstored = new ArrayList<>();

  private final Set<String> suspensionNames = new LinkedHashSet<>();
  private boolean hasSnapshotFailed;

  /** Whether the snapshot is still one that the boot found incomplete. */
  private boolean isSnapshotOutdated;

  /** Merges the stored assignments into {@code directory}. */
  AssignmentCopy(NodeContext context, Storage storage, Directory directory) {
    this.deviceId = context.getDeviceId();
    this.storage = storage;
    this.directory = directory;
    this.counters = context.getCounters(StaffCounter.class);
    List<String> names;
    try {
      names = storage.listFiles();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot list the data directory", failure);
    }
    flags = new MarkerFlags(storage, names);
    snapshot =
        new SnapshotFile(
            context,
            storage,
            SNAPSHOT_PREFIX,
            () -> encode(directory.getAssignments().getAssignments()),
            this::onSnapshotFailure);
    // Signatures were verified on receipt.
    List<Assignment> stored = AssignmentBatch.decode(new WireReader(snapshot.load())).assignments();
    stored.forEach(directory.getAssignments()::merge);
    isBlank = stored.isEmpty();
    // An intact older snapshot shows that the bad one is a torn write, which nobody was promised.
    isCorrupt = isBlank && hasSnapshotFailed;
    hasSeveralSnapshots =
        names.stream().filter(name -> name.startsWith(SNAPSHOT_PREFIX)).count() > 1;
    isSnapshotOutdated = hadLoss();
    names.forEach(this::loadSuspension);
  }

  /** Returns whether the boot found every critical assignment that this node had stored. */
  boolean wasComplete() {
    return !isBlank && !hadLoss();
  }

  /** Returns whether the boot found that a critical assignment is missing. */
  boolean hadLoss() {
    return isCorrupt || flags.wasSetAtBoot(Flag.INCOMPLETE);
  }

  /** An old snapshot that a crash left behind would hide a later corruption of the new one. */
  boolean needsRewrite() {
    return hadLoss()
        || hasSeveralSnapshots
        || (isBlank && directory.getAssignments().getSize() > 0);
  }

  boolean hadUnknownHolder() {
    return (isCorrupt && !flags.wasClearAtBoot(Flag.HOLDER_ASSIGNED))
        || flags.wasSetAtBoot(Flag.HOLDER_CHANGED);
  }

  boolean wasSuspended() {
    return flags.wasSetAtBoot(Flag.SUSPENDED);
  }

  /** Notes an assignment that the next {@link #write} must store. */
  void addCritical(Assignment assignment) {
    unstored.removeIf(
        earlier ->
            earlier.deviceId() == assignment.deviceId()
                && earlier.body().getSlot() == assignment.body().getSlot());
    unstored.add(assignment);
  }

  void scheduleWrite(long delayUs) {
    snapshot.scheduleWrite(delayUs);
  }

  /** Creates the markers of a storage that has nothing else to store yet. */
  void initializeFlags() {
    flags.update(getBaseFlags(), () -> {});
  }

  /** Writes the snapshot. {@code completion} also waits for the markers of the outcome. */
  void write(Storage.Completion completion) {
    if (isSnapshotOutdated) {
      // The new snapshot may replace a corrupt one, which is so far the only evidence of the loss.
      flags.update(recordUnstored(), () -> {});
    }
    List<Assignment> written = List.copyOf(unstored);
    List<String> obsoleteNames = List.copyOf(suspensionNames);
    snapshot.writeNow(
        failure -> {
          if (failure == null) {
            isSnapshotOutdated = false;
            unstored.removeAll(written);
            obsoleteNames.forEach(this::deleteSuspension);
          }
          flags.update(
              failure == null ? getBaseFlags() : recordUnstored(),
              () -> completion.onComplete(failure));
        });
  }

  private Set<Flag> getBaseFlags() {
    Set<Flag> result = EnumSet.noneOf(Flag.class);
    if (directory.isIncomplete()) {
      result.add(Flag.INCOMPLETE);
    }
    if (hadUnknownHolder() || directory.getAssignments().find(deviceId, Slot.HOLDER) != null) {
      result.add(Flag.HOLDER_ASSIGNED);
    }
    if (directory.isSuspended(deviceId)) {
      result.add(Flag.SUSPENDED);
    }
    return result;
  }

  /** Stores the unstored suspensions as names, and returns the flags after a failed write. */
  private Set<Flag> recordUnstored() {
    Set<Flag> result = getBaseFlags();
    if (!unstored.isEmpty() || isSnapshotOutdated) {
      result.add(Flag.INCOMPLETE);
    }
    for (Assignment assignment : unstored) {
      if (assignment.body() instanceof AssignmentBody.Suspension) {
        String name = SUSPENSION_PREFIX + Hex.toHexString(encode(List.of(assignment)));
        if (suspensionNames.add(name)) {
          storage.append(name, new byte[0], this::countFailure);
        }
      } else if (assignment.deviceId() == deviceId
          && !(assignment.body() instanceof AssignmentBody.Transfer)) {
        result.add(Flag.HOLDER_CHANGED);
      }
    }
    return result;
  }

  private void loadSuspension(String name) {
    Matcher matcher = SUSPENSION_NAME.matcher(name);
    if (!matcher.matches()) {
      return;
    }
    suspensionNames.add(name);
    try {
      Assignment assignment = Assignment.decode(new WireReader(Hex.decode(matcher.group(1))));
      if (assignment.verify(directory.getRoster())) {
        directory.getAssignments().merge(assignment);
      }
    } catch (MalformedException malformed) {
      counters.increment(StaffCounter.ASSIGNMENT_STORAGE_FAILURES);
    }
  }

  private void deleteSuspension(String name) {
    if (suspensionNames.remove(name)) {
      storage.delete(name, this::countFailure);
    }
  }

  private void onSnapshotFailure() {
    hasSnapshotFailed = true;
    counters.increment(StaffCounter.ASSIGNMENT_STORAGE_FAILURES);
  }

  private void countFailure(@Nullable IOException failure) {
    if (failure != null) {
      counters.increment(StaffCounter.ASSIGNMENT_STORAGE_FAILURES);
    }
  }

  private static byte[] encode(List<Assignment> assignments) {
    WireWriter writer = new WireWriter();
    new AssignmentBatch(assignments).encode(writer);
    return writer.toByteArray();
  }
}
