package org.guardmesh.core.transport.message;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Answers a keyframe's symbols, if the sender has no symbol of its own to send.
 *
 * @param rank how many independent symbols of chunk {@code sequence} the sender holds
 * @param corridorCost the cost to command at which the sender has become responsible for taking the
 *     chunk there: 0 at command, and {@link #NO_CORRIDOR} if it is not responsible
 * @param offeredToId the neighbor whose next hop to command the sender offers to replace, or 0
 */
public record RankReport(long stream, int sequence, int rank, int corridorCost, int offeredToId)
    implements Message {
  public static final int NO_CORRIDOR = 0xffff;

  public static final MessageType<RankReport> TYPE =
      new MessageType<>(
          61,
          reader ->
              new RankReport(
                  reader.readUnsigned(StreamId.BYTES),
                  reader.readVarint(Advert.MAX_SEQUENCE - 1),
                  reader.readVarint(ChunkHeader.MAX_KEYFRAME_SYMBOL_COUNT),
                  reader.readU16(),
                  reader.readU16()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeVarint(sequence);
    writer.writeVarint(rank);
    writer.writeU16(corridorCost);
    writer.writeU16(offeredToId);
  }
}
