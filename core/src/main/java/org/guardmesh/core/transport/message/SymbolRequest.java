package org.guardmesh.core.transport.message;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Asks for symbols of a feed, and so also for more of its future chunks.
 *
 * @param supplier the neighbor that answers first, or 0
 * @param isOpen whether any neighbor that holds the chunks may answer
 * @param isUrgent whether a viewer waits for its first picture, or for a keyframe
 * @param attemptCount how many requests before this one have brought nothing
 * @param depth the sender's {@link SourceDepth}
 * @param deficits the chunks that the sender lacks, oldest first
 * @param nextSequence the sender lacks all base chunks from this one on, or -1 if it gets new ones
 * @param recentIds the last hops of a request that follows link state, ending with the sender. Its
 *     {@code supplier} joins the tree. Empty for any other request
 */
public record SymbolRequest(
    long stream,
    int supplier,
    boolean isOpen,
    boolean isUrgent,
    int attemptCount,
    int depth,
    List<Deficit> deficits,
    int nextSequence,
    List<Integer> recentIds)
    implements Message {
  public static final int MAX_DEFICIT_COUNT = 8;
  public static final int MAX_ATTEMPT_COUNT = 15;
  public static final MessageType<SymbolRequest> TYPE =
      new MessageType<>(65, SymbolRequest::decode);

  /** The number of symbols that one chunk lacks, which may exceed its total. */
  public record Deficit(int layer, int sequence, int count) {}

  private static SymbolRequest decode(WireReader reader) {
    long stream = reader.readUnsigned(StreamId.BYTES);
    int supplier = reader.readU16();
    int bits = reader.readVarint(MAX_ATTEMPT_COUNT << 2 | 3);
    int depth = reader.readU16();
    List<Deficit> deficits = new ArrayList<>();
    for (int count = reader.readVarint(MAX_DEFICIT_COUNT); count > 0; count--) {
      deficits.add(
          new Deficit(
              reader.readVarint(FlowRank.MAX_LAYER),
              reader.readVarint(Advert.MAX_SEQUENCE - 1),
              reader.readVarint(ChunkHeader.MAX_KEYFRAME_SYMBOL_COUNT)));
    }
    return new SymbolRequest(
        stream,
        supplier,
        (bits & 1) != 0,
        (bits & 2) != 0,
        bits >> 2,
        depth,
        deficits,
        reader.readVarint(Advert.MAX_SEQUENCE + 1) - 1,
        Join.decodeRecentIds(reader));
  }

  /** Returns whether base chunk {@code sequence} is among the deficits. */
  public boolean contains(int sequence) {
    return deficits.stream()
        .anyMatch(deficit -> deficit.layer() == 0 && deficit.sequence() == sequence);
  }

  public boolean isRouted() {
    return !recentIds.isEmpty();
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeU16(supplier);
    writer.writeVarint(attemptCount << 2 | (isUrgent ? 2 : 0) | (isOpen ? 1 : 0));
    writer.writeU16(depth);
    writer.writeVarint(deficits.size());
    for (Deficit deficit : deficits) {
      writer.writeVarint(deficit.layer());
      writer.writeVarint(deficit.sequence());
      writer.writeVarint(deficit.count());
    }
    writer.writeVarint(nextSequence + 1L);
    writer.writeVarint(recentIds.size());
    recentIds.forEach(writer::writeU16);
  }
}
