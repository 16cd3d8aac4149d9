package org.guardmesh.core.transport.message;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.Airtime;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Describes a chunk: the unit of coding, repair and forwarding. The source fixes every field.
 *
 * @param level see {@link FlowRank}; each layer has its own {@code sequence}
 * @param hasMore whether the source sent the next chunk of the layer at the same time
 * @param isUrgent whether command waits for the chunk to start its picture
 * @param sourceTimeUs the capture time on the source's clock
 * @param baseRank the stream's rank when the chunk was made
 */
public record ChunkHeader(
    int level,
    int sequence,
    int length,
    boolean isKeyframe,
    boolean hasMore,
    boolean isUrgent,
    long sourceTimeUs,
    long baseRank) {
  /** What a datagram has left after the largest symbol header. */
  static final int MAX_SYMBOL_BYTES = 1344;

  /**
   * A forwarder sends a chunk only when it has all of it, so a larger chunk adds delay at each hop,
   * and a smaller one adds headers and repair requests.
   */
  public static final int MAX_SYMBOL_COUNT = 5;

  public static final int MAX_BURST_COUNT = 2 * MAX_SYMBOL_COUNT;
  public static final int MAX_BYTES = MAX_SYMBOL_COUNT * MAX_SYMBOL_BYTES;

  /** A keyframe is forwarded symbol by symbol, so only its coefficients limit a chunk's size. */
  public static final int MAX_KEYFRAME_SYMBOL_COUNT = 48;

  public static final int MAX_KEYFRAME_SYMBOL_BYTES = MAX_SYMBOL_BYTES - MAX_KEYFRAME_SYMBOL_COUNT;
  public static final int MAX_KEYFRAME_BYTES =
      MAX_KEYFRAME_SYMBOL_COUNT * MAX_KEYFRAME_SYMBOL_BYTES;

  /** The datagram's and the symbol's usual headers. */
  private static final int OVERHEAD_BYTES = 100;

  static ChunkHeader decode(WireReader reader, MediaProfile profile) {
    int bits = reader.readVarint(8 * FlowRank.MAX_LEVEL + 7);
    boolean isKeyframe = (bits & 2) != 0;
    if (isKeyframe && (bits >> 3 != FlowRank.BASE_LEVEL || !profile.equals(MediaProfile.VIDEO))) {
      throw new MalformedException("keyframe of level " + (bits >> 3) + " is not base video");
    }
    ChunkHeader header =
        new ChunkHeader(
            bits >> 3,
            reader.readVarint(Advert.MAX_SEQUENCE - 1),
            reader.readVarint(isKeyframe ? MAX_KEYFRAME_BYTES : profile.maxChunkBytes()),
            isKeyframe,
            (bits & 1) != 0,
            (bits & 4) != 0,
            reader.readVarint(),
            reader.readUnsigned(FlowRank.BYTES));
    if (header.length == 0 || header.getLayer() < 0 || header.getLayer() > profile.maxLayer()) {
      throw new MalformedException("chunk has length " + header.length + ", level " + header.level);
    }
    return header;
  }

  void encode(WireWriter writer) {
    writer.writeVarint(level << 3 | (isUrgent ? 4 : 0) | (isKeyframe ? 2 : 0) | (hasMore ? 1 : 0));
    writer.writeVarint(sequence);
    writer.writeVarint(length);
    writer.writeVarint(sourceTimeUs);
    writer.writeUnsigned(baseRank, FlowRank.BYTES);
  }

  /** Returns 0 for voice and base video, and otherwise the enhancement layer. */
  public int getLayer() {
    return FlowRank.getLayer(level);
  }

  public int getSymbolCount() {
    int maxBytes = isKeyframe ? MAX_KEYFRAME_SYMBOL_BYTES : MAX_SYMBOL_BYTES;
    return (length + maxBytes - 1) / maxBytes;
  }

  /** Returns whether the chunk has more parts than one burst, or the anypath, can carry. */
  public boolean isLong() {
    return getSymbolCount() > MAX_SYMBOL_COUNT;
  }

  /** Returns whether a symbol can combine this chunk with an adjacent one of the same kind. */
  public boolean canOverlap() {
    return getLayer() == 0 && !isKeyframe;
  }

  public int getSymbolBytes() {
    return ErasureCode.getSymbolBytes(length, getSymbolCount());
  }

  /** Returns the nominal airtime of one symbol. */
  public int getSymbolAirtimeUs() {
    return Airtime.getFrameUs(getSymbolBytes() + OVERHEAD_BYTES);
  }
}
