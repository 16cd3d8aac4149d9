package org.guardmesh.core.crypto;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.guardmesh.core.crypto.AssignmentBody.Release;
import org.guardmesh.core.crypto.AssignmentBody.SignIn;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentBody.Suspension;
import org.guardmesh.core.crypto.AssignmentBody.Transfer;
import org.guardmesh.core.crypto.AssignmentBody.ZoneChange;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link Assignment} of each slot. Tables that were given the same assignments are
 * equal, in whatever order they got them, and hold at most four for each device.
 */
public final class AssignmentTable {
  private static final int SLOT_COUNT = Slot.values().length;

  private final Map<Integer, Assignment> assignments = new HashMap<>();
  private @Nullable Map<String, Assignment> cachedTransfersByStaffId;
  private long versionSum;
  private int hashSum;

  /** Stores a verified {@code assignment} if it is the latest, and returns whether it is. */
  public boolean merge(Assignment assignment) {
    if (!isNew(assignment)) {
      return false;
    }
    Slot slot = assignment.body().getSlot();
    Assignment previous = assignments.put(toKey(assignment.deviceId(), slot), assignment);
    versionSum += assignment.version() - (previous == null ? 0 : previous.version());
    hashSum += assignment.getHash() - (previous == null ? 0 : previous.getHash());
    if (slot == Slot.TRANSFER) {
      cachedTransfersByStaffId = null;
    }
    return true;
  }

  /** Returns whether {@link #merge} would store {@code assignment}. */
  public boolean isNew(Assignment assignment) {
    return assignment.supersedes(find(assignment.deviceId(), assignment.body().getSlot()));
  }

  public Collection<Assignment> getAssignments() {
    return Collections.unmodifiableCollection(assignments.values());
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
    if (!(findBody(deviceId, Slot.HOLDER) instanceof SignIn signIn)) {
      return null;
    }
    boolean isReleased =
        findBody(deviceId, Slot.RELEASE) instanceof Release release
            && release.proof().isOfSamePerson(signIn.proof())
            && getVersion(deviceId, Slot.RELEASE) >= getVersion(deviceId, Slot.HOLDER);
    return isReleased ? null : signIn;
  }

  /** Returns the latest transfer of a person, on whichever device they held then. */
  public @Nullable Assignment findTransfer(String staffId) {
    if (cachedTransfersByStaffId == null) {
      cachedTransfersByStaffId = new HashMap<>();
      for (Assignment assignment : assignments.values()) {
        if (assignment.body() instanceof Transfer transfer
            && assignment.supersedes(cachedTransfersByStaffId.get(transfer.staffId()))) {
          cachedTransfersByStaffId.put(transfer.staffId(), assignment);
        }
      }
    }
    return cachedTransfersByStaffId.get(staffId);
  }

  /** Returns command's move of {@code holder}, or of the device if nobody holds it. */
  public ZoneChange getZoneChange(int deviceId, @Nullable Person holder) {
    SignIn signIn = findSignIn(deviceId);
    if (holder == null || signIn == null) {
      return findBody(deviceId, Slot.TRANSFER) instanceof Transfer transfer
              && transfer.staffId().isEmpty()
              && getVersion(deviceId, Slot.TRANSFER) > getVersion(deviceId, Slot.HOLDER)
          ? transfer.zoneChange()
          : ZoneChange.NONE;
    }
    Assignment latest = findTransfer(holder.staffId());
    return latest != null && latest.version() > signIn.transferVersion()
        ? ((Transfer) latest.body()).zoneChange()
        : signIn.zoneChange();
  }

  boolean isSuspended(int deviceId) {
    return findBody(deviceId, Slot.SUSPENSION) instanceof Suspension suspension
        && suspension.isSuspended();
  }

  private @Nullable AssignmentBody findBody(int deviceId, Slot slot) {
    Assignment assignment = find(deviceId, slot);
    return assignment == null ? null : assignment.body();
  }

  private static int toKey(int deviceId, Slot slot) {
    return deviceId * SLOT_COUNT + slot.ordinal();
  }
}
