package org.guardmesh.core.service.location;

import java.util.ArrayDeque;
import org.guardmesh.core.platform.Position;

/** Fits a straight course at constant speed to a device's recent estimates. */
final class VelocityEstimator {
  private static final double WINDOW_S = 10.5;
  private static final int MIN_SAMPLE_COUNT = 6;

  /** A patrol around a post and the estimates' noise rarely give a higher speed. */
  private static final double MIN_SPEED_MPS = 0.8;

  /** A course explains at least this share of the positions' variance. A jump explains less. */
  private static final double MIN_EXPLAINED_SHARE = 0.8;

  private record Sample(double timeS, Position position) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** Adds an estimate, and returns the velocity, which is zero unless the course is clear. */
  Velocity addSample(double timeS, Position position) {
    samples.add(new Sample(timeS, position));
    while (timeS - samples.element().timeS() > WINDOW_S) {
      samples.remove();
    }
    int count = samples.size();
    double meanTimeS = 0;
    double meanXM = 0;
    double meanYM = 0;
    for (Sample sample : samples) {
      meanTimeS += sample.timeS() / count;
      meanXM += sample.position().xM() / count;
      meanYM += sample.position().yM() / count;
    }
    double timeVariation = 0;
    double positionVariation = 0;
    double xCovariation = 0;
    double yCovariation = 0;
    for (Sample sample : samples) {
      double offsetS = sample.timeS() - meanTimeS;
      double dxM = sample.position().xM() - meanXM;
      double dyM = sample.position().yM() - meanYM;
      timeVariation += offsetS * offsetS;
      positionVariation += dxM * dxM + dyM * dyM;
      xCovariation += offsetS * dxM;
      yCovariation += offsetS * dyM;
    }
    Velocity velocity = new Velocity(xCovariation / timeVariation, yCovariation / timeVariation);
    double speedMps = velocity.getSpeedMps();
    return count >= MIN_SAMPLE_COUNT
            && speedMps >= MIN_SPEED_MPS
            && speedMps * speedMps * timeVariation >= MIN_EXPLAINED_SHARE * positionVariation
        ? velocity
        : Velocity.ZERO;
  }
}
