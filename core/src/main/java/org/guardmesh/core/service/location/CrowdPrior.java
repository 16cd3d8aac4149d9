package org.guardmesh.core.service.location;

import java.util.List;
import org.guardmesh.core.platform.Position;

/**
 * Pools the estimates of a crowd. Without signal strength they scatter further than the crowd
 * extends, and their errors are largely independent, so their mean is better than any one.
 */
final class CrowdPrior {
  /**
   * The neighbors begin to be a crowd at this share of displaced ones, and are one at twice that.
   */
  private static final double MIN_CROWD_SHARE = 0.4;

  /** The mean's weight in a crowd. The rest keeps it tied to the anchors. */
  private static final double MAX_WEIGHT = 0.5;

  /** The mean of fewer estimates is no better than one. */
  private static final int MIN_ESTIMATE_COUNT = 20;

  private CrowdPrior() {}

  /** Returns {@code estimate}, moved towards the mean of the displaced neighbors on its level. */
  static Position applyPrior(Position estimate, List<RangeEstimator> neighbors) {
    int advertCount = 0;
    int estimateCount = 0;
    double offsetSumXM = 0;
    double offsetSumYM = 0;
    for (RangeEstimator neighbor : neighbors) {
      LocationAdvert advert = neighbor.advert;
      Position other = advert == null || advert.isAnchor() ? null : advert.position();
      advertCount += advert == null ? 0 : 1;
      if (other != null && other.level() == estimate.level()) {
        estimateCount++;
        offsetSumXM += other.xM() - estimate.xM();
        offsetSumYM += other.yM() - estimate.yM();
      }
    }
    if (estimateCount < Math.max(MIN_ESTIMATE_COUNT, MIN_CROWD_SHARE * advertCount)) {
      return estimate;
    }
    double weight = MAX_WEIGHT * Math.min(1, estimateCount / (MIN_CROWD_SHARE * advertCount) - 1);
    return new Position(
        estimate.xM() + weight * offsetSumXM / estimateCount,
        estimate.yM() + weight * offsetSumYM / estimateCount,
        estimate.level());
  }
}
