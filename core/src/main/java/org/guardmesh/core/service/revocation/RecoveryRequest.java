package org.guardmesh.core.service.revocation;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * What the sender has, under the recovery key. A receiver with a later epoch answers with updates,
 * and one that is behind with its own request.
 *
 * @param heldIndexes the key updates after {@code version} that the sender holds, ascending
 */
record RecoveryRequest(int version, int epoch, List<Integer> heldIndexes) implements Message {
  static final MessageType<RecoveryRequest> TYPE = new MessageType<>(84, RecoveryRequest::decode);

  /** Keeps a request within one datagram. */
  static final int MAX_HELD_COUNT = 400;

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(version);
    writer.writeVarint(epoch);
    writer.writeVarint(heldIndexes.size());
    heldIndexes.forEach(writer::writeVarint);
  }

  private static RecoveryRequest decode(WireReader reader) {
    int version = reader.readVarint(Integer.MAX_VALUE);
    int epoch = reader.readVarint(Integer.MAX_VALUE);
    List<Integer> heldIndexes = new ArrayList<>();
    for (int remaining = reader.readVarint(MAX_HELD_COUNT); remaining > 0; remaining--) {
      heldIndexes.add(reader.readVarint(Integer.MAX_VALUE));
    }
    return new RecoveryRequest(version, epoch, heldIndexes);
  }
}
