package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Recovers the intact assignments of a corrupt snapshot. Each has its own signature. */
final class SnapshotSalvage {
  private SnapshotSalvage() {}

  /** Returns the authentic assignments in {@code file}, at whatever offsets they start. */
  static List<Assignment> findAssignments(byte[] file, Roster roster) {
    List<Assignment> assignments = new ArrayList<>();
    int offset = 0;
    while (offset < file.length) {
      int end = Math.min(file.length, offset + Message.MAX_BODY_BYTES);
      WireReader reader = new WireReader(Arrays.copyOfRange(file, offset, end));
      Assignment assignment = tryDecode(reader);
      if (assignment != null && assignment.verify(roster)) {
        assignments.add(assignment);
        offset = end - reader.getRemaining();
      } else {
        offset++;
      }
    }
    return assignments;
  }

  private static @Nullable Assignment tryDecode(WireReader reader) {
    try {
      return Assignment.decode(reader);
    } catch (MalformedException malformed) {
      return null;
    }
  }
}
