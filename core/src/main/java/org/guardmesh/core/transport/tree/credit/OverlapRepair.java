package org.guardmesh.core.transport.tree.credit;

import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.OverlapDecoder;

/**
 * Predicts what the overlapping symbols of the next chunk repair, so that a member requests only
 * the rest. See journal/design/overlapping-code.md.
 */
final class OverlapRepair {
  /** A chunk that starts this soon after an overlapping symbol is probably overlapped too. */
  private static final long MAX_SYMBOL_GAP_US = 200_000;

  /** The next chunk's surplus rarely makes up for a greater share of a chunk. */
  private static final double MAX_DEFICIT_SHARE = 0.8;

  /** The next chunk's forwarders need about this long, beyond a request's usual delay. */
  private static final long FORWARDING_US = 15_000;

  private final ChunkStore store;
  private final RequestDelays delays;
  private final long chunkIntervalUs;
  private long symbolUs = Timer.DISTANT_PAST_US;

  OverlapRepair(ChunkStore store, RequestDelays delays, long chunkIntervalUs) {
    this.store = store;
    this.delays = delays;
    this.chunkIntervalUs = chunkIntervalUs;
  }

  void onOverlappingSymbol(long nowUs) {
    symbolUs = nowUs;
  }

  /** Returns the time of the last progress. A chunk that awaits its successor counts as some. */
  long getProgressUs() {
    long completedUs = store.getArrivals().getProgressUs();
    return Math.max(completedUs, Math.min(symbolUs, completedUs + chunkIntervalUs));
  }

  /**
   * Returns how many symbols the base chunk {@code chunk} needs beyond the overlapping ones that
   * are here, which can be 0 or less.
   *
   * @param isPreviousRequired whether this member repairs the previous chunk too
   */
  int countDeficit(Chunk chunk, boolean isPreviousRequired) {
    Chunk next = store.find(0, chunk.getSequence() + 1);
    int surplusCount =
        next == null || chunk.isEmpty() || chunk.getWaitingCount() > 0
            ? 0
            : Math.max(0, next.getWaitingCount() - next.getMissingCount());
    return Math.max(1, chunk.getMissingCount() - surplusCount)
        - (isPreviousRequired ? chunk.getWaitingCount() : 0);
  }

  /** Returns until when the next chunk may still supply {@code deficitCount} symbols. */
  long getRepairEndUs(Chunk chunk, int deficitCount) {
    if (chunk.getDiscoveredUs() - symbolUs >= MAX_SYMBOL_GAP_US
        || !OverlapDecoder.canOverlap(chunk)
        || deficitCount > MAX_DEFICIT_SHARE * chunk.getHeader().getSymbolCount()) {
      return Timer.DISTANT_PAST_US;
    }
    Chunk next = store.find(0, chunk.getSequence() + 1);
    return next == null || next.isEmpty()
        ? chunk.getDiscoveredUs() + chunkIntervalUs + RequestDelays.OVERDUE_US
        : next.getDiscoveredUs() + FORWARDING_US + delays.getJitteredSilenceUs();
  }
}
