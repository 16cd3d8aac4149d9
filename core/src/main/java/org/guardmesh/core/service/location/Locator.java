package org.guardmesh.core.service.location;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.location.PositionSolver.Solution;
import org.jspecify.annotations.Nullable;

/**
 * Estimates one device's position from its neighbors' adverts and ranges, and decides whether the
 * device is an <em>anchor</em>: at its post, so that others can rely on that.
 *
 * <p>A device is an anchor of depth 0 if the posts of its nearest neighbors fit their ranges, which
 * rests on nobody's belief. Among many displaced guards, it is an anchor if other anchors place it
 * at its post, and its depth is one more than theirs. A group that only confirms itself therefore
 * counts its depths up, and drops out. The constants are from journal/design/location.md.
 */
final class Locator {
  /** An estimate with a greater radius is no use to anybody. */
  private static final double MAX_RADIUS_M = 100;

  /** The nearest neighbors that vote on a post, if they were heard within the next constant. */
  private static final int VOTER_COUNT = 10;

  private static final double MAX_VOTER_SILENCE_S = 3;
  private static final int MIN_VOTE_COUNT = 2;
  private static final double MIN_VOTE_SHARE = 0.8;

  /** A post fits a range that is this many deviations too short, after a patrol towards it. */
  private static final double MAX_DEVIATION_COUNT = 1.7;

  private static final double PATROL_RADIUS_M = 3;

  /** A roster without coordinates gives every device the same post. */
  private static final double MIN_POST_DISTANCE_M = 0.5;

  /** Other estimates sharpen this one, unless their radius is this many times greater. */
  private static final double MAX_RADIUS_FACTOR = 2;

  private static final int MAX_ESTIMATE_COUNT = 5;

  /** Without signal strength, other estimates only add their bias to this many anchors. */
  private static final int MIN_UNAIDED_ANCHOR_COUNT = 4;

  /** The logarithm of a typical range, to which the scale applies unchanged. */
  private static final double TYPICAL_LOG_RANGE = 2.7;

  // See postAreaM2 of PositionSolver.solve.
  private static final double ANCHOR_POST_AREA_M2 = 300;
  private static final double POST_AREA_M2 = 100;

  /** The log-likelihood that another level must gain over the post's. */
  private static final double OTHER_LEVEL_COST = 3;

  private static final double POST_COST_GAIN = 0.2;

  /** One update counts as at most this many times the limit of the mean. */
  private static final double MAX_POST_COST_FACTOR = 4;

  // The terms of the radius, beyond the posterior's own spread.
  private static final double RADIUS_PER_DEVIATION = 2.4;
  private static final double USUAL_MISFIT = 0.8;
  private static final double INHERITED_RADIUS_SHARE = 0.4;
  private static final double ANCHOR_VARIANCE_SHARE = 0.25;
  private static final double RADIUS_PER_UTILIZATION = 0.2;

  // On a busy channel, collisions from one side skew the losses for seconds. The previous
  // estimate's
  // weight therefore rises to this maximum, over this span of utilization.
  private static final double MAX_RETENTION = 0.8;
  private static final double MIN_RETENTION_UTILIZATION = 0.4;
  private static final double RETENTION_UTILIZATION_SPAN = 0.4;

  private static final int MIN_CALIBRATION_COUNT = 4;

  /** At a venue's edge, an estimate and a scale that is learned from it would drift together. */
  private static final int MAX_UNCONFIRMED_CALIBRATION_COUNT = 8;

  private static final double MAX_CALIBRATION_RADIUS_M = 10;
  private static final double MAX_CALIBRATION_RESIDUAL = 0.9;

  /** The mean residual at which estimates drift neither into nor out of a venue. */
  private static final double CALIBRATION_BIAS = 0.07;

  private static final double MAX_LOG_SCALE = 1;

  /**
   * What depends on the radio's measurements.
   *
   * @param maxAnchorCount the distant anchors outvote a group of false ones in a crowd
   * @param maxPostCost the limit of an anchor's mean {@link Solution#postCost}
   * @param minRadiusM the error that no number of neighbors removes, in the nominal venue
   * @param crowdFactor the radius's relative increase if no voter is an anchor
   * @param minCalibrationGain the weight of one update in the scale, once that has converged
   * @param scaleSlope the scale's relative increase for each unit of a range's logarithm, because
   *     another path-loss exponent changes long ranges most
   */
  private record Mode(
      int minNeighborCount,
      int maxAnchorCount,
      double maxPostCost,
      double minRadiusM,
      double crowdFactor,
      double minCalibrationGain,
      double scaleSlope) {}

