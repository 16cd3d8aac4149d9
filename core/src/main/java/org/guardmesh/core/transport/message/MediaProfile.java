package org.guardmesh.core.transport.message;

import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.TrafficClass;

/**
 * Everything in which the transport treats voice, video and previews differently.
 *
 * @param maxAgeUs the age at which a chunk expires
 * @param chunkIntervalUs the time between base chunks, until it is measured
 * @param joinSpreadUs the time over which nodes spread the joins that one announcement causes
 * @param idleTimeoutUs how long a stream outlives its last data
 * @param startBacklog how many chunks before the newest a consumer starts, or {@link #AT_KEYFRAME}
 * @param isAllOrNothing whether a lack of airtime anywhere ends the stream for everyone
 */
public record MediaProfile(
    FlowClass defaultClass,
    int maxLayer,
    int maxChunkBytes,
    long maxAgeUs,
    long chunkIntervalUs,
    long joinSpreadUs,
    long idleTimeoutUs,
    int startBacklog,
    boolean isAllOrNothing,
    boolean hasLabelInSymbols,
    TrafficClass dataClass,
    TrafficClass signalClass) {
  public static final int AT_KEYFRAME = -1;

  public static final MediaProfile VIDEO =
      new MediaProfile(
          FlowClass.BASE,
          FlowRank.MAX_LAYER,
          ChunkHeader.MAX_BYTES,
          /* maxAgeUs= */ 1_500_000,
          /* chunkIntervalUs= */ 133_000,
          /* joinSpreadUs= */ 8_000,
          /* idleTimeoutUs= */ 12_000_000,
          AT_KEYFRAME,
          /* isAllOrNothing= */ false,
          /* hasLabelInSymbols= */ false,
          TrafficClass.BASE_VIDEO,
          TrafficClass.VIDEO_SIGNAL);

  /** Each chunk is one still. */
  public static final MediaProfile PREVIEW =
      new MediaProfile(
          FlowClass.PREVIEW,
          /* maxLayer= */ 0,
          ChunkHeader.MAX_BYTES,
          /* maxAgeUs= */ 1_500_000,
          /* chunkIntervalUs= */ 750_000,
          /* joinSpreadUs= */ 150_000,
          /* idleTimeoutUs= */ 12_000_000,
          /* startBacklog= */ 0,
          /* isAllOrNothing= */ false,
          /* hasLabelInSymbols= */ false,
          TrafficClass.BASE_VIDEO,
          TrafficClass.VIDEO_SIGNAL);

  /** A chunk is one datagram with its talkgroup, and is dated by the first of its frames. */
  public static final MediaProfile VOICE =
      new MediaProfile(
          FlowClass.VOICE,
          /* maxLayer= */ 0,
          /* maxChunkBytes= */ 1300,
          /* maxAgeUs= */ 440_000,
          /* chunkIntervalUs= */ 60_000,
          /* joinSpreadUs= */ 30_000,
          /* idleTimeoutUs= */ 3_000_000,
          /* startBacklog= */ 3,
          /* isAllOrNothing= */ true,
          /* hasLabelInSymbols= */ true,
          TrafficClass.VOICE,
          TrafficClass.SIGNAL);

  public TrafficClass getTrafficClass(int layer) {
    return layer == 0 ? dataClass : TrafficClass.ENHANCEMENT_VIDEO;
  }

  /** Returns whether a chunk can take several datagrams, whose burst the neighbors defer to. */
  public boolean hasMultiSymbolChunks() {
    return maxChunkBytes > ChunkHeader.MAX_SYMBOL_BYTES;
  }
}
