package org.guardmesh.core.service.alert.submit;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks the neighbor {@code addresseeId} for a {@link HeadsReply}. */
record HeadsQuery(int addresseeId) implements Message {
  static final MessageType<HeadsQuery> TYPE =
      new MessageType<>(46, reader -> new HeadsQuery(reader.readU16()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(addresseeId);
  }
}
