package org.guardmesh.core.service.location;

import org.guardmesh.core.platform.Position;

/**
 * A neighbor whose position is known, and the measured range to it.
 *
 * @param depth see {@link LocationAdvert#depth}
 * @param logRange the natural logarithm of the range in metres
 * @param variance that of {@code logRange}
 * @param delivery the share of its recent beacons that arrived
 */
record Reference(
    Position position,
    double radiusM,
    int depth,
    double logRange,
    double variance,
    double delivery) {
  private static final double LEVEL_HEIGHT_M = 4;

  int countLevelsFrom(int level) {
    return Math.abs(position.level() - level);
  }

  double getPositionVariance() {
    return radiusM * radiusM / PositionSolver.SQUARED_RADIUS_PER_VARIANCE;
  }

  /**
   * Returns what height and uncertainty add to the squared distance from a point on {@code level}.
   */
  double getSquaredOffset(int level) {
    double heightM = LEVEL_HEIGHT_M * countLevelsFrom(level);
    return 1 + heightM * heightM + getPositionVariance();
  }
}
