package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.List;

/** Fits the flows that one node hears into its capacity, once for each of the two thresholds. */
final class CutoffPlanner {
  static final long FIRST_VIDEO_RANK = FlowRank.getFirst(FlowClass.PINNED_BASE);

  /** The share of the capacity that enhancement may fill, which leaves room for a keyframe. */
  static final double ENHANCEMENT_SHARE = 0.85;

  /**
   * A chunk on its way to command crosses dozens of hops, whose delays add up. Enhancement leaves
   * this multiple of such chunks' airtime free.
   */
  private static final double TRANSIT_RESERVE_FACTOR = 1.05;

  /**
   * The capacity is safe for a mix of flows. Refusing the best feed helps only voice, so while
   * voice is on time, the two may exceed a threshold by this share of the capacity.
   */
  static final double PRIORITY_MARGIN = 0.7;

  /** The share of the capacity that must be free before a terminated flow returns. */
  private static final double READMISSION_MARGIN = 0.1;

  /** Routine feeds leave a pinned one room to survive a sudden loss of capacity. */
  private static final double PIN_RESERVE_FACTOR = 2;

  private static final double VOICE_DELAY_LIMIT_US = 30_000;
  private static final double PINNED_VOICE_DELAY_LIMIT_US = 130_000;
  private static final double LATE_VOICE_US = 60_000;
  private static final double MAX_PIN_RESERVE = 0.45;

  /** For the same reason, their airtime counts this much more against the admission threshold. */
  private static final double TRANSIT_WEIGHT = 0.6;

  /** The share of the capacity that late voice takes from video. */
  private static final double LATE_VOICE_RESERVE = 0.5;

  /** Enhancement starts to yield at half of this hop delay, and has no airtime at all of it. */
  private static final double MAX_ENHANCEMENT_DELAY_US = 60_000;

  private static final double NOTICEABLE_SHARE = 0.03;
  private static final long FIRST_OPTIONAL_RANK = FlowRank.getFirst(FlowClass.UNREQUESTED_BASE);

  /**
   * What a node has measured, as shares of time in nominal airtime.
   *
   * @param admissible the part of {@code capacity} up to which new flows are admitted
   * @param transit the airtime of base video and voice on their way to command
   * @param mayTerminate whether anything besides the meters shows an overload
   * @param hopDelayUs how long base video and voice wait at each hop
   * @param voiceDelayUs the same for voice alone
   */
  record Budget(
      double capacity,
      double admissible,
      double transit,
      boolean mayTerminate,
      double hopDelayUs,
      double voiceDelayUs) {}

  private final Escalation escalation = new Escalation();

  private static double clampShare(double value) {
    return Math.max(0, Math.min(1, value));
  }

  /** Returns this node's own cutoffs, given the ones that have applied for {@code elapsedUs}. */
  Cutoffs plan(List<FlowMeter> flows, Budget budget, Cutoffs applied, double elapsedUs) {
    double capacity = budget.capacity();

    List<Allocator.Demand> demands = new ArrayList<>();
    long bestVideoRank = FIRST_OPTIONAL_RANK - 1;
    double admitted = 0;
    long bestVoiceRank = FIRST_VIDEO_RANK - 1;
    double pinned = 0;
    for (FlowMeter flow : flows) {
      flow.addDemands(demands);
      bestVoiceRank = Math.min(bestVoiceRank, flow.getRank());
      pinned +=
          FlowRank.getFlowClass(flow.getRank()) == FlowClass.PINNED_BASE ? flow.getBaseRate() : 0;
      bestVideoRank =
          flow.getRank() < FIRST_VIDEO_RANK
              ? bestVideoRank
              : Math.min(bestVideoRank, flow.getRank());
      admitted += flow.getRank() < applied.termination() ? flow.getBaseRate() : 0;
    }
    double margin =
        PRIORITY_MARGIN
            * capacity
            * clampShare(
                2
                    - 2
                        * budget.voiceDelayUs()
                        / (pinned > 0 ? PINNED_VOICE_DELAY_LIMIT_US : VOICE_DELAY_LIMIT_US));
    demands.add(new Allocator.Demand(bestVideoRank + 1, margin));
    demands.add(
        new Allocator.Demand(
            FIRST_VIDEO_RANK,
            LATE_VOICE_RESERVE * capacity * clampShare(budget.voiceDelayUs() / LATE_VOICE_US - 1)));
    demands.add(
        new Allocator.Demand(
            FlowRank.getFirst(FlowClass.BASE),
            Math.min(MAX_PIN_RESERVE * capacity, PIN_RESERVE_FACTOR * pinned)));
    demands.add(
        new Allocator.Demand(
            FlowRank.getFirst(FlowClass.LAYER_1), TRANSIT_RESERVE_FACTOR * budget.transit()));
    long admission =
        Allocator.findCutoff(
            demands,
            budget.admissible()
                    / (1
                        + TRANSIT_WEIGHT * Math.min(1, budget.transit() / Math.max(1e-6, admitted)))
                + margin);
    if (admission >= FlowRank.getFirst(FlowClass.LAYER_1)) {
      admission =
          Math.max(
              FlowRank.getFirst(FlowClass.LAYER_1),
              Allocator.findCutoff(
                  demands,
                  ENHANCEMENT_SHARE
                          * capacity
                          * clampShare(2 - 2 * budget.hopDelayUs() / MAX_ENHANCEMENT_DELAY_US)
                      + margin));
    }
    demands.add(new Allocator.Demand(applied.termination(), READMISSION_MARGIN * capacity));
    long target = Allocator.findCutoff(demands, capacity + margin);
    target =
        budget.mayTerminate() || pinned > 0 ? target : Math.max(target, escalation.getCutoff());
    long[] ranks =
        flows.stream()
            .filter(flow -> flow.getBaseRate() > NOTICEABLE_SHARE * capacity)
            .mapToLong(FlowMeter::getRank)
            .toArray();
    // Refusing the only talker would help nobody.
    target = Math.max(target, bestVoiceRank + 1);
    return new Cutoffs(
        Math.max(admission, bestVoiceRank + 1),
        escalation.advance(
            target < FIRST_OPTIONAL_RANK ? target : FlowRank.NO_CUTOFF,
            ranks,
            admitted / capacity,
            elapsedUs));
  }
}
