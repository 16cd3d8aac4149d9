package org.guardmesh.core.service.alert.repair;

import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** One of the {@code replyCount} datagrams that answer a {@link Fetch}, in any order. */
record FetchReply(int requester, int round, int replyCount, Bundle bundle) implements Message {
  static final MessageType<FetchReply> TYPE =
      new MessageType<>(
          37,
          reader ->
              new FetchReply(
                  reader.readU16(), reader.readU8(), reader.readU8(), Bundle.decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(requester);
    writer.writeU8(round);
    writer.writeU8(replyCount);
    bundle.encode(writer);
  }
}
