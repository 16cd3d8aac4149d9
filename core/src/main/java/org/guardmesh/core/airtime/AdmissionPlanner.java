package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.List;

/** Fits the flows that one node hears into its capacity, to find the admission cutoff. */
final class AdmissionPlanner {
  /** The share of the capacity that enhancement may fill, which leaves room for a keyframe. */
  static final double ENHANCEMENT_SHARE = 0.85;

  /**
   * A chunk on its way to command crosses dozens of hops, whose delays add up. Enhancement leaves
   * this multiple of such chunks' airtime free.
   */
  private static final double TRANSIT_RESERVE_FACTOR = 0.7;

  /** For the same reason, their airtime counts this much more against a new flow. */
  private static final double TRANSIT_WEIGHT = 0.6;

  /**
   * The capacity is safe for a mix of flows. Refusing the best feed helps only voice, so while
   * voice is on time, the two may exceed it by this share.
   */
  private static final double PRIORITY_MARGIN = 0.7;

  private static final double VOICE_DELAY_LIMIT_US = 30_000;
  private static final double PINNED_VOICE_DELAY_LIMIT_US = 130_000;

  /** Routine feeds leave a pinned one room to survive a sudden loss of capacity. */
  private static final double PIN_RESERVE_FACTOR = 2;

  private static final double MAX_PIN_RESERVE = 0.45;

  /** The share of the capacity that late voice takes from video. */
  private static final double LATE_VOICE_RESERVE = 0.5;

  private static final double LATE_VOICE_US = 120_000;
  private static final double MAX_ENHANCEMENT_DELAY_US = 35_000;
  private static final long FIRST_ENHANCEMENT_RANK = FlowRank.getFirst(FlowClass.LAYER_1);

  /**
   * What a node has measured, as shares of time in nominal airtime.
   *
   * @param admissible the part of {@code capacity} up to which new flows are admitted
   * @param transit the airtime of base video and voice on their way to command
   * @param hopDelayUs how long base video and voice wait at each hop
   * @param voiceDelayUs the same for voice alone
   */
  record Budget(
      double capacity,
      double admissible,
      double transit,
      double hopDelayUs,
      double voiceDelayUs,
      boolean isJammed) {}

  private AdmissionPlanner() {}

  /**
   * Returns this node's own admission cutoff, while the flows from {@code termination} on are
   * stopped.
   */
  static long findCutoff(List<FlowMeter> flows, Budget budget, long termination) {
    double capacity = budget.capacity();
    List<Allocator.Demand> demands = new ArrayList<>();
    long bestVideoRank = FlowRank.FIRST_OPTIONAL - 1;
    long bestVoiceRank = FlowRank.FIRST_VIDEO - 1;
    double admitted = 0;
    double pinned = 0;
    for (FlowMeter flow : flows) {
      flow.addDemands(demands);
      bestVoiceRank = Math.min(bestVoiceRank, flow.getRank());
      bestVideoRank = flow.isVoice() ? bestVideoRank : Math.min(bestVideoRank, flow.getRank());
      pinned +=
          FlowRank.getFlowClass(flow.getRank()) == FlowClass.PINNED_BASE ? flow.getBaseRate() : 0;
      admitted += flow.getRank() < termination ? flow.getBaseRate() : 0;
    }
    double margin =
        PRIORITY_MARGIN
            * capacity
            * getHeadroom(
                budget.voiceDelayUs(),
                pinned > 0 ? PINNED_VOICE_DELAY_LIMIT_US : VOICE_DELAY_LIMIT_US);
    demands.add(new Allocator.Demand(bestVideoRank + 1, margin));
    demands.add(
        new Allocator.Demand(
            FlowRank.FIRST_VIDEO,
            LATE_VOICE_RESERVE
                * capacity
                * (1 - getHeadroom(budget.voiceDelayUs(), LATE_VOICE_US))));
    demands.add(
        new Allocator.Demand(
            FlowRank.getFirst(FlowClass.BASE),
            Math.min(MAX_PIN_RESERVE * capacity, PIN_RESERVE_FACTOR * pinned)));
    demands.add(
        new Allocator.Demand(FIRST_ENHANCEMENT_RANK, TRANSIT_RESERVE_FACTOR * budget.transit()));
    double transitShare = Math.min(1, budget.transit() / Math.max(1e-6, admitted));
    long cutoff =
        Allocator.findCutoff(
            demands, budget.admissible() / (1 + TRANSIT_WEIGHT * transitShare) + margin);
    if (cutoff >= FIRST_ENHANCEMENT_RANK) {
      double limit =
          ENHANCEMENT_SHARE * capacity * getHeadroom(budget.hopDelayUs(), MAX_ENHANCEMENT_DELAY_US);
      return Math.max(FIRST_ENHANCEMENT_RANK, Allocator.findCutoff(demands, limit + margin));
    }
    // Refusing the only talker would help nobody. The only feed stops if it makes voice late.
    boolean sparesFeed = !budget.isJammed() && cutoff >= FlowRank.FIRST_VIDEO;
    return Math.max(cutoff, (sparesFeed ? bestVideoRank : bestVoiceRank) + 1);
  }

  /** Returns 1 up to half of {@code limitUs}, and falls linearly to 0 at all of it. */
  private static double getHeadroom(double delayUs, double limitUs) {
    return Math.max(0, Math.min(1, 2 - 2 * delayUs / limitUs));
  }
}