  private static final Mode WITH_SIGNAL = new Mode(1, 100, 3.5, 2.2, 0.2, 0.05, 0.4);

  /**
   * Only the distant neighbors lose beacons, so a few neighbors say little, and the nearest 100
   * would be those whose beacons were lucky.
   */
  private static final Mode WITHOUT_SIGNAL = new Mode(6, Integer.MAX_VALUE, 5, 3.2, 0.8, 0.2, 0);

  private final Position post;
  private @Nullable Position position;
  private double radiusM = Double.POSITIVE_INFINITY;
  private int depth = LocationAdvert.NO_ANCHOR;
  private double meanPostCost;

  /** The logarithm of this venue's and this radio's distances over the nominal ones. */
  private double logScale;

  private int calibrationCount;

  Locator(Position post) {
    this.post = post;
  }

  Position getPost() {
    return post;
  }

  @Nullable Position findPosition() {
    return position;
  }

  double getRadiusM() {
    return radiusM;
  }

  @Nullable LocationAdvert createAdvert() {
    if (depth < LocationAdvert.NO_ANCHOR) {
      return LocationAdvert.createAtPost(depth);
    }
    return position == null ? null : new LocationAdvert(depth, position, (int) Math.round(radiusM));
  }

  static boolean hasSignal(List<RangeEstimator> neighbors) {
    return !neighbors.isEmpty() && neighbors.get(0).hasSignal();
  }

  /** Updates the estimate from {@code neighbors}, which are in ascending order of range. */
  void update(List<RangeEstimator> neighbors, double utilization) {
    Mode mode = hasSignal(neighbors) ? WITH_SIGNAL : WITHOUT_SIGNAL;
    List<RangeEstimator> voters = selectVoters(neighbors);
    boolean isPostConfirmed = isPostConfirmedBy(voters);
    List<Reference> anchors = new ArrayList<>();
    List<Reference> references = selectReferences(neighbors, mode, anchors);
    if (references.isEmpty() || neighbors.size() < mode.minNeighborCount()) {
      clearPosition();
      depth = isPostConfirmed ? 0 : LocationAdvert.NO_ANCHOR;
      return;
    }
    Position previous = position;
    Solution solution = solveBestLevel(references, anchors.size(), mode, utilization);
    position = solution.position();
    radiusM = computeRadiusM(solution, mode, voters, utilization);
    double postCost = Math.min(MAX_POST_COST_FACTOR * mode.maxPostCost(), solution.postCost());
    meanPostCost += POST_COST_GAIN * (postCost - meanPostCost);
    boolean isAtPost =
        meanPostCost < mode.maxPostCost()
            && position.level() == post.level()
            && position.getDistanceM(post) < PATROL_RADIUS_M + radiusM;
    int supportedDepth = isAtPost ? findSupportedDepth(anchors) : LocationAdvert.NO_ANCHOR;
    boolean isUncontradicted =
        supportedDepth < LocationAdvert.NO_ANCHOR || anchors.size() < MIN_VOTE_COUNT;
    depth = isPostConfirmed && isUncontradicted ? 0 : supportedDepth;
    if (isPostConfirmed && position.level() == post.level()) {
      calibrate(anchors, post, mode, utilization);
    } else if (calibrationCount < MAX_UNCONFIRMED_CALIBRATION_COUNT
        && radiusM < MAX_CALIBRATION_RADIUS_M) {
      calibrate(anchors, position, mode, utilization);
    }
    if (radiusM > MAX_RADIUS_M) {
      clearPosition();
    } else if (mode.equals(WITHOUT_SIGNAL)) {
      if (depth == LocationAdvert.NO_ANCHOR) {
        position = CrowdPrior.applyPrior(position, neighbors);
      }
      position = previous == null ? position : smoothPosition(position, previous, utilization);
    }
  }

