package org.guardmesh.core.service.location;

import java.util.List;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.location.PositionSolver.Solution;
import org.jspecify.annotations.Nullable;

/**
 * Locates a device on one level without signal strength. It fits the position and the radio's
 * <em>reach</em>, the distance at which half of the beacons arrive, to each reference's delivery
 * ratio. Collisions shorten the reach in every direction, so they move the position little.
 *
 * <p>The method is Gauss-Newton with Student's t errors. The constants are from
 * journal/design/location.md.
 */
final class DeliverySolver {
  private static final double NOMINAL_REACH_M = 21;
  private static final double LOG_REACH_PER_UTILIZATION = 0.3;

  /** The inverse variance of the calibrated reach's logarithm. */
  private static final double REACH_PRECISION = 25;

  /** Early beacons take a short link's ratio above 1. */
  private static final double MAX_DELIVERY = 1.05;

  private static final double DELIVERY_PER_UTILIZATION = 0.2;

  /** A distant device is a reference only because one of its beacons has arrived. */
  private static final double MIN_DELIVERY = 0.03;

  /** Beyond the reach, the delivery falls with this power of the distance. */
  private static final double DELIVERY_EXPONENT = 3;

  private static final double DISTANCE_FACTOR_PER_LEVEL =
      StrictMath.exp(PositionSolver.LOG_RANGE_PER_LEVEL);

  // A ratio varies like the mean of this many beacons, plus a constant.
  private static final double SAMPLE_COUNT = 6;
  private static final double MIN_VARIANCE = 0.02;

  private static final int ITERATION_COUNT = 3;

  /** The variance on each axis of a guard who patrols around the post. */
  private static final double PATROL_VARIANCE = 4;

  private final List<Reference> references;
  private final int level;
  private final double priorLogReach;
  private final double deliverySpan;

  // The position's prior is the references' weighted centroid, with the reach as its deviation.
  private double centroidXM;
  private double centroidYM;
  private final double centroidPrecision;

  /** The normal equations at one point. The suffix R is the reach's logarithm. */
  private static final class Equations {
    double matrixXX;
    double matrixXY;
    double matrixYY;
    double matrixXR;
    double matrixYR;
    double matrixRR;
    double vectorX;
    double vectorY;
    double vectorR;
    double cost;
    double misfit;
  }

  /** Prepares for {@code references}, which are not empty, with the scale of {@link Locator}. */
  DeliverySolver(List<Reference> references, int level, double logScale, double utilization) {
    this.references = references;
    this.level = level;
    priorLogReach =
        StrictMath.log(NOMINAL_REACH_M) + logScale - LOG_REACH_PER_UTILIZATION * utilization;
    deliverySpan = MAX_DELIVERY - DELIVERY_PER_UTILIZATION * utilization - MIN_DELIVERY;
    centroidPrecision = StrictMath.exp(-2 * priorLogReach);
    double weightSum = 0;
    for (Reference reference : references) {
      double weight = reference.delivery() * reference.delivery() + MIN_DELIVERY * MIN_DELIVERY;
      weightSum += weight;
      centroidXM += weight * reference.position().xM();
      centroidYM += weight * reference.position().yM();
    }
    centroidXM /= weightSum;
    centroidYM /= weightSum;
  }

  /** Solves for the position. {@link PositionSolver#solve} describes the parameters. */
  Solution solve(Position post, double postAreaM2, @Nullable Position previous) {
    Position point = new Position(centroidXM, centroidYM, level);
    if (previous != null && previous.getDistanceM(point) < StrictMath.exp(priorLogReach)) {
      point = previous;
    }
    double logReach = priorLogReach;
    for (int iteration = 1; ; iteration++) {
      Equations sums = linearize(point.xM(), point.yM(), logReach);
      // The reach is eliminated, so that the covariance includes its uncertainty.
      double reachShareX = sums.matrixXR / sums.matrixRR;
      double reachShareY = sums.matrixYR / sums.matrixRR;
      SymmetricMatrix covariance =
          new SymmetricMatrix(
                  sums.matrixXX - reachShareX * sums.matrixXR,
                  sums.matrixXY - reachShareX * sums.matrixYR,
                  sums.matrixYY - reachShareY * sums.matrixYR)
              .invert();
      double vectorX = sums.vectorX - reachShareX * sums.vectorR;
      double vectorY = sums.vectorY - reachShareY * sums.vectorR;
      double stepXM = covariance.xx() * vectorX + covariance.xy() * vectorY;
      double stepYM = covariance.xy() * vectorX + covariance.yy() * vectorY;
      point = new Position(point.xM() + stepXM, point.yM() + stepYM, level);
      logReach += sums.vectorR / sums.matrixRR - reachShareX * stepXM - reachShareY * stepYM;
      if (iteration == ITERATION_COUNT) {
        return applyPostPrior(point, covariance, sums, post, postAreaM2);
      }
    }
  }

