package org.guardmesh.core.service.location;

import java.util.List;
import org.guardmesh.core.platform.Position;
import org.jspecify.annotations.Nullable;

/**
 * Computes the posterior distribution of a position on one level, on a grid around the best of a
 * few starting points. The prior is flat, plus a peak at the device's post. Each range has a
 * Student's t error, so that a wall or a wrong neighbor costs little.
 */
final class PositionSolver {
  /** The squared 90% radius of a circular normal distribution, over its variance on one axis. */
  static final double SQUARED_RADIUS_PER_VARIANCE = 4.6;

  /** A floor attenuates by about 13 dB, as does this increase of the distance's logarithm. */
  static final double LOG_RANGE_PER_LEVEL = 0.85;

  static final double DEGREES_OF_FREEDOM = 4;
  static final double MAX_SQUARED_ERROR = 9;

  /** The grid is a disc with this many steps from its center to its edge. */
  private static final int GRID_RADIUS = 4;

  private static final double MIN_STEP_M = 1.5;
  private static final double MAX_GRID_RADII = 1.5;
  private static final int MIN_UNAMBIGUOUS_COUNT = 4;
  private static final int SEED_COUNT = 4;
  private static final double MIN_LOG_WEIGHT = -9;

  /** Samples the area in which a guard at the post patrols. */
  private static final double[][] POST_OFFSETS_M = {
    {0, 0}, {2.3, 0}, {-2.3, 0}, {0, 2.3}, {0, -2.3}
  };

  private static final double POST_SAMPLE_VARIANCE = 2;

  /**
   * The result for one level.
   *
   * @param variance that of each coordinate, if the references' errors are independent
   * @param anchorVariance the same, from the anchors alone
   * @param inheritedRadiusM the weighted mean radius of the references, with 0 for an anchor
   * @param misfit the mean squared error of the ranges, in units of their variance
   * @param postCost by how much the anchors' log-likelihood is lower at the post than at its best
   * @param logEvidence compares the results for different levels
   */
  record Solution(
      Position position,
      double variance,
      double anchorVariance,
      double inheritedRadiusM,
      double misfit,
      double postCost,
      double logEvidence) {}

  private final int level;
  private final int anchorCount;
  private final double[] xsM;
  private final double[] ysM;

  /** What height and uncertainty add to each squared distance. */
  private final double[] squaredOffsets;

  private final double[] logRanges;
  private final double[] precisions;
  private double minRangeM = Double.POSITIVE_INFINITY;
  private double information;
  private double anchorInformation = 1e-3;
  private double weightedRadiusSumM;

  // The anchors' part of the last cost, and its minimum over all points so far.
  private double anchorCost;
  private double minAnchorCost = Double.POSITIVE_INFINITY;

  // The best starting point, and the posterior's moments relative to it.
  private double centerXM;
  private double centerYM;
  private double centerCost = Double.POSITIVE_INFINITY;
  private double mass;
  private double sumXM;
  private double sumYM;
  private double sumOfSquares;

  /** Prepares one {@link #solve}. The first {@code anchorCount} references are anchors. */
  PositionSolver(List<Reference> references, int anchorCount, int level) {
    this.level = level;
    this.anchorCount = anchorCount;
    int count = references.size();
    xsM = new double[count];
    ysM = new double[count];
    squaredOffsets = new double[count];
    logRanges = new double[count];
    precisions = new double[count];
    for (int index = 0; index < count; index++) {
      addReference(index, references.get(index));
    }
  }

  /**
   * Solves for the position.
   *
   * @param postAreaM2 the area elsewhere that has the same prior probability as {@code post}
   * @param previous the last estimate, if any, with {@code previousRadiusM}
   */
  Solution solve(
      Position post, double postAreaM2, @Nullable Position previous, double previousRadiusM) {
    trySeed(post.xM(), post.yM());
    if (previous != null) {
      trySeed(previous.xM(), previous.yM());
    }
    for (int index = 0; index < xsM.length; index++) {
      if ((index < anchorCount ? index : index - anchorCount) < SEED_COUNT) {
        trySeed(xsM[index] + 1, ysM[index] + 1);
      }
    }
    // With few references, the grid must hold a whole ring around the nearest one.
    double gridRadiusM =
        xsM.length < MIN_UNAMBIGUOUS_COUNT
            ? 2 * minRangeM
            : Math.min(2 * minRangeM, MAX_GRID_RADII * previousRadiusM);
    sampleGrid(Math.max(MIN_STEP_M, gridRadiusM / GRID_RADIUS));
    double postCost = Double.POSITIVE_INFINITY;
    if (level == post.level()) {
      for (double[] offsetM : POST_OFFSETS_M) {
        addSample(
            post.xM() + offsetM[0] - centerXM,
            post.yM() + offsetM[1] - centerYM,
            postAreaM2 / POST_OFFSETS_M.length,
            POST_SAMPLE_VARIANCE);
        postCost = Math.min(postCost, anchorCost);
      }
    }
    double dxM = sumXM / mass;
    double dyM = sumYM / mass;
    Position mean = new Position(centerXM + dxM, centerYM + dyM, level);
    return new Solution(
        mean,
        Math.max(0, sumOfSquares / mass - dxM * dxM - dyM * dyM) / 2,
        2 / anchorInformation,
        weightedRadiusSumM / information,
        computeMisfit(mean),
        postCost - minAnchorCost,
        FastLog.log(mass) - centerCost);
  }

