package org.guardmesh.core.transport.message;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One uncoded part of a chunk on its way to command, which names no next hop, or only
 * acknowledgements.
 *
 * @param cost the sender's {@link AnypathCost}
 * @param holdOffMs the longest time for which a receiver waits before it forwards the part
 * @param retryCount how often the sender has sent the part before
 * @param generation how often the part has started again at a higher cost. Each generation is
 *     forwarded and acknowledged by itself
 * @param acknowledgements as many as fit the datagram are encoded, in this order
 */
public record AnypathFrame(
    int cost,
    int holdOffMs,
    int retryCount,
    int generation,
    @Nullable Symbol part,
    List<PartAcknowledgement> acknowledgements)
    implements Message {
  static final int MAX_RETRY_COUNT = 63;
  public static final int MAX_GENERATION = 3;
  public static final MessageType<AnypathFrame> TYPE = new MessageType<>(64, AnypathFrame::decode);

  private static AnypathFrame decode(WireReader reader) {
    int cost = reader.readU16();
    int holdOffMs = reader.readU8();
    int bits = reader.readVarint(8 * MAX_RETRY_COUNT + 7);
    Symbol part = (bits & 1) == 0 ? null : Symbol.TYPE.decoder().decode(reader);
    if (part != null && part.getIndex() >= part.getBurst().chunk().getSymbolCount()) {
      throw new MalformedException("anypath part has the coded index " + part.getIndex());
    }
    if (part != null && (part.getRecoding() != null || part.getBurst().chunk().isLong())) {
      throw new MalformedException(
          "anypath part is recoded, or of a chunk of over "
              + ChunkHeader.MAX_SYMBOL_COUNT
              + " parts");
    }
    List<PartAcknowledgement> acknowledgements = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      acknowledgements.add(PartAcknowledgement.decode(reader));
    }
    return new AnypathFrame(
        cost, holdOffMs, bits >> 3, bits >> 1 & MAX_GENERATION, part, acknowledgements);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    int maxSize = writer.getSize() + Message.MAX_BODY_BYTES;
    writer.writeU16(cost);
    writer.writeU8(holdOffMs);
    writer.writeVarint(retryCount << 3 | generation << 1 | (part == null ? 0 : 1));
    if (part != null) {
      part.encode(writer);
    }
    for (PartAcknowledgement acknowledgement : acknowledgements) {
      int size = writer.getSize();
      acknowledgement.encode(writer);
      if (writer.getSize() > maxSize) {
        writer.truncate(size);
      }
    }
  }
}
