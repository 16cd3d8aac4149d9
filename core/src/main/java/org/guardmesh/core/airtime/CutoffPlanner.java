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
  private static final double TRANSIT_RESERVE_FACTOR = 2;

  /**
   * The capacity is safe for a mix of flows. Refusing the best feed helps only voice, so while
   * voice is on time, the two may exceed a threshold by this share of the capacity.
   */
  static final double PRIORITY_MARGIN = 0.5;

  /** The share of the capacity that must be free before a terminated flow returns. */
  private static final double READMISSION_MARGIN = 0.2;

  /** Routine feeds leave a pinned one room to survive a sudden loss of capacity. */
  private static final double PIN_RESERVE_FACTOR = 2;

  private static final double MAX_PIN_RESERVE = 0.45;
  private static final double NOTICEABLE_SHARE = 0.03;
  private static final long FIRST_OPTIONAL_RANK = FlowRank.getFirst(FlowClass.UNREQUESTED_BASE);

  /**
   * What a node has measured, as shares of time in nominal airtime.
   *
   * @param admissible the part of {@code capacity} up to which new flows are admitted
   * @param transit the airtime of base video and voice on their way to command
   * @param voiceHealth from 1 while voice is on time, to 0 once it is late
   */
  record Budget(double capacity, double admissible, double transit, double voiceHealth) {}

  private final Escalation escalation = new Escalation();

  /** Returns this node's own cutoffs, given the ones that have applied for {@code elapsedUs}. */
  Cutoffs plan(List<FlowMeter> flows, Budget budget, Cutoffs applied, double elapsedUs) {
    double capacity = budget.capacity();
    double margin = PRIORITY_MARGIN * capacity * budget.voiceHealth();
    List<Allocator.Demand> demands = new ArrayList<>();
    long bestVideoRank = FIRST_OPTIONAL_RANK - 1;
    double admitted = 0;
    double pinned = 0;
    for (FlowMeter flow : flows) {
      flow.addDemands(demands);
      pinned +=
          FlowRank.getFlowClass(flow.getRank()) == FlowClass.PINNED_BASE ? flow.getBaseRate() : 0;
      bestVideoRank =
          flow.getRank() < FIRST_VIDEO_RANK
              ? bestVideoRank
              : Math.min(bestVideoRank, flow.getRank());
      admitted += flow.getRank() < applied.termination() ? flow.getBaseRate() : 0;
    }
    demands.add(new Allocator.Demand(bestVideoRank + 1, margin));
    demands.add(
        new Allocator.Demand(
            FlowRank.getFirst(FlowClass.BASE),
            Math.min(MAX_PIN_RESERVE * capacity, PIN_RESERVE_FACTOR * pinned)));
    demands.add(
        new Allocator.Demand(
            FlowRank.getFirst(FlowClass.LAYER_1), TRANSIT_RESERVE_FACTOR * budget.transit()));
    long admission = Allocator.findCutoff(demands, budget.admissible() + margin);
    if (admission >= FlowRank.getFirst(FlowClass.LAYER_1)) {
      admission =
          Math.max(
              FlowRank.getFirst(FlowClass.LAYER_1),
              Allocator.findCutoff(demands, ENHANCEMENT_SHARE * capacity + margin));
    }
    demands.add(new Allocator.Demand(applied.termination(), READMISSION_MARGIN * capacity));
    long target = Allocator.findCutoff(demands, capacity + margin);
    long[] ranks =
        flows.stream()
            .filter(flow -> flow.getBaseRate() > NOTICEABLE_SHARE * capacity)
            .mapToLong(FlowMeter::getRank)
            .toArray();
    return new Cutoffs(
        admission,
        escalation.advance(
            target < FIRST_OPTIONAL_RANK ? target : FlowRank.NO_CUTOFF,
            ranks,
            admitted / capacity,
            elapsedUs));
  }
}
