package org.guardmesh.core.transport.message;

import org.guardmesh.core.transport.coding.SlidingWindowCode;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * One symbol of an offloaded stream's {@link SlidingWindowCode}.
 *
 * @param serial counts the stream's symbols, and is a parity symbol's seed
 * @param index the part, or the first part of a parity symbol
 * @param windowCount how many parts a parity symbol combines, or 0 for an uncoded part
 */
@SuppressWarnings("ArrayRecordComponent") // Messages are compared by their encoding.
public record OffloadSymbol(long stream, int serial, int index, int windowCount, byte[] payload)
    implements Message {
  public static final MessageType<OffloadSymbol> TYPE =
      new MessageType<>(79, OffloadSymbol::decode);

  private static OffloadSymbol decode(WireReader reader) {
    OffloadSymbol symbol =
        new OffloadSymbol(
            reader.readUnsigned(StreamId.BYTES),
            reader.readVarint(Integer.MAX_VALUE),
            reader.readVarint(Integer.MAX_VALUE - SlidingWindowCode.MAX_WINDOW_COUNT),
            reader.readVarint(SlidingWindowCode.MAX_WINDOW_COUNT),
            reader.readBytes(reader.getRemaining()));
    int maxBytes =
        symbol.windowCount == 0
            ? SlidingWindowCode.MAX_PART_BYTES
            : SlidingWindowCode.MAX_PARITY_BYTES;
    if (symbol.payload.length > maxBytes) {
      throw new MalformedException(
          "offload symbol has " + symbol.payload.length + " bytes; the limit is " + maxBytes);
    }
    return symbol;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeVarint(serial);
    writer.writeVarint(index);
    writer.writeVarint(windowCount);
    writer.writeBytes(payload);
  }
}
