package org.guardmesh.core.service.location;

import org.guardmesh.core.link.ReceptionTally;
import org.guardmesh.core.platform.Position;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the distance to one radio neighbor as a log-normal distribution, for a nominal venue.
 * {@link Locator} learns the factor for the real one. The constants are from
 * journal/design/location.md.
 */
final class RangeEstimator {
  /** The factors by which the averages decay in {@code elapsedS}, the same for all neighbors. */
  record Step(double elapsedS, double levelRetention, double deliveryRetention) {
    private static final double LEVEL_WINDOW_S = 1.6;
    private static final double DELIVERY_WINDOW_S = 2.8;

    static Step of(double elapsedS) {
      return new Step(
          elapsedS,
          StrictMath.exp(-elapsedS / LEVEL_WINDOW_S),
          StrictMath.exp(-elapsedS / DELIVERY_WINDOW_S));
    }
  }

  private static final double LOG_RANGE_AT_0_DBM = -1.355;
  private static final double LOG_RANGE_PER_DB = 0.055;
  private static final double SIGNAL_VARIANCE = 0.061;

  /** The variance that fading adds to the strength of a single frame. */
  private static final double FADING_VARIANCE = 0.024;

  /** Below this strength, only the lucky frames arrive, so the losses say more than their mean. */
  private static final double WEAK_DBM = -66;

  private static final double WEAK_SPAN_DB = 9;
  private static final double WEAK_LOG_RANGE_PER_LOSS = 0.8;
  private static final double FULL_DELIVERY = 0.9;

  // Without signal strength, the range follows from the delivery and the shared neighbors.
  private static final double LOG_RANGE_AT_NO_OVERLAP = 3.05;
  private static final double LOG_RANGE_PER_OVERLAP = 0.45;
  private static final double LOG_RANGE_PER_LOSS = 1.2;
  private static final double DEFAULT_OVERLAP = 0.4;
  private static final double MIN_OVERLAP_WEIGHT = 0.02;
  private static final double LOSSY_DEVIATION = 0.2;

  /** A link without loss can have any length up to the radio's range. */
  private static final double DEVIATION_PER_DELIVERY = 0.25;

  private static final double VARIANCE_PER_UTILIZATION = 0.5;

  /** Either end may have moved since the last frame. */
  private static final double DEVIATION_PER_SILENT_S = 0.05;

  private static final double MIN_COLLISION_FREE_SHARE = 0.3;
  private static final double MAX_DELIVERY = 1.1;
  private static final double BEACON_JITTER_FACTOR = 1.2;

  final int deviceId;
  final Position post;
  @Nullable LocationAdvert advert;

  /** Whether {@link #advert} arrived since the last {@link #addTally}. */
  boolean isAdvertNew;

  private double signalSumDbm;
  private double signalWeight;
  private double overlapSum;
  private double overlapWeight;
  private double delivery;
  private double silenceS;
  private double logRange;
  private double variance;

  RangeEstimator(int deviceId, Position post) {
    this.deviceId = deviceId;
    this.post = post;
  }

  /** Ages the measurements. Call it before the step's {@link #addTally}. */
  void applyStep(Step step) {
    signalSumDbm *= step.levelRetention();
    signalWeight *= step.levelRetention();
    overlapSum *= step.levelRetention();
    overlapWeight *= step.levelRetention();
    delivery *= step.deliveryRetention();
    silenceS += step.elapsedS();
  }

  void addTally(Step step, ReceptionTally tally, double beaconIntervalS) {
    double elapsedS = step.elapsedS();
    silenceS = 0;
    if (!Float.isNaN(tally.getMeanSignalDbm())) {
      signalSumDbm += elapsedS * tally.getMeanSignalDbm();
      signalWeight += elapsedS;
    }
    if (!Float.isNaN(tally.getOverlap())) {
      overlapSum += tally.getOverlap();
      overlapWeight++;
    }
    double coveredS =
        Math.min(
            tally.getBeaconCount() * beaconIntervalS,
            Math.max(BEACON_JITTER_FACTOR * elapsedS, beaconIntervalS));
    delivery += (1 - step.deliveryRetention()) * coveredS / elapsedS;
    if (tally.getBeaconCount() > 0 && !isAdvertNew) {
      advert = null;
    }
    isAdvertNew = false;
  }

  /** Derives the range from the measurements, allowing for collisions at {@code utilization}. */
  void updateRange(double utilization) {
    double idleDelivery =
        Math.min(MAX_DELIVERY, delivery / Math.max(MIN_COLLISION_FREE_SHARE, 1 - utilization));
    double loss = FULL_DELIVERY - idleDelivery;
    if (hasSignal()) {
      double signalDbm = signalSumDbm / signalWeight;
      double weakness = Math.max(0, Math.min(1, (WEAK_DBM - signalDbm) / WEAK_SPAN_DB));
      logRange =
          LOG_RANGE_AT_0_DBM
              - LOG_RANGE_PER_DB * signalDbm
              + WEAK_LOG_RANGE_PER_LOSS * weakness * loss;
      variance = SIGNAL_VARIANCE + FADING_VARIANCE / (0.5 + Math.min(1.5, signalWeight));
    } else {
      boolean hasOverlap = overlapWeight > MIN_OVERLAP_WEIGHT;
      double overlap = hasOverlap ? overlapSum / overlapWeight : DEFAULT_OVERLAP;
      double deviation = LOSSY_DEVIATION + DEVIATION_PER_DELIVERY * idleDelivery;
      logRange =
          LOG_RANGE_AT_NO_OVERLAP - LOG_RANGE_PER_OVERLAP * overlap + LOG_RANGE_PER_LOSS * loss;
      variance =
          deviation
              * deviation
              * (hasOverlap ? 1 : 2)
              * (1 + VARIANCE_PER_UTILIZATION * utilization);
    }
    variance += DEVIATION_PER_SILENT_S * silenceS * DEVIATION_PER_SILENT_S * silenceS;
  }

  boolean hasSignal() {
    return signalWeight > 0;
  }

  /** Returns the share of the recent beacons that arrived, without allowing for collisions. */
  double getDelivery() {
    return Math.min(MAX_DELIVERY, delivery);
  }

  double getSilenceS() {
    return silenceS;
  }

  /** Returns the natural logarithm of the nominal range in metres. */
  double getLogRange() {
    return logRange;
  }

  /** Returns the variance of {@link #getLogRange}. */
  double getVariance() {
    return variance;
  }
}