  private static Position smoothPosition(Position next, Position previous, double utilization) {
    double share = (utilization - MIN_RETENTION_UTILIZATION) / RETENTION_UTILIZATION_SPAN;
    double retention = MAX_RETENTION * Math.max(0, Math.min(1, share));
    return new Position(
        next.xM() + retention * (previous.xM() - next.xM()),
        next.yM() + retention * (previous.yM() - next.yM()),
        next.level());
  }

  private void clearPosition() {
    position = null;
    radiusM = Double.POSITIVE_INFINITY;
  }

  private List<RangeEstimator> selectVoters(List<RangeEstimator> neighbors) {
    List<RangeEstimator> voters = new ArrayList<>();
    for (int index = 0; index < neighbors.size() && voters.size() < VOTER_COUNT; index++) {
      RangeEstimator neighbor = neighbors.get(index);
      if (neighbor.getSilenceS() < MAX_VOTER_SILENCE_S
          && computeDistanceM(neighbor.post) >= MIN_POST_DISTANCE_M) {
        voters.add(neighbor);
      }
    }
    return voters;
  }

  private boolean isPostConfirmedBy(List<RangeEstimator> voters) {
    int voteCount = 0;
    for (RangeEstimator voter : voters) {
      voteCount +=
          fitsPost(voter.post, voter.getLogRange() + logScale, voter.getVariance()) ? 1 : 0;
    }
    return voteCount >= MIN_VOTE_COUNT && voteCount >= MIN_VOTE_SHARE * voters.size();
  }

  /** Returns whether {@code other} is near enough to the post. A wall can lengthen any range. */
  private boolean fitsPost(Position other, double logRange, double variance) {
    double distanceM = Math.max(1, computeDistanceM(other) - PATROL_RADIUS_M);
    return FastLog.log(distanceM) - logRange < MAX_DEVIATION_COUNT * Math.sqrt(variance);
  }

  private double computeDistanceM(Position other) {
    double dxM = other.xM() - post.xM();
    double dyM = other.yM() - post.yM();
    return Math.sqrt(dxM * dxM + dyM * dyM);
  }

  /** Fills {@code anchors}, and returns them followed by the nearest useful estimates. */
  private List<Reference> selectReferences(
      List<RangeEstimator> neighbors, Mode mode, List<Reference> anchors) {
    List<Reference> estimates = new ArrayList<>();
    for (RangeEstimator neighbor : neighbors) {
      LocationAdvert advert = neighbor.advert;
      if (advert == null) {
        continue;
      }
      if (advert.isAnchor() && advert.depth() <= depth) {
        if (anchors.size() < mode.maxAnchorCount()) {
          anchors.add(createReference(neighbor, advert, mode));
        }
      } else if (estimates.size() < MAX_ESTIMATE_COUNT
          && advert.radiusM() < MAX_RADIUS_FACTOR * radiusM
          && neighbor.getSilenceS() < MAX_VOTER_SILENCE_S) {
        estimates.add(createReference(neighbor, advert, mode));
      }
    }
    if (mode.equals(WITHOUT_SIGNAL) && anchors.size() >= MIN_UNAIDED_ANCHOR_COUNT) {
      return anchors;
    }
    estimates.addAll(0, anchors);
    return estimates;
  }

  private Reference createReference(RangeEstimator neighbor, LocationAdvert advert, Mode mode) {
    double logRange = neighbor.getLogRange();
    return new Reference(
        advert.position() == null ? neighbor.post : advert.position(),
        advert.radiusM(),
        advert.depth(),
        logRange + logScale * (1 + mode.scaleSlope() * (logRange - TYPICAL_LOG_RANGE)),
        neighbor.getVariance(),
        neighbor.getDelivery());
  }

