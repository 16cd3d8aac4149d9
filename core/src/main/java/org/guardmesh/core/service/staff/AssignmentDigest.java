package org.guardmesh.core.service.staff;

import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Identifies the sender's assignments. With {@code isRequest}, it asks for a {@link BucketSummary}.
 *
 * @param commandTimeMs the sender's reading of command's clock, or 0
 */
record AssignmentDigest(long versionSum, int hashSum, boolean isRequest, long commandTimeMs)
    implements Message {
  static final MessageType<AssignmentDigest> TYPE =
      new MessageType<>(
          96,
          reader ->
              new AssignmentDigest(
                  reader.readVarint(),
                  reader.readInt(),
                  reader.readU8() != 0,
                  reader.readVarint()));

  static AssignmentDigest create(AssignmentTable table, boolean isRequest, long commandTimeMs) {
    return new AssignmentDigest(
        table.getVersionSum(), table.getHashSum(), isRequest, commandTimeMs);
  }

  boolean matches(AssignmentTable table) {
    return versionSum == table.getVersionSum() && hashSum == table.getHashSum();
  }

  /** Of two tables that differ, this holds for the digest of at least one. */
  boolean isAheadOf(AssignmentTable table) {
    return versionSum > table.getVersionSum()
        || (versionSum == table.getVersionSum() && hashSum != table.getHashSum());
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(versionSum);
    writer.writeInt(hashSum);
    writer.writeU8(isRequest ? 1 : 0);
    writer.writeVarint(commandTimeMs);
  }
}
