package org.guardmesh.core.service.presence;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Tells {@code senderId} that its {@link ReportBatch} arrived. */
record BatchAcknowledgement(int senderId, int sequence) implements Message {
  static final MessageType<BatchAcknowledgement> TYPE =
      new MessageType<>(89, reader -> new BatchAcknowledgement(reader.readU16(), reader.readU8()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(senderId);
    writer.writeU8(sequence);
  }
}