  /** Returns by how much the reach's logarithm exceeds the expected one, at {@code origin}. */
  double estimateScaleError(Position origin) {
    Equations sums = linearize(origin.xM(), origin.yM(), priorLogReach);
    return sums.vectorR / sums.matrixRR;
  }

  private Solution applyPostPrior(
      Position point, SymmetricMatrix covariance, Equations sums, Position post, double areaM2) {
    SymmetricMatrix precision =
        new SymmetricMatrix(
                covariance.xx() + PATROL_VARIANCE,
                covariance.xy(),
                covariance.yy() + PATROL_VARIANCE)
            .invert();
    double dxM = post.xM() - point.xM();
    double dyM = post.yM() - point.yM();
    double postCost =
        level == post.level() ? precision.getQuadraticForm(dxM, dyM) / 2 : Double.POSITIVE_INFINITY;
    double postOdds =
        areaM2 * StrictMath.exp(-postCost) * Math.sqrt(precision.getDeterminant()) / (2 * Math.PI);
    double postShare = postOdds / (1 + postOdds);
    double variance = (covariance.xx() + covariance.yy()) / 2;
    return new Solution(
        new Position(point.xM() + postShare * dxM, point.yM() + postShare * dyM, level),
        variance,
        variance,
        0,
        sums.misfit,
        postCost,
        -sums.cost);
  }

  private Equations linearize(double xM, double yM, double logReach) {
    Equations sums = new Equations();
    sums.matrixXX = centroidPrecision;
    sums.matrixYY = centroidPrecision;
    sums.matrixRR = REACH_PRECISION;
    sums.vectorX = centroidPrecision * (centroidXM - xM);
    sums.vectorY = centroidPrecision * (centroidYM - yM);
    sums.vectorR = REACH_PRECISION * (priorLogReach - logReach);
    sums.cost = sums.vectorR * (priorLogReach - logReach) / 2;
    double reachM = StrictMath.exp(logReach);
    for (Reference reference : references) {
      double dxM = xM - reference.position().xM();
      double dyM = yM - reference.position().yM();
      double squaredDistance = dxM * dxM + dyM * dyM + reference.getSquaredOffset(level);
      double ratio = Math.sqrt(squaredDistance) / reachM;
      for (int count = reference.countLevelsFrom(level); count > 0; count--) {
        ratio *= DISTANCE_FACTOR_PER_LEVEL;
      }
      double share = 1 / (1 + ratio * ratio * ratio);
      double expected = MIN_DELIVERY + deliverySpan * share;
      double variance = MIN_VARIANCE + Math.max(0, expected * (1 - expected)) / SAMPLE_COUNT;
      double residual = reference.delivery() - expected;
      double squaredError = residual * residual / variance;
      double tail = 1 + squaredError / PositionSolver.DEGREES_OF_FREEDOM;
      double weight = (1 + 1 / PositionSolver.DEGREES_OF_FREEDOM) / (tail * variance);
      double slopeR = DELIVERY_EXPONENT * deliverySpan * share * (1 - share);
      double slopeX = -slopeR * dxM / squaredDistance;
      double slopeY = -slopeR * dyM / squaredDistance;
      sums.matrixXX += weight * slopeX * slopeX;
      sums.matrixXY += weight * slopeX * slopeY;
      sums.matrixYY += weight * slopeY * slopeY;
      sums.matrixXR += weight * slopeX * slopeR;
      sums.matrixYR += weight * slopeY * slopeR;
      sums.matrixRR += weight * slopeR * slopeR;
      sums.vectorX += weight * slopeX * residual;
      sums.vectorY += weight * slopeY * residual;
      sums.vectorR += weight * slopeR * residual;
      sums.cost +=
          ((PositionSolver.DEGREES_OF_FREEDOM + 1) * FastLog.log(tail) + FastLog.log(variance)) / 2;
      sums.misfit += Math.min(PositionSolver.MAX_SQUARED_ERROR, squaredError) / references.size();
    }
    return sums;
  }

  private record SymmetricMatrix(double xx, double xy, double yy) {
    double getDeterminant() {
      return xx * yy - xy * xy;
    }

    double getQuadraticForm(double x, double y) {
      return xx * x * x + 2 * xy * x * y + yy * y * y;
    }

    SymmetricMatrix invert() {
      double determinant = getDeterminant();
      return new SymmetricMatrix(yy / determinant, -xy / determinant, xx / determinant);
    }
  }
}
