package org.guardmesh.core.transport.send;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.SourceClock;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.transport.coding.OverlapCode;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.BurstHeader;
import org.guardmesh.core.transport.message.Custody;
import org.guardmesh.core.transport.message.Recoding;
import org.guardmesh.core.transport.message.Symbol;
import org.jspecify.annotations.Nullable;

/** Turns one stream's chunks into bursts of coded symbols. */
public final class BurstEncoder {
  private final StreamState state;
  private final SourceClock clock;
  private final AdvertSource adverts;
  private final int firstIndex;
  private int radioSerial;

  /** Creates an encoder. Forwarders start at different indexes, so that their symbols add up. */
  public BurstEncoder(StreamState state, SourceClock clock, AdvertSource adverts, int firstIndex) {
    this.state = state;
    this.clock = clock;
    this.adverts = adverts;
    this.firstIndex = firstIndex;
  }

  /**
   * Returns a burst of {@code chunk}, whose symbols overlap {@code previous} unless it is null. Of
   * an incomplete chunk, which only the radio carries, it has the symbols that this node holds.
   */
  public List<Symbol> encode(
      Chunk chunk,
      @Nullable Chunk previous,
      Egress egress,
      int count,
      @Nullable Custody custody,
      long nowUs) {

    BurstHeader burst = createHeader(chunk, egress, custody, nowUs);
    if (!chunk.isComplete()) {
      return listHeldSymbols(chunk, burst);
    }
    int symbolCount = chunk.getHeader().getSymbolCount();
    // A chunk of one symbol needs no coding: every symbol is a copy.
    ErasureCode code =
        symbolCount == 1 && previous == null ? null : new ErasureCode(chunk.getData(), symbolCount);
    ErasureCode previousCode =
        previous == null
            ? null
            : new ErasureCode(previous.getData(), previous.getHeader().getSymbolCount());
    int size =
        Math.max(
            chunk.getHeader().getSymbolBytes(),
            previous == null ? 0 : previous.getHeader().getSymbolBytes());
    // Two forwarders whose indexes overlap for one chunk do not overlap for the next.
    int offset = (firstIndex * (2 * chunk.getSequence() + 1)) >>> 24;
    List<Symbol> symbols = new ArrayList<>(count);
    for (int remaining = count - 1; remaining >= 0; remaining--) {
      int index = code == null ? 0 : (offset + chunk.countSentSymbol()) % ErasureCode.INDEX_COUNT;
      radioSerial += egress.medium() == Medium.RADIO ? 1 : 0;
      index += previous != null && index < OverlapCode.MIN_INDEX ? ErasureCode.INDEX_COUNT / 2 : 0;
      byte[] payload = code == null ? chunk.getData() : code.encode(index);
      if (previousCode != null) {
        payload = OverlapCode.addPreviousTerm(payload, previousCode, index, size);
      }
      symbols.add(
          new Symbol(burst, index, remaining, radioSerial & 0xff, previous != null, payload));
    }
    return symbols;
  }

  private List<Symbol> listHeldSymbols(Chunk chunk, BurstHeader burst) {
    List<Symbol> symbols = new ArrayList<>();
    chunk.forEachSymbol(
        (index, payload) ->
            symbols.add(
                new Symbol(
                    burst,
                    index,
                    chunk.getRank() - 1 - symbols.size(),
                    ++radioSerial & 0xff,
                    payload)));
    return symbols;
  }

  /** Returns the uncoded part {@code index} of {@code chunk}, which this node may hold in part. */
  public Symbol encodePart(
      Chunk chunk, Egress egress, int index, int remaining, byte[] payload, long nowUs) {
    radioSerial += egress.medium() == Medium.RADIO ? 1 : 0;
    return new Symbol(
        createHeader(chunk, egress, null, nowUs), index, remaining, radioSerial & 0xff, payload);
  }

  public Symbol encodeRecoded(
      Chunk chunk, Egress egress, Recoding recoding, byte[] payload, long nowUs) {
    return new Symbol(createHeader(chunk, egress, null, nowUs), recoding, payload);
  }

  public BurstHeader createHeader(
      Chunk chunk, Egress egress, @Nullable Custody custody, long nowUs) {
    return new BurstHeader(
        adverts.createAdvert(egress, nowUs),
        chunk.getHeader(),
        chunk.getCaptureUs(),
        state.isSource() ? 0 : clock.getDepth(),
        custody,
        state.getLabel());
  }
}