  private Solution solveBestLevel(
      List<Reference> references, int anchorCount, Mode mode, double utilization) {
    TreeSet<Integer> levels = new TreeSet<>();
    levels.add(post.level());
    for (int index = 0; index < Math.min(VOTER_COUNT, references.size()); index++) {
      levels.add(references.get(index).position().level());
    }
    double postAreaM2 = depth < LocationAdvert.NO_ANCHOR ? ANCHOR_POST_AREA_M2 : POST_AREA_M2;
    Solution best = null;
    double bestScore = Double.NEGATIVE_INFINITY;
    for (int level : levels) {
      Solution solution =
          mode.equals(WITH_SIGNAL)
              ? new PositionSolver(references, anchorCount, level)
                  .solve(post, postAreaM2, position, radiusM)
              : new DeliverySolver(references, level, logScale, utilization)
                  .solve(post, postAreaM2, position);
      double score = solution.logEvidence() - (level == post.level() ? 0 : OTHER_LEVEL_COST);
      if (score > bestScore) {
        best = solution;
        bestScore = score;
      }
    }
    return Objects.requireNonNull(best);
  }

  private double computeRadiusM(
      Solution solution, Mode mode, List<RangeEstimator> voters, double utilization) {
    double spreadFactor = RADIUS_PER_DEVIATION * Math.max(1, solution.misfit() / USUAL_MISFIT);
    double minRadiusM = mode.minRadiusM() * StrictMath.exp(logScale);
    double inheritedM = INHERITED_RADIUS_SHARE * solution.inheritedRadiusM();
    double squaredRadius =
        spreadFactor * spreadFactor * solution.variance()
            + minRadiusM * minRadiusM
            + inheritedM * inheritedM
            + ANCHOR_VARIANCE_SHARE
                * PositionSolver.SQUARED_RADIUS_PER_VARIANCE
                * solution.anchorVariance();
    int displacedCount = 0;
    for (RangeEstimator voter : voters) {
      displacedCount += voter.advert != null && voter.advert.isAnchor() ? 0 : 1;
    }
    return Math.sqrt(squaredRadius)
        * (1
            + (depth == 0 ? 0 : RADIUS_PER_UTILIZATION * utilization)
            + mode.crowdFactor() * displacedCount / Math.max(1, voters.size()));
  }

  /** Returns one more than the median depth of the nearest anchors, if they fit the post. */
  private int findSupportedDepth(List<Reference> anchors) {
    int voterCount = Math.min(VOTER_COUNT, anchors.size());
    int[] countsByDepth = new int[LocationAdvert.NO_ANCHOR];
    int voteCount = 0;
    for (Reference anchor : anchors.subList(0, voterCount)) {
      if (fitsPost(anchor.position(), anchor.logRange(), anchor.variance())) {
        countsByDepth[anchor.depth()]++;
        voteCount++;
      }
    }
    if (voteCount >= MIN_VOTE_SHARE * voterCount) {
      int count = 0;
      for (int anchorDepth = 0; anchorDepth < countsByDepth.length; anchorDepth++) {
        count += countsByDepth[anchorDepth];
        if (count >= MIN_VOTE_COUNT && 2 * count >= voteCount) {
          return anchorDepth + 1;
        }
      }
    }
    return LocationAdvert.NO_ANCHOR;
  }

  /** Learns the path loss of the venue and the error of this radio's readings, as one factor. */
  private void calibrate(List<Reference> anchors, Position origin, Mode mode, double utilization) {
    if (anchors.size() < MIN_CALIBRATION_COUNT) {
      return;
    }
    if (mode.equals(WITHOUT_SIGNAL)) {
      DeliverySolver solver = new DeliverySolver(anchors, origin.level(), logScale, utilization);
      correctScale(solver.estimateScaleError(origin), 1, mode);
      return;
    }
    PositionSolver solver = new PositionSolver(anchors, anchors.size(), origin.level());
    double residualSum = 0;
    int count = 0;
    for (int index = 0; index < anchors.size(); index++) {
      double residual = solver.computeResidual(index, origin.xM(), origin.yM());
      if (Math.abs(residual) < MAX_CALIBRATION_RESIDUAL) {
        residualSum += residual - CALIBRATION_BIAS;
        count++;
      }
    }
    if (count >= MIN_CALIBRATION_COUNT) {
      correctScale(residualSum, count, mode);
    }
  }

  private void correctScale(double errorSum, int errorCount, Mode mode) {
    calibrationCount++;
    logScale +=
        Math.max(mode.minCalibrationGain(), 1.0 / (calibrationCount + 1)) * errorSum / errorCount;
    logScale = Math.max(-MAX_LOG_SCALE, Math.min(MAX_LOG_SCALE, logScale));
  }
}
