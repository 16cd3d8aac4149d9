package org.guardmesh.core.transport.message;

import java.util.Arrays;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The parts of one layer's recent chunks for which the sender, or a node closer to command, is
 * responsible.
 *
 * @param streamTag see {@link StreamId#getTag}
 * @param generation see {@link AnypathFrame#generation}
 * @param wholeMask bit i is set if that holds for all parts of chunk {@code newestSequence - i}
 * @param partials for each other chunk that has such parts: its distance from {@code
 *     newestSequence}, shifted left by {@link ChunkHeader#MAX_SYMBOL_COUNT}, and the parts' mask
 */
public record PartAcknowledgement(
    int streamTag, int layer, int generation, int newestSequence, long wholeMask, int[] partials) {
  /** The greatest distance from {@code newestSequence}. */
  public static final int MAX_DISTANCE = 48;

  public static final int MAX_PARTIAL_COUNT = 6;
  public static final int ALL_PARTS = (1 << ChunkHeader.MAX_SYMBOL_COUNT) - 1;

  static PartAcknowledgement decode(WireReader reader) {
    int streamTag = (int) reader.readUnsigned(StreamId.TAG_BYTES);
    int bits =
        reader.readVarint(
            MAX_PARTIAL_COUNT << 4 | AnypathFrame.MAX_GENERATION << 2 | FlowRank.MAX_LAYER);
    int[] partials = new int[bits >> 4];
    int newestSequence = reader.readVarint(Advert.MAX_SEQUENCE - 1);
    long wholeMask = reader.readVarint();
    Arrays.setAll(
        partials,
        index -> reader.readVarint(MAX_DISTANCE << ChunkHeader.MAX_SYMBOL_COUNT | ALL_PARTS));
    return new PartAcknowledgement(
        streamTag,
        bits & 3,
        bits >> 2 & AnypathFrame.MAX_GENERATION,
        newestSequence,
        wholeMask,
        partials);
  }

  void encode(WireWriter writer) {
    writer.writeUnsigned(streamTag, StreamId.TAG_BYTES);
    writer.writeVarint(partials.length << 4 | generation << 2 | layer);
    writer.writeVarint(newestSequence);
    writer.writeVarint(wholeMask);
    for (int partial : partials) {
      writer.writeVarint(partial);
    }
  }

  /** Returns the mask of the acknowledged parts of chunk {@code sequence}. */
  public int getParts(int sequence) {
    int distance = newestSequence - sequence;
    if (distance < 0 || distance > MAX_DISTANCE) {
      return 0;
    }
    for (int partial : partials) {
      if (partial >> ChunkHeader.MAX_SYMBOL_COUNT == distance) {
        return partial & ALL_PARTS;
      }
    }
    return (wholeMask >>> distance & 1) == 0 ? 0 : ALL_PARTS;
  }
}
