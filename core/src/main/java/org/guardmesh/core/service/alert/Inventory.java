package org.guardmesh.core.service.alert;

import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Heads that the sender holds, in reply to a {@link Summary}. */
record Inventory(List<RecordId> heads) implements Message {
  static final MessageType<Inventory> TYPE =
      new MessageType<>(35, reader -> new Inventory(RecordId.decodeAll(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    RecordId.encodeAll(heads, writer);
  }
}
