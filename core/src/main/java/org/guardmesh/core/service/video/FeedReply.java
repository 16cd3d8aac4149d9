package org.guardmesh.core.service.video;

import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A source's routed answer to a {@link FeedRequest} or a {@link Demand}, which the requester
 * repeats to its neighbors. It is sent only to refuse, or to name a stream that the requester
 * lacks.
 */
record FeedReply(int source, Refusal refusal, @Nullable Announcement announcement)
    implements Message {
  static final MessageType<FeedReply> TYPE =
      new MessageType<>(
          57,
          reader ->
              new FeedReply(
                  reader.readU16(),
                  Refusal.values()[reader.readVarint(Refusal.FRAME_TOO_LARGE.ordinal())],
                  reader.getRemaining() == 0 ? null : Announcement.TYPE.decoder().decode(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(source);
    writer.writeVarint(refusal.ordinal());
    if (announcement != null) {
      announcement.encode(writer);
    }
  }
}
