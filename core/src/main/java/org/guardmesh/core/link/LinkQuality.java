package org.guardmesh.core.link;

/**
 * One radio link's loss in each direction, and the cost level that follows from them.
 *
 * <p>Four beacons a second measure loss slowly, and there is no signal strength. The share of
 * neighbors that both ends hear falls with their distance, is known after one report and is not
 * disturbed by collisions, so it serves as the prior. The constants are from
 * journal/link-quality.md.
 */
final class LinkQuality {
  static final int MAX_LEVEL = 15;

  /** The beacons that the estimate remembers: about 6 s. */
  private static final float WINDOW_COUNT = 24;

  /** A longer gap is an outage, which the cost already reflected while it lasted. */
  private static final int MAX_LOST_COUNT = 5;

  /** The loss that shadowing and idle collisions cause on any link. */
  private static final float BASE_LOSS = 0.05f;

  /** Without an overlap, a new link is assumed mediocre, with the weight of this many beacons. */
  private static final float DEFAULT_PRIOR_COUNT = 3;

  private static final float DEFAULT_PRIOR_LOSS = 0.25f;

  /** Below this overlap the prior loss rises, and above it the prior's weight does. */
  private static final float SHORT_LINK_OVERLAP = 0.69f;

  private static final float LOSS_PER_OVERLAP = 1.1f;
  private static final float MAX_PRIOR_LOSS = 0.4f;
  private static final float OVERLAP_PRIOR_COUNT = 6;
  private static final float PRIOR_COUNT_PER_OVERLAP = 60;

  /** The loss at level 0; the cost doubles every two levels. */
  private static final double CLEAN_LOSS = 0.08;

  private static final double LOSS_PER_LEVEL = 0.04;
  private static final double HYSTERESIS_LEVELS = 1;

  /** The share of beacons that collide, for each unit of utilization. */
  private static final double COLLISION_FACTOR = 0.4;

  private float receivedWeight;
  private float expectedWeight;
  private float outboundLoss = Float.NaN;
  private float overlap = Float.NaN;
  private short pendingReceivedCount;
  private short pendingExpectedCount;
  private byte level = (byte) getExactLevel(DEFAULT_PRIOR_LOSS);

  static int toCost(int level) {
    return (level % 2 == 0 ? Neighbor.UNIT_COST : Neighbor.UNIT_COST * 3 / 2) << (level / 2);
  }

  /** Records a beacon that follows {@code lostCount} lost ones. */
  void onBeacon(int lostCount) {
    if (pendingExpectedCount < Short.MAX_VALUE / 2) {
      pendingReceivedCount++;
      pendingExpectedCount =
          (short) (pendingExpectedCount + 1 + Math.min(lostCount, MAX_LOST_COUNT));
    }
  }

  void setOutboundLoss(double loss) {
    outboundLoss = (float) loss;
  }

  /** Sets the share of neighbors that both ends hear, or NaN if it is unknown. */
  void setOverlap(double newOverlap) {

    overlap = (float) newOverlap;
  }

  double getInboundLoss() {
    float priorCount = getPriorCount();
    float lostWeight = Math.max(0, expectedWeight - receivedWeight);
    return (lostWeight + priorCount * getPriorLoss()) / (expectedWeight + priorCount);
  }

  double getOutboundLoss() {
    return Float.isNaN(outboundLoss) ? getInboundLoss() : outboundLoss;
  }

  int getLevel() {
    return level;
  }

  /**
   * Folds the recorded beacons into the estimate. Under load, the expected collisions are not held
   * against the link, and the noisier samples weigh less.
   */
  void update(double utilization) {
    float weight = (float) ((1 - utilization) * (1 - utilization) * (1 - utilization));
    float survival = (float) (1 - COLLISION_FACTOR * utilization);
    // With an overlap to fall back on, old samples expire even if the new ones say little.
    float agingCount = (Float.isNaN(overlap) ? weight : 1) * pendingExpectedCount;
    float retainedShare = 1 / (1 + agingCount / WINDOW_COUNT);
    receivedWeight *= retainedShare;
    expectedWeight *= retainedShare;
    receivedWeight += weight * pendingReceivedCount;
    expectedWeight += weight * pendingExpectedCount * survival;
    pendingReceivedCount = 0;
    pendingExpectedCount = 0;
    double exactLevel = getExactLevel((getInboundLoss() + getOutboundLoss()) / 2);
    if (Math.abs(exactLevel - level) > HYSTERESIS_LEVELS) {
      level = (byte) Math.max(0, Math.min(MAX_LEVEL, Math.round(exactLevel)));
    }
  }

  private float getPriorLoss() {
    if (Float.isNaN(overlap)) {
      return DEFAULT_PRIOR_LOSS;
    }
    float deficit = Math.max(0, SHORT_LINK_OVERLAP - overlap);
    return Math.min(MAX_PRIOR_LOSS, BASE_LOSS + LOSS_PER_OVERLAP * deficit);
  }

  private float getPriorCount() {
    if (Float.isNaN(overlap)) {
      return DEFAULT_PRIOR_COUNT;
    }
    float surplus = Math.max(0, Math.min(0.1f, overlap - SHORT_LINK_OVERLAP));
    return OVERLAP_PRIOR_COUNT + PRIOR_COUNT_PER_OVERLAP * surplus;
  }

  private static double getExactLevel(double loss) {
    return (loss - CLEAN_LOSS) / LOSS_PER_LEVEL;
  }
}
