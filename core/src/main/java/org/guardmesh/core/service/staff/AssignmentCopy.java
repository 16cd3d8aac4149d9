package org.guardmesh.core.service.staff;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.encoders.Hex;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.MarkerSet;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.SnapshotFile;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.staff.MarkerFlags.Flag;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The assignments in one storage: a snapshot, and {@link MarkerFlags} that tell whether it can be
 * trusted. The suspensions in force and the {@link HolderMarker} are also stored as {@link
 * MarkerSet}, so that neither a full disk nor a corrupt snapshot loses them.
 */
final class AssignmentCopy {
  private static final String SNAPSHOT_PREFIX = "assignments-v1-";
  private static final String SUSPENSION_PREFIX = "staff-v1-suspension-";
  private static final String HOLDER_PREFIX = "staff-v1-holder-";

  private final int deviceId;
  private final Directory directory;
  private final Counters<StaffCounter> counters;
  private final SnapshotFile snapshot;
  private final MarkerFlags flags;
  private final boolean isBlank;
  private final boolean isCorrupt;
  private final Storage storage;
  private final List<String> snapshotNames;

  /** The critical assignments that the snapshot lacks, in order of arrival. */
  private final List<Assignment> unstored = new ArrayList<>();

  private final MarkerSet suspensionNames;
  private final MarkerSet holderNames;
  private final HolderMarker bootHolderMarker;
  private boolean hasSnapshotFailed;

  /** Whether the changes of holder since the last stored one are more than one person's sign-in. */
  private boolean hasHolderEnded;

  /** Whether the snapshot is still one that the boot found incomplete. */
  private boolean isSnapshotOutdated;

  /** Merges the stored assignments into {@code directory} and {@code history}. */
  AssignmentCopy(NodeContext context, Storage storage, Directory directory, SignInHistory history) {
    this.deviceId = context.getDeviceId();
    this.directory = directory;
    this.counters = context.getCounters(StaffCounter.class);
    List<String> names;
    try {
      names = storage.listFiles();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot list the data directory", failure);
    }
    flags = new MarkerFlags(storage, names);
    suspensionNames = new MarkerSet(storage, SUSPENSION_PREFIX, names);
    holderNames = new MarkerSet(storage, HOLDER_PREFIX, names);
    bootHolderMarker =
        holderNames.listValues().stream()
            .map(HolderMarker::parseValue)
            .reduce(HolderMarker.NONE, HolderMarker::selectLater);
    snapshot =
        new SnapshotFile(
            context,
            storage,
            SNAPSHOT_PREFIX,
            () -> encodeSnapshot(history),
            this::onSnapshotFailure);
    // Signatures were verified on receipt.
    List<Assignment> stored = AssignmentBatch.decode(new WireReader(snapshot.load())).assignments();
    stored.forEach(directory.getAssignments()::merge);
    stored.stream().filter(assignment -> assignment.deviceId() == deviceId).forEach(history::add);
    isBlank = stored.isEmpty();
    // An intact older snapshot shows that the bad one is a torn write, which nobody was promised.
    isCorrupt = isBlank && hasSnapshotFailed;
    this.storage = storage;
    snapshotNames =
        names.stream()
            .filter(name -> name.startsWith(SNAPSHOT_PREFIX))
            .collect(Collectors.toList());
    isSnapshotOutdated = hadLoss();
    suspensionNames.listValues().forEach(this::loadSuspension);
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
        || snapshotNames.size() > 1
        || (isBlank && directory.getAssignments().getSize() > 0);
  }

  /**
   * Merges what is intact in a corrupt snapshot. Call it at boot, before the first write. It omits
   * the {@link SignInHistory}, whose corrected dates can exceed the first version of {@code
   * holder}.
   */
  void salvageAssignments(HolderMarker holder) {
    if (!isCorrupt || snapshot.hasUnreadFiles()) {
      return;
    }
    try {
      for (String name : snapshotNames) {
        SnapshotSalvage.findAssignments(storage.readFile(name), directory.getRoster()).stream()
            .filter(found -> found.deviceId() != deviceId || !holder.isOfEarlierHolder(found))
            .forEach(directory.getAssignments()::merge);
      }
    } catch (IOException failure) {
      counters.increment(StaffCounter.ASSIGNMENT_STORAGE_FAILURES);
    }
  }

  boolean hadUnknownHolder() {
    return (isCorrupt && !flags.wasClearAtBoot(Flag.HOLDER_ASSIGNED))
        || flags.wasSetAtBoot(Flag.HOLDER_CHANGED);
  }

  /** Returns whether the only change of holder that the snapshot lacked is one sign-in. */
  boolean hadLostOnlyASignIn() {
    return !isBlank && flags.wasClearAtBoot(Flag.HOLDER_ENDED);
  }

  HolderMarker getBootHolderMarker() {
    return bootHolderMarker;
  }

  boolean wasSuspended() {
    return flags.wasSetAtBoot(Flag.SUSPENDED);
  }

  /** Notes an assignment that the next {@link #write} must store. */
  void addCritical(Assignment assignment) {
    if (isHolderChange(assignment)) {
      hasHolderEnded =
          !(assignment.body() instanceof AssignmentBody.SignIn signIn)
              || unstored.stream()
                  .filter(this::isHolderChange)
                  .anyMatch(earlier -> hasHolderEnded || !isOfSamePerson(earlier, signIn));
    }
    unstored.removeIf(
        earlier ->
            earlier.deviceId() == assignment.deviceId()
                && earlier.body().getSlot() == assignment.body().getSlot());
    unstored.add(assignment);
  }

