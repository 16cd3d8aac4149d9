package org.guardmesh.core.service.alert.repair;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** A {@link Fetch} for device {@code holder}, broadcast so that the radio does not retry it. */
record BroadcastFetch(int holder, Fetch fetch) implements Message {
  static final MessageType<BroadcastFetch> TYPE =
      new MessageType<>(45, reader -> new BroadcastFetch(reader.readU16(), Fetch.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(holder);
    fetch.encode(writer);
  }
}
