package org.guardmesh.core.airtime;

import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.platform.Timer;

/**
 * What one stream costs on one interface, for each second: on the radio, all its airtime that this
 * node sends or overhears, repairs included. A part that is shed keeps the cost that it would have,
 * so that shedding it does not make it seem to fit.
 */
public final class FlowMeter {
  private static final double BASE_TIME_CONSTANT_US = 800_000;
  private static final double ENHANCEMENT_TIME_CONSTANT_US = 400_000;
  private static final double KEYFRAME_TIME_CONSTANT_US = 300_000;
  private static final double USAGE_TIME_CONSTANT_US = 300_000;
  private static final double LATE_TIME_CONSTANT_US = 500_000;
  private static final double SUSTAINED_TIME_CONSTANT_US = 2_500_000;

  /** A new flow's first chunk stands for this much time. */
  private static final double INITIAL_AGE_US = 150_000;

  /** A flow this new is assumed to have enhancement layers that have yet to start. */
  private static final double START_US = 700_000;

  private static final double DISCOUNT_TIME_CONSTANT_US = 2_000_000;

  /**
   * A refused flow's cost was measured in an overload, so it decays while the load is below this.
   */
  private static final double DISCOUNT_LOAD = 0.7;

  /** A readmitted flow keeps its airtime for this long, while its viewers return. */
  private static final long RESUMPTION_US = 2_500_000;

  /** A new flow can take this long to overload a path. */
  private static final long ESTABLISHED_US = 3_000_000;

  private static final long IDLE_TIMEOUT_US = 3_000_000;

  private final double[] charges = new double[FlowRank.MAX_LAYER + 1];
  private final double[] rates = new double[FlowRank.MAX_LAYER + 1];
  private final int maxLayer;
  private double keyframeCharge;
  private double keyframeRate;
  private double sustainedKeyframeRate;
  private double baseUsage;
  private double enhancementUsage;
  private double lateCount;
  private double ageUs;
  private long chargedUs;
  private double refusedRate;
  private long refusedUs = Timer.DISTANT_PAST_US;
  private long rank;
  private boolean isActive;
  private boolean isEstablished;
  private boolean isClosed;

  public FlowMeter(long rank, int maxLayer) {
    this.rank = rank;
    this.maxLayer = maxLayer;
  }

  public long getRank() {
    return rank;
  }

  public void setRank(long rank) {
    this.rank = rank;
  }

  /** Frees the capacity of a stream that has ended. */
  public void close() {
    isClosed = true;
  }

  boolean isVoice() {
    return rank < FlowRank.FIRST_VIDEO;
  }

  /** Returns whether the flow has had airtime here for a few seconds. */
  boolean isEstablished() {
    return isEstablished;
  }

  void onLateChunk() {
    lateCount++;
  }

  /** Returns the decaying count of late chunks. */
  double getLateCount() {
    return lateCount;
  }

  void clearLateCount() {
    lateCount = 0;
  }

  double getEnhancementUsage() {
    return enhancementUsage;
  }

  /** Adds the airtime that the flow has just used, without any prediction. */
  void addUsage(List<Allocator.Demand> usage) {
    usage.add(new Allocator.Demand(rank, baseUsage));
    usage.add(new Allocator.Demand(FlowRank.getFirst(FlowClass.LAYER_1), enhancementUsage));
  }

  /** Adds a cost, and returns whether it starts a period of activity. */
  boolean charge(int layer, boolean isKeyframe, double cost, long nowUs) {
    boolean isStarting = !isActive;
    if (isStarting) {
      Arrays.fill(rates, 0);
      sustainedKeyframeRate = 0;
      ageUs = INITIAL_AGE_US;
      isActive = true;
    }
    if (isKeyframe) {
      keyframeCharge += cost;
    } else {
      charges[layer] += cost;
    }
    chargedUs = nowUs;
    return isStarting;
  }

