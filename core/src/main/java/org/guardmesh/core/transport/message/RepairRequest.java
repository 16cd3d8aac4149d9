package org.guardmesh.core.transport.message;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Asks {@code holder} for {@code count} more symbols of a chunk, which may exceed its total. */
public record RepairRequest(long stream, int holder, int layer, int sequence, int count)
    implements Message {
  public static final MessageType<RepairRequest> TYPE =
      new MessageType<>(
          52,
          reader ->
              new RepairRequest(
                  reader.readUnsigned(StreamId.BYTES),
                  reader.readU16(),
                  reader.readVarint(FlowRank.MAX_LAYER),
                  reader.readVarint(Advert.MAX_SEQUENCE - 1),
                  reader.readVarint(ChunkHeader.MAX_KEYFRAME_SYMBOL_COUNT)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeU16(holder);
    writer.writeVarint(layer);
    writer.writeVarint(sequence);
    writer.writeVarint(count);
  }
}
