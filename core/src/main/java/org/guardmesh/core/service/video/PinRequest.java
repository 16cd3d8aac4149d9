package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * The flooded form of a pinning {@link Demand} on {@code source}. A pin matters in an overload or a
 * moving crowd, where routes are slow and lose packets.
 */
record PinRequest(int source, boolean isPushed) implements Message {
  static final MessageType<PinRequest> TYPE =
      new MessageType<>(115, reader -> new PinRequest(reader.readU16(), reader.readVarint(1) == 1));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(source);
    writer.writeVarint(isPushed ? 1 : 0);
  }
}
