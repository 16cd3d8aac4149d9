package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.TrafficClass;

/**
 * Everything in which the transport treats voice and video differently.
 *
 * @param maxAgeUs the age at which a chunk expires
 * @param chunkIntervalUs the time between base chunks, until it is measured
 * @param overdueUs how late the next base chunk may be before a node looks for another supplier
 * @param joinSpreadUs the time over which nodes spread the joins that one announcement causes
 * @param idleTimeoutUs how long a stream outlives its last data
 * @param startBacklog how many chunks before the newest a consumer starts, or {@link #AT_KEYFRAME}
 * @param minSupply how many copies of each chunk a subscriber expects to overhear before it lets a
 *     forwarder's lease end
 * @param redundantCopyCount how many overheard copies of a chunk make a forwarder skip it
 * @param isBursty whether chunks are long enough to be worth spacing in time
 * @param isAllOrNothing whether a lack of airtime anywhere ends the stream for everyone
 */
public record MediaProfile(
    FlowClass defaultClass,
    int maxLayer,
    int maxChunkBytes,
    long maxAgeUs,
    long chunkIntervalUs,
    long overdueUs,
    long joinSpreadUs,
    long idleTimeoutUs,
    int startBacklog,
    double minSupply,
    double redundantCopyCount,
    boolean isBursty,
    boolean isAllOrNothing,
    boolean hasLabelInSymbols,
    TrafficClass dataClass,
    TrafficClass signalClass) {
  static final int AT_KEYFRAME = -1;

  public static final MediaProfile VIDEO =
      new MediaProfile(
          FlowClass.BASE,
          FlowRank.MAX_LAYER,
          ChunkHeader.MAX_BYTES,
          /* maxAgeUs= */ 1_500_000,
          /* chunkIntervalUs= */ 133_000,
          /* overdueUs= */ 70_000,
          /* joinSpreadUs= */ 8_000,
          /* idleTimeoutUs= */ 12_000_000,
          AT_KEYFRAME,
          /* minSupply= */ 0.6,
          /* redundantCopyCount= */ 1.5,
          /* isBursty= */ true,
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
          /* overdueUs= */ 45_000,
          /* joinSpreadUs= */ 30_000,
          /* idleTimeoutUs= */ 3_000_000,
          /* startBacklog= */ 3,
          /* minSupply= */ 0.85,
          /* redundantCopyCount= */ 3,
          /* isBursty= */ false,
          /* isAllOrNothing= */ true,
          /* hasLabelInSymbols= */ true,
          TrafficClass.VOICE,
          TrafficClass.SIGNAL);

  TrafficClass getTrafficClass(int layer) {
    return layer == 0 ? dataClass : TrafficClass.ENHANCEMENT_VIDEO;
  }
}
