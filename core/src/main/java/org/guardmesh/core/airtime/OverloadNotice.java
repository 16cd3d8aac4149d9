package org.guardmesh.core.airtime;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Tells the sender's neighbors that it has stopped the flow of {@code rank}. */
public record OverloadNotice(long rank) implements Message {
  static final MessageType<OverloadNotice> TYPE =
      new MessageType<>(119, reader -> new OverloadNotice(reader.readUnsigned(FlowRank.BYTES)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(rank, FlowRank.BYTES);
  }
}
