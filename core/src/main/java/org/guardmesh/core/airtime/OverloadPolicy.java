package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.List;

/** Decides which flows must stop because a better one is late. See journal/termination.md. */
final class OverloadPolicy {
  /** Each step keeps this share of the airtime that is in use. */
  private static final double RETAINED_SHARE = 0.8;

  /** A terminated talker loses the floor, so the steps among talkers are smaller. */
  private static final double VOICE_RETAINED_SHARE = 0.9;

  /** One late chunk is a fading link. The counts decay, so this takes two in a row. */
  private static final double MIN_LATE_COUNT = 1.5;

  private static final double MIN_LATE_VOICE_COUNT = 4;

  /**
   * A pinned feed, and without a jam the best one, yields only to voice of which most chunks are
   * late.
   */
  private static final double PINNED_LATE_COUNT = 5.5;

  private OverloadPolicy() {}

  /** Returns the best rank whose chunks are repeatedly late, or {@link FlowRank#NO_CUTOFF}. */
  static long findLateRank(List<FlowMeter> flows, boolean isJammed) {
    long lateRank = FlowRank.NO_CUTOFF;
    for (FlowMeter flow : flows) {
      if (flow.getLateCount()
          >= (flow.isVoice() && !isJammed ? MIN_LATE_VOICE_COUNT : MIN_LATE_COUNT)) {
        lateRank = Math.min(lateRank, flow.getRank());
      }
    }
    return lateRank;
  }

  /**
   * Returns the first rank to stop, which is always after {@code lateRank}.
   *
   * @param sparedCutoff the flows before this rank yield only to voice and pinned feeds
   */
  static long findCutoff(
      List<FlowMeter> flows, boolean isJammed, long lateRank, long sparedCutoff) {
    List<Allocator.Demand> usage = new ArrayList<>();

    double lateVoiceCount = 0;
    long bestVideoRank = FlowRank.FIRST_OPTIONAL - 1;
    for (FlowMeter flow : flows) {
      flow.addUsage(usage);
      bestVideoRank = flow.isVoice() ? bestVideoRank : Math.min(bestVideoRank, flow.getRank());
      lateVoiceCount = Math.max(lateVoiceCount, flow.isVoice() ? flow.getLateCount() : 0);
    }
    double total = usage.stream().mapToDouble(Allocator.Demand::amount).sum();
    long cutoff = Allocator.findCutoff(usage, RETAINED_SHARE * total);
    if (cutoff < FlowRank.FIRST_VIDEO) {
      cutoff =
          Math.min(FlowRank.FIRST_VIDEO, Allocator.findCutoff(usage, VOICE_RETAINED_SHARE * total));
    }
    return Math.max(
        lateRank + 1,
        switch (FlowRank.getFlowClass(lateRank)) {
          case EMERGENCY_VOICE, VOICE ->
              lateVoiceCount
                      >= (cutoff < FlowRank.FIRST_VIDEO ? MIN_LATE_VOICE_COUNT : PINNED_LATE_COUNT)
                  ? cutoff
                  : Math.max(
                      cutoff,
                      Math.max(
                          FlowRank.getFirst(FlowClass.EMERGENCY_BASE),
                          isJammed ? 0 : bestVideoRank + 1));
          case PINNED_BASE -> Math.min(cutoff, FlowRank.getFirst(FlowClass.BASE));
          default -> Math.max(cutoff, sparedCutoff);
        });
  }
}
