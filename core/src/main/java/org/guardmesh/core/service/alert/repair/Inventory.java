package org.guardmesh.core.service.alert.repair;

import java.util.List;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Records that the sender holds, each with its predecessors.
 *
 * @param isUrgent true for open emergencies and orders, false for the heads that answer a {@link
 *     Summary}
 */
record Inventory(boolean isUrgent, List<RecordId> heads) implements Message {
  static final MessageType<Inventory> TYPE =
      new MessageType<>(
          35, reader -> new Inventory(reader.readU8() != 0, RecordId.decodeAll(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(isUrgent ? 1 : 0);
    RecordId.encodeAll(heads, writer);
  }
}
