package org.guardmesh.core.routing.uplink;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** A relay's answer to a {@link Probe}, which says whether the relay hears a screen. */
record ProbeReply(int sequence, boolean reachesCommand) implements Message {
  static final MessageType<ProbeReply> TYPE =
      new MessageType<>(73, reader -> new ProbeReply(reader.readU16(), (reader.readU8() & 1) != 0));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(sequence);
    writer.writeU8(reachesCommand ? 1 : 0);
  }
}
