package org.guardmesh.core.transport;

import java.util.SplittableRandom;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.transport.message.ChunkHeader;

/** A chunk of random content, whose symbols a test sends. */
public record TestChunk(long stream, ChunkHeader header) {
  public static final int SYMBOL_BYTES = 1_290;

  public int getSequence() {
    return header.sequence();
  }

  public byte[] getData() {
    byte[] data = new byte[header.length()];
    new SplittableRandom(header.sequence()).nextBytes(data);
    return data;
  }

  public byte[] getPayload(int index) {
    return new ErasureCode(getData(), header.getSymbolCount()).encode(index);
  }
}
