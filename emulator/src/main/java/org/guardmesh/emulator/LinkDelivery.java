package org.guardmesh.emulator;

import java.util.HashMap;
import java.util.Map;

/** The field profile's probability of a delivery on an idle channel, over shadowing and fading. */
public final class LinkDelivery {
  private static final double POWER_STEP_DB = 0.1;
  private static final double DEVIATION_STEP = 0.25;
  private static final int DEVIATION_STEP_COUNT = 20;

  private final double shadowSigmaDb;
  private final Fading fading;
  private final Map<Long, Double> probabilitiesByPowerStep = new HashMap<>();

  public LinkDelivery(FieldParameters radio) {
    shadowSigmaDb = radio.shadowSigmaDb();
    fading = new Fading(radio.nakagamiM());
  }

  public double computeProbability(double meanPowerDbm) {
    return probabilitiesByPowerStep.computeIfAbsent(
        Math.round(meanPowerDbm / POWER_STEP_DB), step -> integrateShadowing(step * POWER_STEP_DB));
  }

  /** Returns a mean power under which the probability is at most {@code probability}, above 0. */
  public double findMeanPowerDbm(double probability) {
    double powerDbm = FieldParameters.DETECTION_DBM;
    while (computeProbability(powerDbm) > probability) {
      powerDbm -= POWER_STEP_DB;
    }
    return powerDbm;
  }

  private double integrateShadowing(double meanPowerDbm) {
    double sum = 0;
    double weightSum = 0;
    for (int step = -DEVIATION_STEP_COUNT; step <= DEVIATION_STEP_COUNT; step++) {
      double deviation = step * DEVIATION_STEP;
      double weight = StrictMath.exp(-deviation * deviation / 2);
      double deficitDb = FieldParameters.DETECTION_DBM - meanPowerDbm - shadowSigmaDb * deviation;
      sum += weight * fading.computeSurvival(deficitDb);
      weightSum += weight;
    }
    return sum / weightSum;
  }
}
