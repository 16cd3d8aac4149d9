package org.guardmesh.core.service.alert.order;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Tells a neighbor that its {@link ConfirmationBatch} arrived. */
record ConfirmationAcknowledgement(int sequence) implements Message {
  static final MessageType<ConfirmationAcknowledgement> TYPE =
      new MessageType<>(30, reader -> new ConfirmationAcknowledgement(reader.readU8()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(sequence);
  }
}
