package org.guardmesh.core.transport.cache;

import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.repair.Upstream;

/**
 * The timing of a stream's base chunks at this node: when the next is due, and how late they run.
 */
public final class ArrivalClock {
  private static final long MAX_INTERVAL_US = 500_000;

  /** The least delay rises by this much with each chunk, so that it follows a change of route. */
  private static final long BASELINE_DRIFT_US = 500;

  private final PlayoutDelay playoutDelay = new PlayoutDelay();
  private long intervalUs;
  private long newestSourceTimeUs = -1;
  private long progressUs = Timer.DISTANT_PAST_US;
  private boolean isMoreExpected;
  private long minDelayUs = Integer.MAX_VALUE;
  private long queueingDelayUs;

  ArrivalClock(long intervalUs) {
    this.intervalUs = intervalUs;
  }

  /** Returns when a chunk that was newer than all before it was completed. */
  public long getProgressUs() {
    return progressUs;
  }

  /** Returns the time after {@link #getProgressUs} in which the next chunk is due. */
  public long getExpectedGapUs() {
    return isMoreExpected ? 0 : intervalUs;
  }

  /** Returns whether new chunks have arrived lately. */
  public boolean isReceiving(long nowUs) {
    return nowUs - progressUs < Math.max(Upstream.ADVERT_LIFETIME_US, 2 * intervalUs);
  }

  /** Returns the smoothed delay above the least that was seen. */
  public long getJitterUs() {
    return queueingDelayUs;
  }

  /** Returns the smoothed age at which base chunks complete. */
  public long getAgeUs() {
    return minDelayUs + queueingDelayUs;
  }

  /** Returns the minimum age at which to show a frame; see {@link PlayoutDelay}. */
  public long getPlayoutDelayUs(long nowUs) {
    return playoutDelay.getUs(nowUs);
  }

  /** Records a complete chunk whose sequence is {@code distance} above the newest before it. */
  void onChunk(Chunk chunk, int distance, long nowUs) {
    long delayUs = nowUs - chunk.getCaptureUs();
    // A keyframe's chunk is long, so only its first symbol shows the delay of the path.
    long pathDelayUs =
        chunk.getHeader().isKeyframe() ? chunk.getDiscoveredUs() - chunk.getCaptureUs() : delayUs;
    minDelayUs = Math.min(minDelayUs + BASELINE_DRIFT_US, pathDelayUs);
    queueingDelayUs += (delayUs - minDelayUs - queueingDelayUs) / 4;
    if (chunk.getHeader().isKeyframe() && distance > 0) {
      playoutDelay.onKeyframeChunk(delayUs - minDelayUs, nowUs);
    }
    if (distance > 0) {
      ChunkHeader header = chunk.getHeader();
      long gapUs = header.sourceTimeUs() - newestSourceTimeUs;
      if (distance == 1
          && newestSourceTimeUs >= 0
          && gapUs > 0
          && gapUs < Math.max(MAX_INTERVAL_US, intervalUs)) {
        intervalUs = Math.max(gapUs, intervalUs - (intervalUs - gapUs) / 8);
      }
      newestSourceTimeUs = header.sourceTimeUs();
      isMoreExpected = header.hasMore();
      progressUs = nowUs;
    }
  }
}
