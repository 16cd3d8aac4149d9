package org.guardmesh.core.airtime;

/** The recent mean of the delays that chunks have had at the forwarders in range. */
final class DelayAverage {
  private static final double TIME_CONSTANT_US = 400_000;

  /** Keeps one chunk behind a broken link from standing for many. */
  private static final double MAX_DELAY_US = 140_000;

  /** The mean includes this many samples of 0, so that a few late chunks prove nothing. */
  private static final double PRIOR_SAMPLE_COUNT = 6;

  private double sumUs;
  private double sampleCount;

  double getUs() {
    return sumUs / (sampleCount + PRIOR_SAMPLE_COUNT);
  }

  void add(double delayUs) {
    sumUs += Math.min(delayUs, MAX_DELAY_US);
    sampleCount++;
  }

  void decay(double elapsedUs) {
    double retainedShare = TIME_CONSTANT_US / (elapsedUs + TIME_CONSTANT_US);
    sumUs *= retainedShare;
    sampleCount *= retainedShare;
  }
}