  /**
   * Ends an interval in which {@code cutoff} applied, and the share {@code load} of the capacity
   * was used. Returns whether the flow is active.
   */
  boolean update(long cutoff, double load, double elapsedUs, long nowUs) {
    int level = FlowRank.getGrantedLevel(rank, cutoff);
    ageUs += elapsedUs;
    if (level == FlowRank.REFUSED_LEVEL) {
      chargedUs = nowUs;
      refusedUs = nowUs;
      rates[0] /= 1 + Math.max(0, DISCOUNT_LOAD - load) * elapsedUs / DISCOUNT_TIME_CONSTANT_US;
      refusedRate = rates[0];
    } else {

      updateLayer(0, charges[0] / elapsedUs, elapsedUs, BASE_TIME_CONSTANT_US);
      boolean isResuming = nowUs - refusedUs < RESUMPTION_US;
      rates[0] = isResuming ? Math.max(rates[0], refusedRate) : rates[0];
    }
    for (int layer = 1; layer <= maxLayer; layer++) {
      int sliceCount = level - FlowRank.BASE_LEVEL - (layer - 1) * FlowRank.SLICE_COUNT;
      double grantedShare = Math.max(0, Math.min(1, (double) sliceCount / FlowRank.SLICE_COUNT));
      // Layer n has n times as many frames as the base layer.
      double predictedRate = layer * rates[0];
      double rate = charges[layer] / elapsedUs + (1 - grantedShare) * predictedRate;
      updateLayer(
          layer,
          ageUs < START_US ? Math.max(rate, predictedRate) : rate,
          elapsedUs,
          ENHANCEMENT_TIME_CONSTANT_US);
    }
    keyframeRate +=
        (keyframeCharge - keyframeRate * elapsedUs) / (elapsedUs + KEYFRAME_TIME_CONSTANT_US);
    if (level != FlowRank.REFUSED_LEVEL) {
      sustainedKeyframeRate +=
          (keyframeCharge - sustainedKeyframeRate * elapsedUs)
              / (elapsedUs + SUSTAINED_TIME_CONSTANT_US);
    }
    double usageWindowUs = elapsedUs + USAGE_TIME_CONSTANT_US;
    baseUsage += (charges[0] + keyframeCharge - baseUsage * elapsedUs) / usageWindowUs;
    enhancementUsage += (charges[1] + charges[2] - enhancementUsage * elapsedUs) / usageWindowUs;
    lateCount *= LATE_TIME_CONSTANT_US / (elapsedUs + LATE_TIME_CONSTANT_US);
    isEstablished = ageUs >= ESTABLISHED_US && nowUs - refusedUs >= ESTABLISHED_US;
    keyframeCharge = 0;
    Arrays.fill(charges, 0);
    isActive = !isClosed && nowUs - chargedUs < IDLE_TIMEOUT_US;
    return isActive;
  }

  /**
   * Returns the cost of the base layer. Its source limits keyframes, so they count only in part.
   */
  double getBaseRate() {
    return rates[0] + Math.min(rates[0] / 2, sustainedKeyframeRate);
  }

  private void updateLayer(int layer, double rate, double elapsedUs, double timeConstantUs) {
    rates[layer] += (rate - rates[layer]) * elapsedUs / Math.min(ageUs, elapsedUs + timeConstantUs);
  }

  /** Adds a demand for each level. The peak of a keyframe displaces only enhancement. */
  void addDemands(List<Allocator.Demand> demands) {
    demands.add(new Allocator.Demand(rank, getBaseRate()));
    boolean isRequested = FlowRank.getFlowClass(rank) != FlowClass.UNREQUESTED_BASE;
    demands.add(
        new Allocator.Demand(
            isRequested ? FlowRank.getFirst(FlowClass.LAYER_1) : rank, keyframeRate));
    for (int level = FlowRank.BASE_LEVEL + 1; FlowRank.getLayer(level) <= maxLayer; level++) {
      demands.add(
          new Allocator.Demand(
              FlowRank.getLevelRank(rank, level),
              rates[FlowRank.getLayer(level)] / FlowRank.SLICE_COUNT));
    }
  }
}
