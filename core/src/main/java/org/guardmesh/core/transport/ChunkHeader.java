package org.guardmesh.core.transport;

import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Identifies a chunk: the unit of coding, repair and forwarding.
 *
 * @param layer 0 for base video and voice; each layer has its own {@code sequence}
 * @param hasMore whether the source sent the next chunk of the layer at the same time
 * @param sourceTimeUs the capture time on the source's clock
 */
public record ChunkHeader(int layer, int sequence, int length, boolean hasMore, long sourceTimeUs) {
  /** What a datagram has left after the largest symbol header. */
  static final int MAX_SYMBOL_BYTES = 1354;

  /**
   * A forwarder sends a chunk only when it has all of it, so a larger chunk adds delay at each hop,
   * and a smaller one adds headers and repair requests.
   */
  static final int MAX_SYMBOL_COUNT = 5;

  /** The channel time of a full symbol, with access delay. */
  static final long FULL_SYMBOL_US = 650;

  static final int MAX_BURST_COUNT = 2 * MAX_SYMBOL_COUNT;

  public static final int MAX_BYTES = MAX_SYMBOL_COUNT * MAX_SYMBOL_BYTES;

  static ChunkHeader decode(WireReader reader) {
    int bits = reader.readVarint(2 * VideoFrame.MAX_LAYER + 1);
    ChunkHeader header =
        new ChunkHeader(
            bits >> 1,
            reader.readVarint(Advert.MAX_SEQUENCE - 1),
            reader.readVarint(MAX_BYTES),
            (bits & 1) != 0,
            reader.readVarint());
    if (header.length == 0) {
      throw new MalformedException("chunk length is 0");
    }
    return header;
  }

  void encode(WireWriter writer) {
    writer.writeVarint(layer << 1 | (hasMore ? 1 : 0));
    writer.writeVarint(sequence);
    writer.writeVarint(length);
    writer.writeVarint(sourceTimeUs);
  }

  int getSymbolCount() {
    return (length + MAX_SYMBOL_BYTES - 1) / MAX_SYMBOL_BYTES;
  }

  /**
   * Returns the channel time of one symbol: 802.11a at 24 Mbps, headers and access delay included.
   */
  long getSymbolAirtimeUs() {
    return FULL_SYMBOL_US - (MAX_SYMBOL_BYTES - getSymbolBytes()) / 3;
  }

  long getBurstAirtimeUs() {
    return getSymbolCount() * getSymbolAirtimeUs();
  }

  int getSymbolBytes() {
    return ErasureCode.getSymbolBytes(length, getSymbolCount());
  }
}
