package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.AssignmentBody.Release;
import org.guardmesh.core.crypto.AssignmentBody.SignIn;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentBody.Suspension;
import org.guardmesh.core.crypto.AssignmentBody.Transfer;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link Assignment} of each slot. Tables that were given the same assignments are
 * equal, in whatever order they got them. They hold at most four for each device, and the transfers
 * of the {@link #MAX_MOVED_PERSON_COUNT} people who were moved last.
 */
public final class AssignmentTable {
  /** Bounds the table over a season. It exceeds the people of one shift. */
  public static final int MAX_MOVED_PERSON_COUNT = 4096;

  private static final int SLOT_COUNT = Slot.values().length;

  private final Map<Integer, Assignment> assignments = new HashMap<>();
  private final Map<String, Assignment> transfersByStaffId = new HashMap<>();
  private final NavigableSet<Assignment> transfersByAge =
      new TreeSet<>(
          Comparator.comparingLong(Assignment::version)
              .thenComparingInt(Assignment::getHash)
              .thenComparing(AssignmentTable::getMovedStaffId));
  private long versionSum;
  private long suspensionVersionSum;
  private int hashSum;
  private @Nullable Assignment latestSuspension;

  /** Stores a verified {@code assignment} if it is the latest, and returns whether it is. */
  public boolean merge(Assignment assignment) {
    if (!isNew(assignment)) {
      return false;
    }
    Slot slot = assignment.body().getSlot();
    Assignment previous = findReplaced(assignment);
    String staffId = getMovedStaffId(assignment);
    if (staffId.isEmpty()) {
      assignments.put(toKey(assignment.deviceId(), slot), assignment);
    } else {
      if (previous != null) {
        transfersByStaffId.remove(getMovedStaffId(previous));
        transfersByAge.remove(previous);
      }
      transfersByStaffId.put(staffId, assignment);
      transfersByAge.add(assignment);
    }
    long increase = assignment.version() - (previous == null ? 0 : previous.version());
    versionSum += increase;
    suspensionVersionSum += slot == Slot.SUSPENSION ? increase : 0;
    if (slot == Slot.SUSPENSION && assignment.supersedes(latestSuspension)) {
      latestSuspension = assignment;
    }
    hashSum += assignment.getHash() - (previous == null ? 0 : previous.getHash());
    return true;
  }

  /** Returns whether {@link #merge} would store {@code assignment}. */
  public boolean isNew(Assignment assignment) {
    return assignment.supersedes(findReplaced(assignment));
  }

  /** Returns the version that an assignment of {@code body} must exceed to be stored. */
  public long getReplacedVersion(int deviceId, AssignmentBody body) {
    Assignment replaced = findReplaced(deviceId, body);
    return replaced == null ? 0 : replaced.version();
  }

  /** Returns a copy of the assignments. */
  public List<Assignment> getAssignments() {
    List<Assignment> all = new ArrayList<>(assignments.values());
    all.addAll(transfersByAge);
    return all;
  }

  public int getSize() {
    return assignments.size() + transfersByAge.size();
  }

  /** Returns the suspensions and reinstatements, newest first. */
  public List<Assignment> listSuspensions() {
    return assignments.values().stream()
        .filter(assignment -> assignment.body() instanceof Suspension)
        .sorted(Comparator.comparingLong(Assignment::version).reversed())
        .collect(Collectors.toList());
  }

  /** Returns the suspension or reinstatement with the highest version. */
  public @Nullable Assignment findLatestSuspension() {
    return latestSuspension;
  }

  /** Returns the part of {@link #getVersionSum} that suspensions and reinstatements contribute. */
  public long getSuspensionVersionSum() {
    return suspensionVersionSum;
  }

  /** Returns a sum that never falls. A table with a higher one has something that this lacks. */
  public long getVersionSum() {
    return versionSum;
  }

  public int getHashSum() {
    return hashSum;
  }

  public @Nullable Assignment find(int deviceId, Slot slot) {
    return assignments.isEmpty() ? null : assignments.get(toKey(deviceId, slot));
  }

  /** Returns the version in a slot, or 0 if it is empty. */
  public long getVersion(int deviceId, Slot slot) {
    Assignment assignment = find(deviceId, slot);
    return assignment == null ? 0 : assignment.version();
  }

  /** Returns the sign-in on {@code deviceId}, unless its person has moved to another device. */
  public @Nullable SignIn findSignIn(int deviceId) {
    return findBody(deviceId, Slot.HOLDER) instanceof SignIn signIn
            && getHolderVersion(deviceId) == getVersion(deviceId, Slot.HOLDER)
        ? signIn
        : null;
  }

  /** Returns the version since which {@code deviceId} has had its holder, or has had none. */
  public long getHolderVersion(int deviceId) {
    long version = getVersion(deviceId, Slot.HOLDER);
    return findBody(deviceId, Slot.HOLDER) instanceof SignIn signIn
        ? Math.max(version, getReleasedVersion(deviceId, signIn.proof()) + 1)
        : version;
  }

  /** Returns the version up to which the sign-ins of a person on {@code deviceId} are ended. */
  public long getReleasedVersion(int deviceId, SignInKey.Proof proof) {
    return findBody(deviceId, Slot.RELEASE) instanceof Release release
            && release.proof().isOfSamePerson(proof)
        ? Math.max(release.endVersion(), getVersion(deviceId, Slot.RELEASE))
        : 0;
  }

  /** Returns the version of {@link #findTransfer}, or 0. */
  public long getTransferVersion(String staffId) {
    Assignment transfer = findTransfer(staffId);
    return transfer == null ? 0 : transfer.version();
  }

  /** Returns the latest transfer of a person, on whichever device they held then. */
  public @Nullable Assignment findTransfer(String staffId) {
    return transfersByStaffId.get(staffId);
  }

  boolean isSuspended(int deviceId) {
    return findBody(deviceId, Slot.SUSPENSION) instanceof Suspension suspension
        && suspension.isSuspended();
  }

  private @Nullable Assignment findReplaced(Assignment assignment) {
    return findReplaced(assignment.deviceId(), assignment.body());
  }

  /** In a full table, a person's first transfer replaces the oldest transfer of anybody. */
  private @Nullable Assignment findReplaced(int deviceId, AssignmentBody body) {
    if (!(body instanceof Transfer transfer) || transfer.staffId().isEmpty()) {
      return find(deviceId, body.getSlot());
    }
    Assignment previous = findTransfer(transfer.staffId());
    return previous == null && transfersByAge.size() == MAX_MOVED_PERSON_COUNT
        ? transfersByAge.first()
        : previous;
  }

  private static String getMovedStaffId(Assignment assignment) {
    return assignment.body() instanceof Transfer transfer ? transfer.staffId() : "";
  }

  private @Nullable AssignmentBody findBody(int deviceId, Slot slot) {
    Assignment assignment = find(deviceId, slot);
    return assignment == null ? null : assignment.body();
  }

  private static int toKey(int deviceId, Slot slot) {
    return deviceId * SLOT_COUNT + slot.ordinal();
  }
}
