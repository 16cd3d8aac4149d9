package org.guardmesh.core.link;

/**
 * Estimates one link's inbound loss from its beacons, over a short and a long window.
 *
 * <p>A few beacons a second measure loss slowly. The share of neighbors that both ends hear falls
 * with their distance, is known after one report, and is disturbed by neither collisions nor
 * shadowing, so it serves as the prior. The constants are from journal/design/link-quality.md.
 */
final class BeaconLossEstimator {
  // The windows, in beacons.
  private static final float SHORT_WINDOW_COUNT = 20;
  private static final float LONG_WINDOW_COUNT = 80;
  private static final float UNSETTLED_WINDOW_COUNT = 12;

  /** A longer gap is an outage, which the cost already reflected while it lasted. */
  private static final int MAX_SHORT_GAP_COUNT = 5;

  private static final float GOOD_LOSS = 0.15f;

  /** The beacons that a device which was inaudible until now has lost, in each window. */
  private static final float SHORT_INAUDIBLE_COUNT = 3;

  private static final float LONG_INAUDIBLE_COUNT = 16;

  /** The loss that shadowing and idle collisions cause on any link. */
  private static final float BASE_LOSS = 0.05f;

  /** Without an overlap, a new link is assumed mediocre, with the weight of this many beacons. */
  private static final float DEFAULT_PRIOR_COUNT = 3;

  static final float DEFAULT_PRIOR_LOSS = 0.25f;

  /** Below this overlap the prior loss rises, and above it the prior's weight does. */
  private static final float SHORT_LINK_OVERLAP = 0.69f;

  private static final float LOSS_PER_OVERLAP = 1.1f;
  private static final float MAX_PRIOR_LOSS = 0.6f;
  private static final float OVERLAP_PRIOR_COUNT = 6;
  private static final float PRIOR_COUNT_PER_OVERLAP = 60;

  private float shortReceived;
  private float shortExpected;
  private float longReceived;
  private float longExpected;
  private float priorLoss = DEFAULT_PRIOR_LOSS;
  private float priorCount = DEFAULT_PRIOR_COUNT;
  private boolean hasOverlap;

  /** Records that the device's earlier beacons were sent and did not arrive. */
  void assumeInaudible() {
    shortExpected = SHORT_INAUDIBLE_COUNT;
    longExpected = LONG_INAUDIBLE_COUNT;
  }

  /** Sets the share of neighbors that both ends hear, or NaN if it is unknown. */
  void setOverlap(float overlap) {
    hasOverlap = !Float.isNaN(overlap);
    priorLoss = DEFAULT_PRIOR_LOSS;
    priorCount = DEFAULT_PRIOR_COUNT;
    if (hasOverlap) {
      float surplus = overlap - SHORT_LINK_OVERLAP;
      priorLoss = Math.min(MAX_PRIOR_LOSS, BASE_LOSS + LOSS_PER_OVERLAP * Math.max(0, -surplus));
      priorCount =
          OVERLAP_PRIOR_COUNT + PRIOR_COUNT_PER_OVERLAP * Math.max(0, Math.min(0.1f, surplus));
    }
  }

  /**
   * Records a beacon that follows {@code lostCount} lost ones. Under load, the expected {@code
   * collisionLoss} is not held against the link, and the noisier samples weigh less.
   */
  void onBeacon(int lostCount, float utilization, float collisionLoss, boolean isUnsettled) {
    float weight = (1 - utilization) * (1 - utilization) * (1 - utilization);
    // With an overlap to fall back on, old samples expire even if the new ones say little.
    float aging = hasOverlap ? 1 : weight;
    int shortCount = 1 + Math.min(lostCount, MAX_SHORT_GAP_COUNT);
    float windowCount = isUnsettled ? UNSETTLED_WINDOW_COUNT : SHORT_WINDOW_COUNT;
    float retainedShare = 1 / (1 + aging * shortCount / windowCount);
    shortReceived = shortReceived * retainedShare + weight;
    shortExpected = shortExpected * retainedShare + weight * shortCount * (1 - collisionLoss);
    if (isUnsettled) {
      longReceived = shortReceived;
      longExpected = shortExpected;
    } else {
      // On a link that is usually good, a long gap is an outage and says little about its future.
      boolean isProvenGood = longExpected > SHORT_WINDOW_COUNT && getStableLoss() < GOOD_LOSS;
      int longCount = isProvenGood ? shortCount : 1 + lostCount;
      retainedShare = 1 / (1 + aging * longCount / LONG_WINDOW_COUNT);
      longReceived = longReceived * retainedShare + weight;
      longExpected = longExpected * retainedShare + weight * longCount * (1 - collisionLoss);
    }
  }

  float getCurrentLoss() {
    float lostWeight = Math.max(0, shortExpected - shortReceived);
    return (lostWeight + priorCount * priorLoss) / (shortExpected + priorCount);
  }

  float getStableLoss() {
    float weight = priorCount * (hasOverlap ? Math.max(1, longExpected / SHORT_WINDOW_COUNT) : 1);
    return (getLongLostWeight() + weight * priorLoss) / (longExpected + weight);
  }

  /** Returns the weight of {@code overdueCount} further beacons in the long window, 0 to 1. */
  float getLongShare(int overdueCount) {
    return overdueCount / (overdueCount + longExpected + DEFAULT_PRIOR_COUNT);
  }

  /** Returns a loss that the beacons alone prove, which is low while they are few. */
  float getProvenLoss() {
    return getLongLostWeight() / (longExpected + LONG_WINDOW_COUNT / 2);
  }

  private float getLongLostWeight() {
    return Math.max(0, longExpected - longReceived);
  }
}
