package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Asks {@code parent} to forward layers 0 to {@code layer} for one lease.
 *
 * @param layer {@link #LEAVE} if the sender no longer needs the stream
 * @param fromSequence the oldest base chunk that the sender lacks, or -1 if it needs a keyframe
 */
record Join(long stream, int parent, int layer, int fromSequence) implements Message {
  static final int LEAVE = -1;
  static final MessageType<Join> TYPE =
      new MessageType<>(
          51,
          reader ->
              new Join(
                  reader.readUnsigned(StreamId.BYTES),
                  reader.readU16(),
                  reader.readVarint(FlowRank.MAX_LAYER + 1) - 1,
                  reader.readVarint(Advert.MAX_SEQUENCE + 1) - 1));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeU16(parent);
    writer.writeVarint(layer + 1L);
    writer.writeVarint(fromSequence + 1L);
  }
}
