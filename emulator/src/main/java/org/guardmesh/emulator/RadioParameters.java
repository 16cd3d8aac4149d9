package org.guardmesh.emulator;

/**
 * The ideal profile: a disc radio with opaque walls, and no interference beyond its sense range.
 *
 * @param rangeM the distance up to which a frame can be decoded
 * @param senseRangeM the distance up to which a frame defers and interferes; a value below {@code
 *     rangeM} acts as {@code rangeM}
 * @param baseLoss the loss probability up to 0.7 x {@code rangeM}
 * @param edgeLoss the loss probability at {@code rangeM}
 * @param shadowMs the mean duration of a pair's blocked state
 * @param shadowShare the share of time for which a pair is blocked
 * @param oneWayShare the share of pairs that decode in one direction only
 * @param levelLossDb each level between two radios lengthens their distance by the factor that has
 *     this loss on the field profile
 * @param signals whether stations can read their queue lengths and channel busy time
 */
public record RadioParameters(
    double rangeM,
    double senseRangeM,
    double baseLoss,
    double edgeLoss,
    double shadowMs,
    double shadowShare,
    double oneWayShare,
    double levelLossDb,
    boolean signals)
    implements RadioProfile {
  public static final RadioParameters DEFAULTS =
      new RadioParameters(25, 25, 0.02, 0.5, 200, 0.02, 0.02, DEFAULT_LEVEL_LOSS_DB, true);

  private static final double BASE_LOSS_RANGE_SHARE = 0.7;

  /** Returns the loss probability over a clear path of {@code distanceM}, at most the range. */
  double getLoss(double distanceM) {
    double excess = (distanceM / rangeM - BASE_LOSS_RANGE_SHARE) / (1 - BASE_LOSS_RANGE_SHARE);
    return baseLoss + (edgeLoss - baseLoss) * Math.max(excess, 0);
  }

  @Override
  public double computeSenseRangeM() {
    return Math.max(rangeM, senseRangeM);
  }

  @Override
  public double computeInterferenceRangeM() {
    return computeSenseRangeM();
  }
}