  /** Passes {@code listener} the snapshots that could not be read at boot, once they can. */
  void setMergeListener(Consumer<AssignmentBatch> listener) {
    snapshot.setMergeListener(
        bytes -> listener.accept(AssignmentBatch.decode(new WireReader(bytes))));
  }

  void scheduleWrite(long delayUs) {
    snapshot.scheduleWrite(delayUs);
  }

  /** Creates the markers of a storage that has nothing else to store yet. */
  void initializeFlags(HolderMarker holder) {
    updateMarkers(getBaseFlags(), holder, () -> {});
  }

  /** Writes the snapshot. {@code completion} also waits for the markers of the outcome. */
  void write(Supplier<HolderMarker> holderSupplier, Storage.Completion completion) {
    if (isSnapshotOutdated) {
      // The new snapshot may replace a corrupt one, which is so far the only evidence of the loss.
      updateMarkers(getFailureFlags(), holderSupplier.get(), () -> {});
    }
    List<Assignment> written = List.copyOf(unstored);
    HolderMarker writtenHolder = holderSupplier.get();
    snapshot.writeNow(
        failure -> {
          if (failure == null) {
            isSnapshotOutdated = false;
            unstored.removeAll(written);
          }
          updateMarkers(
              failure == null ? getBaseFlags() : getFailureFlags(),
              failure == null ? writtenHolder : holderSupplier.get(),
              () -> completion.onComplete(failure));
        });
  }

  private void updateMarkers(Set<Flag> newFlags, HolderMarker holder, Runnable onFinished) {
    holderNames.setValues(holder.version() == 0 ? List.of() : List.of(holder.formatValue()));
    Set<String> suspensions = new LinkedHashSet<>();
    for (Assignment suspension : directory.getAssignments().listSuspensions()) {
      if (directory.isSuspended(suspension.deviceId()) || unstored.contains(suspension)) {
        suspensions.add(Hex.toHexString(encode(List.of(suspension))));
      }
    }
    suspensionNames.setValues(suspensions);
    flags.update(
        newFlags, () -> holderNames.runWhenIdle(() -> suspensionNames.runWhenIdle(onFinished)));
  }

  private Set<Flag> getBaseFlags() {
    Set<Flag> result = EnumSet.noneOf(Flag.class);
    if (directory.isIncomplete()) {
      // An earlier loss may include the end of a sign-in that other devices still have.
      result.addAll(List.of(Flag.INCOMPLETE, Flag.HOLDER_ENDED));
    }
    if (hadUnknownHolder() || directory.getAssignments().find(deviceId, Slot.HOLDER) != null) {
      result.add(Flag.HOLDER_ASSIGNED);
    }
    if (directory.isSuspended(deviceId)) {
      result.add(Flag.SUSPENDED);
    }
    return result;
  }

  /** Returns the flags after a failed write. */
  private Set<Flag> getFailureFlags() {
    Set<Flag> result = getBaseFlags();
    if (!unstored.isEmpty() || isSnapshotOutdated) {
      result.add(Flag.INCOMPLETE);
    }
    if (unstored.stream().anyMatch(this::isHolderChange)) {
      result.add(Flag.HOLDER_CHANGED);
      if (hasHolderEnded) {
        result.add(Flag.HOLDER_ENDED);
      }
    }
    return result;
  }

  private boolean isHolderChange(Assignment assignment) {
    Slot slot = assignment.body().getSlot();
    return assignment.deviceId() == deviceId && (slot == Slot.HOLDER || slot == Slot.RELEASE);
  }

  private static boolean isOfSamePerson(Assignment assignment, AssignmentBody.SignIn signIn) {
    return assignment.body() instanceof AssignmentBody.SignIn other && other.isOfSamePerson(signIn);
  }

  private void loadSuspension(String hex) {
    try {
      Assignment assignment = Assignment.decode(new WireReader(Hex.decode(hex)));
      if (directory.getAssignments().isNew(assignment)
          && assignment.verify(directory.getRoster())) {
        directory.getAssignments().merge(assignment);
        addCritical(assignment);
      }
    } catch (MalformedException | DecoderException malformed) {
      counters.increment(StaffCounter.ASSIGNMENT_STORAGE_FAILURES);
    }
  }

  private void onSnapshotFailure() {
    hasSnapshotFailed = true;
    counters.increment(StaffCounter.ASSIGNMENT_STORAGE_FAILURES);
  }

  private byte[] encodeSnapshot(SignInHistory history) {
    List<Assignment> assignments = directory.getAssignments().getAssignments();
    long holderVersion = directory.getAssignments().getVersion(deviceId, Slot.HOLDER);
    history.listAssignments().stream()
        .filter(signIn -> signIn.version() < holderVersion)
        .forEach(assignments::add);
    return encode(assignments);
  }

  private static byte[] encode(List<Assignment> assignments) {
    WireWriter writer = new WireWriter();
    new AssignmentBatch(assignments).encode(writer);
    return writer.toByteArray();
  }
}
