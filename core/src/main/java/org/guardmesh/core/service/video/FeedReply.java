package org.guardmesh.core.service.video;

import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A source's routed answer to a {@link FeedRequest} or a {@link Demand}, which the requester
 * repeats to its neighbors. It is sent only to refuse, or to name a stream that the requester
 * lacks.
 */
record FeedReply(int source, Refusal refusal, @Nullable Announcement announcement)
    implements Message {
  static final MessageType<FeedReply> TYPE = new MessageType<>(57, FeedReply::decode);

  /** The refusal is in the low bits of a varint, below the number of a fixed camera. */
  private static final int REFUSAL_BITS = 2;

  private static FeedReply decode(WireReader reader) {
    int deviceId = reader.readU16();
    int packed = reader.readVarint(((FeedId.MAX_CAMERA_NUMBER + 1) << REFUSAL_BITS) - 1);
    return new FeedReply(
        FeedId.create(deviceId, packed >>> REFUSAL_BITS),
        Refusal.values()[packed & ((1 << REFUSAL_BITS) - 1)],
        reader.getRemaining() == 0 ? null : Announcement.TYPE.decoder().decode(reader));
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(FeedId.getDeviceId(source));
    writer.writeVarint(FeedId.getCameraNumber(source) << REFUSAL_BITS | refusal.ordinal());
    if (announcement != null) {
      announcement.encode(writer);
    }
  }
}
