package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Command's flooded request that {@code source} push base chunk {@code sequence} again. */
record ResendRequest(int source, int sequence) implements Message {
  static final MessageType<ResendRequest> TYPE =
      new MessageType<>(
          62, reader -> new ResendRequest(reader.readU16(), reader.readVarint(Integer.MAX_VALUE)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(source);
    writer.writeVarint(sequence);
  }
}
