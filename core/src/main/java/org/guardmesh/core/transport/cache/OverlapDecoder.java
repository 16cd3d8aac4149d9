package org.guardmesh.core.transport.cache;

import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.transport.coding.OverlapCode;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.Symbol;
import org.jspecify.annotations.Nullable;

/**
 * Completes one stream's base chunks from overlapping symbols (see {@link OverlapCode}). Such a
 * symbol counts for its own chunk once the previous chunk is complete. Until then it waits, and the
 * two chunks are decoded together as soon as they have enough symbols between them.
 */
public final class OverlapDecoder {
  private final ChunkStore store;
  private final Consumer<Chunk> completionListener;

  /** {@code completionListener} must call {@link #onProgress}, so that completions cascade. */
  public OverlapDecoder(ChunkStore store, Consumer<Chunk> completionListener) {
    this.store = store;
    this.completionListener = completionListener;
  }

  /**
   * Returns whether {@code chunk} is of a kind that can be either half of an overlapping symbol.
   */
  public static boolean canOverlap(@Nullable Chunk chunk) {
    return chunk != null && !chunk.isEmpty() && chunk.getHeader().canOverlap();
  }

  /** Completes what the latest symbol of {@code chunk}, or its completion, makes decodable. */
  public void onProgress(Chunk chunk) {
    if (chunk.getLayer() == 0) {
      resolve(chunk);
      Chunk next = store.find(0, chunk.getSequence() + 1);
      if (next != null) {
        resolve(next);
      }
    }
  }

  private void resolve(Chunk chunk) {
    List<Symbol> waiting = chunk.getWaitingSymbols();
    Chunk previous = waiting.isEmpty() ? null : store.find(0, chunk.getSequence() - 1);
    if (previous == null || !canOverlap(previous)) {
      return;
    }
    boolean wasComplete = chunk.isComplete();
    if (previous.isComplete()) {
      chunk.acceptWaitingSymbols(previous);
    } else if (waiting.size() >= previous.getMissingCount() + chunk.getMissingCount()
        && decodeTogether(previous, chunk)) {
      completionListener.accept(previous);
    }
    if (!wasComplete && chunk.isComplete()) {
      completionListener.accept(chunk);
    }
  }

  private static boolean decodeTogether(Chunk previous, Chunk chunk) {
    OverlapCode code = new OverlapCode(getShape(previous.getHeader()), getShape(chunk.getHeader()));
    previous.forEachSymbol(code::addPrevious);
    chunk.forEachSymbol((index, payload) -> code.addCurrent(index, false, payload));
    for (Symbol symbol : chunk.getWaitingSymbols()) {
      code.addCurrent(symbol.getIndex(), true, symbol.getPayload());
    }
    OverlapCode.Solution solution = code.solve();
    if (solution != null) {
      previous.setDecodedData(solution.previousData());
      chunk.setDecodedData(solution.data());
      chunk.getWaitingSymbols().clear();
    }
    return solution != null;
  }

  private static OverlapCode.Shape getShape(ChunkHeader header) {
    return new OverlapCode.Shape(header.length(), header.getSymbolCount());
  }
}
