package org.guardmesh.core.link;

import org.jspecify.annotations.Nullable;

/**
 * One radio link's loss and cost level, both for the next second and in the long term.
 *
 * <p>A loss is that of small frames on an idle channel. It comes from the signal strength where the
 * driver reports one, and from the beacons otherwise, so the two ends need not use the same method.
 */
final class LinkQuality {
  static final int MAX_LEVEL = 15;

  /** The highest level of a link whose silence suggests movement. */
  static final int GOOD_LEVEL = 2;

  /** The highest level of a link that can replace another: 40% loss. */
  static final int FAIR_LEVEL = 8;

  /** The loss at level 0; the cost doubles every two levels. */
  private static final float CLEAN_LOSS = 0.08f;

  private static final float LOSS_PER_LEVEL = 0.04f;
  private static final float HYSTERESIS_LEVELS = 1;

  /** The share of beacons that collide, for each unit of utilization. */
  private static final float COLLISION_FACTOR = 0.4f;

  /** A link becomes weak above this long-term loss, unless it is good at present. */
  private static final float WEAK_LOSS = 0.6f;

  private static final float RECOVERED_LOSS = 0.5f;
  private static final float PROMISING_LOSS = 0.12f;

  /** Shadowing takes a link this far from its mean about 2% of the time. */
  private static final float CHANGED_DB = 10;

  private static final float CHANGED_LOSS = 0.12f;

  /** The two ends' long-term losses differ by up to this much on a symmetric link. */
  private static final float ASYMMETRY_TOLERANCE = 0.1f;

  /**
   * The delivery under load as a function of the idle loss, fitted at 25% busy.
   *
   * @param maxDelivery the limit that collisions set at any signal strength
   * @param oddsFactor by how much interference multiplies the odds of a loss
   */
  private record LoadCurve(double maxDelivery, double oddsFactor) {
    double toDelivery(double loss) {
      return maxDelivery * (1 - loss) / (1 - loss + oddsFactor * loss);
    }
  }

  private static final LoadCurve SIGNAL_CURVE = new LoadCurve(0.92, 5);

  /** Flatter, because an estimate from beacons is noisier. */
  private static final LoadCurve BEACON_CURVE = new LoadCurve(0.85, 3.2);

  private final BeaconLossEstimator beacons = new BeaconLossEstimator();
  private @Nullable SignalEstimator signal;
  private float currentLoss = BeaconLossEstimator.DEFAULT_PRIOR_LOSS;
  private float stableLoss = BeaconLossEstimator.DEFAULT_PRIOR_LOSS;
  private float reportedLoss = Float.NaN;
  private int currentLevel = toLevel(currentLoss, 0);
  private int stableLevel = currentLevel;
  private boolean isWeak;

  static int toCost(int level) {
    return (level % 2 == 0 ? Neighbor.UNIT_COST : Neighbor.UNIT_COST * 3 / 2) << (level / 2);
  }

  /** Returns the share of full-size frames that arrive under load on a link of {@code loss}. */
  double toLoadedDelivery(double loss) {
    return (signal == null ? BEACON_CURVE : SIGNAL_CURVE).toDelivery(loss);
  }

  /** Records a beacon that follows {@code lostCount} lost ones. */
  void onBeacon(int lostCount, float utilization, boolean isUnsettled) {
    beacons.onBeacon(lostCount, utilization, COLLISION_FACTOR * utilization, isUnsettled);
  }

  /** Records the mean margin of {@code frameCount} frames, after {@code lostCount} beacons. */
  void onSignal(
      float marginDb,
      int frameCount,
      int lostCount,
      float utilization,
      boolean isUnsettled,
      long nowUs) {
    if (signal == null) {
      signal = new SignalEstimator(marginDb, isUnsettled, nowUs);
    } else {
      signal.addSample(
          marginDb, frameCount, lostCount, COLLISION_FACTOR * utilization, isUnsettled, nowUs);
    }
  }

  /** Sets the long-term loss that the other end measures. */
  void setReportedLoss(double loss) {
    reportedLoss = (float) loss;
  }

  /** Sets the share of neighbors that both ends hear, or NaN if it is unknown. */
  void setOverlap(double overlap) {
    beacons.setOverlap((float) overlap);
  }

  /** Derives the losses and levels from the samples so far. */
  void update() {
    if (signal == null) {
      currentLoss = beacons.getCurrentLoss();
      stableLoss = beacons.getStableLoss();
    } else {
      // Multipath, or an interferer beside the receiver, loses frames at any signal strength.
      currentLoss = Math.max(signal.getCurrentLoss(), getUnexplainedLoss(signal));
      stableLoss = Math.max(signal.getStableLoss(), beacons.getProvenLoss());
    }
    currentLevel = toLevel((currentLoss + getOutboundLoss()) / 2, currentLevel);
    stableLevel =
        toLevel(
            Float.isNaN(reportedLoss) ? stableLoss : (stableLoss + reportedLoss) / 2, stableLevel);
  }

  /** Decides whether the link is weak, given that {@code overdueCount} beacons are missing now. */
  boolean updateWeakness(int overdueCount) {
    float loss = stableLoss + (1 - stableLoss) * beacons.getLongShare(overdueCount);
    boolean isPromising = currentLoss <= PROMISING_LOSS && overdueCount <= 1;
    isWeak = loss > (isWeak ? RECOVERED_LOSS : WEAK_LOSS) && !isPromising;
    return isWeak;
  }

  /** Records that the device's earlier beacons were sent and did not arrive. */
  void assumeInaudible() {
    beacons.assumeInaudible();
    update();
  }

  float getInboundLoss() {
    return currentLoss;
  }

  float getStableInboundLoss() {
    return stableLoss;
  }

  /** Shadowing is the same in both directions, so a signal is fresher than the other's report. */
  float getOutboundLoss() {
    if (Float.isNaN(reportedLoss)) {
      return currentLoss;
    }
    return signal == null
        ? reportedLoss
        : Math.min(1, currentLoss + Math.max(0, reportedLoss - stableLoss - ASYMMETRY_TOLERANCE));
  }

  boolean hasSignal() {
    return signal != null;
  }

  int getCurrentLevel() {
    return currentLevel;
  }

  int getStableLevel() {
    return stableLevel;
  }

  /** Returns whether the present estimate is unusually far from the long-term one. */
  boolean hasChanged() {
    return signal == null
        ? currentLoss > stableLoss + CHANGED_LOSS
        : Math.abs(signal.getShadowingDb()) > CHANGED_DB;
  }

  private float getUnexplainedLoss(SignalEstimator estimator) {
    return beacons.getProvenLoss() - estimator.getStableLoss();
  }

  private static int toLevel(float loss, int previousLevel) {
    float exactLevel = (loss - CLEAN_LOSS) / LOSS_PER_LEVEL;
    return Math.abs(exactLevel - previousLevel) > HYSTERESIS_LEVELS
        ? Math.max(0, Math.min(MAX_LEVEL, Math.round(exactLevel)))
        : previousLevel;
  }
}