  /** Returns by how much the logarithm of a reference's distance exceeds that of its range. */
  double computeResidual(int index, double xM, double yM) {
    double dxM = xsM[index] - xM;
    double dyM = ysM[index] - yM;
    return FastLog.log(dxM * dxM + dyM * dyM + squaredOffsets[index]) / 2 - logRanges[index];
  }

  private void addReference(int index, Reference reference) {
    int levelCount = reference.countLevelsFrom(level);
    double positionVariance = reference.getPositionVariance();
    double rangeM = StrictMath.exp(reference.logRange() - LOG_RANGE_PER_LEVEL * levelCount);
    double squaredRange = rangeM * rangeM + positionVariance;
    xsM[index] = reference.position().xM();
    ysM[index] = reference.position().yM();
    squaredOffsets[index] = reference.getSquaredOffset(level);
    logRanges[index] = FastLog.log(squaredRange) / 2;
    precisions[index] = 1 / (reference.variance() + positionVariance / squaredRange);
    minRangeM = Math.min(minRangeM, rangeM + reference.radiusM() / 2);
    double weight = precisions[index] / squaredRange;
    information += weight;
    if (index < anchorCount) {
      anchorInformation += weight;
    } else {
      weightedRadiusSumM += weight * reference.radiusM();
    }
  }

  private void trySeed(double xM, double yM) {
    double cost = computeCost(xM, yM);
    if (cost < centerCost) {
      centerCost = cost;
      centerXM = xM;
      centerYM = yM;
    }
  }

  private void sampleGrid(double stepM) {
    for (int column = -GRID_RADIUS; column <= GRID_RADIUS; column++) {
      for (int row = -GRID_RADIUS; row <= GRID_RADIUS; row++) {
        if (column * column + row * row <= GRID_RADIUS * (GRID_RADIUS + 1)) {
          addSample(column * stepM, row * stepM, stepM * stepM, stepM * stepM / 6);
        }
      }
    }
  }

  /** Adds a cell at an offset from the center, with its own mean squared radius. */
  private void addSample(double dxM, double dyM, double areaM2, double cellVariance) {
    double logWeight = centerCost - computeCost(centerXM + dxM, centerYM + dyM);
    if (logWeight > MIN_LOG_WEIGHT) {
      double weight = areaM2 * StrictMath.exp(Math.min(Float.MAX_EXPONENT, logWeight));
      mass += weight;
      sumXM += weight * dxM;
      sumYM += weight * dyM;
      sumOfSquares += weight * (dxM * dxM + dyM * dyM + cellVariance);
    }
  }

  /** Returns the negative log-likelihood of a point. */
  private double computeCost(double xM, double yM) {
    anchorCost = computePartialCost(0, anchorCount, xM, yM);
    minAnchorCost = Math.min(minAnchorCost, anchorCost);
    return anchorCost + computePartialCost(anchorCount, xsM.length, xM, yM);
  }

  private double computePartialCost(int startIndex, int endIndex, double xM, double yM) {
    double product = 1;
    for (int index = startIndex; index < endIndex; index++) {
      double residual = computeResidual(index, xM, yM);
      product *= 1 + residual * residual * precisions[index] * (1 / DEGREES_OF_FREEDOM);
    }
    // An overflow gives the logarithm of the largest number, which is as good here.
    return FastLog.log(product) * (DEGREES_OF_FREEDOM + 1) / 2;
  }

  private double computeMisfit(Position point) {
    double sum = 0;
    for (int index = 0; index < xsM.length; index++) {
      double residual = computeResidual(index, point.xM(), point.yM());
      sum += Math.min(MAX_SQUARED_ERROR, residual * residual * precisions[index]);
    }
    return sum / xsM.length;
  }
}
