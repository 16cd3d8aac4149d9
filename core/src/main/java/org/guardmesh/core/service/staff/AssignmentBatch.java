package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Assignments in a flood, or in reply to a {@link BucketFetch}. */
record AssignmentBatch(List<Assignment> assignments) implements Message {
  static final MessageType<AssignmentBatch> TYPE = new MessageType<>(99, AssignmentBatch::decode);

  /** Packs {@code assignments} in order, as far as {@code maxBatchCount} datagrams hold them. */
  static List<AssignmentBatch> pack(List<Assignment> assignments, int maxBatchCount) {
    List<AssignmentBatch> batches = new ArrayList<>();
    int end = 0;
    while (end < assignments.size() && batches.size() < maxBatchCount) {
      WireWriter writer = new WireWriter();
      int start = end;
      for (; end < assignments.size(); end++) {
        assignments.get(end).encode(writer);
        if (writer.getSize() > Flooder.MAX_PAYLOAD_BYTES) {
          break;
        }
      }
      batches.add(new AssignmentBatch(List.copyOf(assignments.subList(start, end))));
    }
    return batches;
  }

  /** Returns the newest assignments of a non-empty {@code table} that one datagram holds. */
  static AssignmentBatch packNewest(AssignmentTable table) {
    List<Assignment> assignments = table.getAssignments();
    assignments.sort(Comparator.comparingLong(Assignment::version).reversed());
    return pack(assignments, 1).get(0);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    assignments.forEach(assignment -> assignment.encode(writer));
  }

  static AssignmentBatch decode(WireReader reader) {
    List<Assignment> assignments = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      assignments.add(Assignment.decode(reader));
    }
    return new AssignmentBatch(assignments);
  }
}
