package org.guardmesh.core.transport.send;

import org.guardmesh.core.link.Airtime;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.transport.message.ChunkHeader;

/**
 * Detects a base layer whose bit rate leaves no time for the pause after each burst: from about 2.5
 * Mbps. It counts nominal airtime, so that a jam or a queue does not change the result. See
 * journal/bugs/inputs/high-bit-rate.md.
 */
final class BaseRateMeter {
  /** The pauses triple this, and retries on a lossy path double it again. */
  private static final double MAX_AIRTIME_US_PER_SECOND = 130_000;

  /** More than the largest keyframe takes. */
  private static final double MAX_BURST_US = 150_000;

  /** Longer than the usual keyframe interval, within which the rate varies. */
  private static final long HOLD_US = 2_500_000;

  private final TokenBucket budget = new TokenBucket(MAX_AIRTIME_US_PER_SECOND, MAX_BURST_US);
  private long exceededUs = Timer.DISTANT_PAST_US;

  /** Counts a base chunk that is queued for its first radio burst. */
  void addChunk(ChunkHeader header, long nowUs) {
    int frameUs = header.getSymbolAirtimeUs() + Airtime.ACCESS_US;
    if (!budget.tryTake(frameUs * header.getSymbolCount(), nowUs)) {
      exceededUs = nowUs;
    }
  }

  boolean isExceeded(long nowUs) {
    return nowUs - exceededUs < HOLD_US;
  }
}
