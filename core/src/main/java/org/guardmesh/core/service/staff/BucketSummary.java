package org.guardmesh.core.service.staff;

import java.util.Arrays;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.Transfer;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** The sum of the hashes of the sender's assignments, for each bucket of devices. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record BucketSummary(int[] hashSums) implements Message {
  static final MessageType<BucketSummary> TYPE = new MessageType<>(97, BucketSummary::decode);
  static final int BUCKET_COUNT = 256;

  /**
   * Spreads any pattern of IDs evenly, by Fibonacci hashing. A person's transfer goes by the staff
   * ID, since one device can have had more holders than a {@link BucketFetch} has room for.
   */
  static int getBucket(Assignment assignment) {
    int key =
        assignment.body() instanceof Transfer transfer && !transfer.staffId().isEmpty()
            ? transfer.staffId().hashCode()
            : assignment.deviceId();
    return (key * 0x9e3779b9) >>> (Integer.SIZE - Byte.SIZE);
  }

  static BucketSummary create(AssignmentTable table) {
    int[] hashSums = new int[BUCKET_COUNT];
    for (Assignment assignment : table.getAssignments()) {
      hashSums[getBucket(assignment)] += assignment.getHash();
    }
    return new BucketSummary(hashSums);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    for (int hashSum : hashSums) {
      writer.writeInt(hashSum);
    }
  }

  private static BucketSummary decode(WireReader reader) {
    int[] hashSums = new int[BUCKET_COUNT];
    Arrays.setAll(hashSums, bucket -> reader.readInt());
    return new BucketSummary(hashSums);
  }
}
