package org.guardmesh.core.transport;

import java.util.Objects;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.jspecify.annotations.Nullable;

/** A chunk that this node holds in whole, in part, or only knows to exist. */
public final class Chunk {
  final int layer;
  final int sequence;
  final long discoveredUs;
  long expiryUs;

  /** The neighbor with the best link among those that sent symbols of this chunk. */
  @Nullable Neighbor bestSender;

  boolean isQueuedForRepair;
  long nextRequestUs;
  int requestCount;
  int solicitCount;

  boolean isOnLan;

  /** When this node's latest radio burst of the chunk ends, or 0 if it has sent none. */
  long sentUntilUs;

  /** The next coded symbol to send, or -1 before the first. */
  int nextIndex = -1;

  @Nullable CustodyRecord custody;

  private @Nullable ChunkHeader header;
  private long captureUs;
  private Symbol[] symbols = new Symbol[0];
  private int symbolCount;
  private byte @Nullable [] data;
  private boolean isComplete;

  Chunk(int layer, int sequence, long discoveredUs, long expiryUs) {
    this.layer = layer;
    this.sequence = sequence;
    this.discoveredUs = discoveredUs;
    this.expiryUs = expiryUs;
  }

  /** Returns the header of a chunk of which at least one symbol has arrived. */
  public ChunkHeader getHeader() {
    return Objects.requireNonNull(header);
  }

  /** Returns a lower bound on the capture time, on this node's clock. */
  public long getCaptureUs() {
    return captureUs;
  }

  /**
   * Returns the content of a complete chunk. Decoding is deferred, as overhearers rarely need it.
   */
  public byte[] getData() {
    if (data == null) {
      data = symbols.length == 1 && symbols[0].index == 0 ? symbols[0].payload : decode();
      symbols = new Symbol[0];
    }
    return data;
  }

  boolean isComplete() {
    return isComplete;
  }

  boolean isEmpty() {
    return header == null;
  }

  int getMissingCount() {
    return header == null ? ChunkHeader.MAX_SYMBOL_COUNT : header.getSymbolCount() - symbolCount;
  }

  /** Completes the chunk at its source. */
  void setData(ChunkHeader header, long captureUs, byte[] data) {
    this.header = header;
    this.captureUs = captureUs;
    this.data = data;
    isComplete = true;
  }

  /** Stores a symbol of an incomplete chunk, unless it is a duplicate or of another length. */
  void addSymbol(Neighbor sender, Symbol symbol, long captureUs) {
    if (bestSender == null
        || (!sender.equals(bestSender) && sender.getCost() < bestSender.getCost())) {
      bestSender = sender;
    }
    if (header == null) {
      header = symbol.header;
      this.captureUs = captureUs;
      symbols = new Symbol[header.getSymbolCount()];
    } else if (symbol.header.length() != header.length()) {
      return;
    }
    this.captureUs = Math.max(this.captureUs, captureUs);
    for (int index = 0; index < symbolCount; index++) {
      if (symbols[index].index == symbol.index) {
        return;
      }
    }
    symbols[symbolCount++] = symbol;
    isComplete = symbolCount == symbols.length;
  }

  private byte[] decode() {
    byte[] decoded = null;
    byte[][] payloads = new byte[symbolCount][];
    int[] indexes = new int[symbolCount];
    for (int index = 0; index < symbolCount; index++) {
      payloads[index] = symbols[index].payload;
      indexes[index] = symbols[index].index;
      decoded = decoded == null ? symbols[index].decodedChunk : decoded;
    }
    if (decoded == null) {
      decoded = ErasureCode.decode(payloads, indexes, getHeader().length());
    }
    for (Symbol symbol : symbols) {
      symbol.decodedChunk = decoded;
    }
    return decoded;
  }
}
