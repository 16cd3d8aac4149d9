package org.guardmesh.core.link;

/**
 * Tracks one link's signal margin: the dB by which its frames exceed the receiver's sensitivity.
 *
 * <p>The margin is a long-term mean that distance sets, plus shadowing that lasts seconds, plus
 * fading that differs for each frame. Only frames above the sensitivity are measured, so each lost
 * beacon lowers the estimate too. The constants are from journal/design/fading-links.md.
 */
final class SignalEstimator {
  /** The sample age at which shadowing has changed by as much as fading disturbs one frame. */
  private static final float SHADOWING_US = 330_000;

  /** The frames of a burst can fade together, so they count as at most this many. */
  private static final int MAX_INDEPENDENT_FRAMES = 6;

  /** The part of the present shadowing that remains over the next second. */
  private static final float SHADOWING_PERSISTENCE = 0.75f;

  private static final float MEAN_WINDOW_US = 24_000_000;
  private static final float UNSETTLED_WINDOW_US = 1_200_000;

  /** Three standard deviations of shadowing. Beyond it, the mean itself has changed. */
  private static final float MAX_SHADOWING_DB = 14;

  /** The mean of a device that was inaudible until now, although neither end has moved. */
  private static final float INAUDIBLE_MARGIN_DB = -3;

  private static final float INAUDIBLE_WEIGHT_US = 4_000_000;

  // The scales of the logistic loss curves: with fading alone, and with shadowing too.
  private static final float FADING_SCALE_DB = 2.9f;
  private static final float LOSS_SCALE_DB = 3.6f;

  /** The change of the estimate for a beacon whose loss was unexpected and no collision. */
  private static final float LOSS_STEP_DB = 4;

  private static final float IDLE_COLLISION_LOSS = 0.02f;

  private float currentDb;
  private float meanDb;
  private float meanWeightUs;
  private long sampledUs;

  SignalEstimator(float marginDb, boolean isUnsettled, long nowUs) {
    currentDb = marginDb;
    meanDb = isUnsettled ? marginDb : INAUDIBLE_MARGIN_DB;
    meanWeightUs = isUnsettled ? SHADOWING_US : INAUDIBLE_WEIGHT_US;
    sampledUs = nowUs;
    updateMean(0, isUnsettled);
  }

  /** Adds the mean margin of {@code frameCount} frames, which follow {@code lostCount} beacons. */
  void addSample(
      float marginDb,
      int frameCount,
      int lostCount,
      float collisionLoss,
      boolean isUnsettled,
      long nowUs) {
    float stepUs = (float) (nowUs - sampledUs) / (lostCount + 1);
    sampledUs = nowUs;
    for (int count = 0; count < lostCount; count++) {
      float fadingLoss = toLoss(currentDb, FADING_SCALE_DB);
      float fadingShare = fadingLoss / (fadingLoss + IDLE_COLLISION_LOSS + collisionLoss);
      currentDb -= LOSS_STEP_DB * (1 - fadingLoss) * fadingShare;
      updateMean(stepUs, isUnsettled);
    }
    float weightUs = stepUs * Math.min(frameCount, MAX_INDEPENDENT_FRAMES);
    currentDb += (marginDb - currentDb) * weightUs / (weightUs + SHADOWING_US / (lostCount + 1));
    updateMean(stepUs, isUnsettled);
  }

  /** Returns the margin to expect over the next second. */
  float getPredictedDb() {
    return meanDb + SHADOWING_PERSISTENCE * getShadowingDb();
  }

  /** Returns the present margin minus the long-term one. */
  float getShadowingDb() {
    return currentDb - meanDb;
  }

  float getCurrentLoss() {
    return toLoss(getPredictedDb(), LOSS_SCALE_DB);
  }

  float getStableLoss() {
    return toLoss(meanDb, LOSS_SCALE_DB);
  }

  private void updateMean(float stepUs, boolean isUnsettled) {
    meanWeightUs =
        stepUs + Math.min(meanWeightUs, isUnsettled ? UNSETTLED_WINDOW_US : MEAN_WINDOW_US);
    meanDb += (currentDb - meanDb) * stepUs / meanWeightUs;
    meanDb = Math.max(currentDb - MAX_SHADOWING_DB, Math.min(currentDb + MAX_SHADOWING_DB, meanDb));
  }

  private static float toLoss(float marginDb, float scaleDb) {
    return (float) (1 / (1 + StrictMath.exp(marginDb / scaleDb)));
  }
}
