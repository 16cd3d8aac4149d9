package org.guardmesh.core.link;

/** The maximum of a series of counts, each of which decays exponentially with its age. */
final class DecayingMaximum {
  private static final double TIME_CONSTANT_US = 10_000_000;

  private double maximum;
  private long updatedUs;

  void addSample(int count, long nowUs) {
    double decay = StrictMath.exp(Math.min(0, updatedUs - nowUs) / TIME_CONSTANT_US);
    maximum = Math.max(count, maximum * decay);
    updatedUs = nowUs;
  }

  /** Returns the maximum at the time of the last sample. */
  int getValue() {
    return (int) maximum;
  }
}
