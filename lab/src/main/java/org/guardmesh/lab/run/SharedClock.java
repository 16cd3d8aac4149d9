package org.guardmesh.lab.run;

/**
 * A host's reading of the first host's clock, on which the history is kept.
 *
 * <p>A round trip bounds the offset between the two clocks to within half its duration. The bound
 * widens with the sample's age, and a new sample replaces it if it is tighter.
 */
final class SharedClock {
  /** The largest assumed difference between the rates of two hosts' clocks. */
  private static final double MAX_DRIFT = 100e-6;

  private final boolean isFirstHost;
  private volatile long offsetUs;
  private volatile long epochUs;
  private volatile boolean hasEpoch;
  private long sampleTimeUs;
  private double sampleErrorUs = Double.POSITIVE_INFINITY;
  private double maxErrorUs;

  SharedClock(boolean isFirstHost) {
    this.isFirstHost = isFirstHost;
  }

  static long getLocalTimeUs() {
    return System.nanoTime() / 1000;
  }

  /** Returns the time since time 0 of the scenario. A correction can step it back. */
  long getTimeUs() {
    return getLocalTimeUs() + offsetUs - epochUs;
  }

  /** Sets the first host's clock reading at time 0, and starts to track the largest error. */
  synchronized void setEpochUs(long epochUs) {
    this.epochUs = epochUs;
    hasEpoch = true;
    maxErrorUs = 0;
  }

  boolean hasEpoch() {
    return hasEpoch;
  }

  /** Takes a round trip that left at {@code sentUs} and returned at {@code receivedUs}. */
  synchronized void addSample(long sentUs, long firstHostUs, long receivedUs) {
    if (isFirstHost) {
      return;
    }
    double currentErrorUs = sampleErrorUs + (receivedUs - sampleTimeUs) * MAX_DRIFT;
    maxErrorUs = Math.max(maxErrorUs, currentErrorUs);
    double errorUs = (receivedUs - sentUs) / 2.0;
    if (errorUs < currentErrorUs) {
      sampleErrorUs = errorUs;
      sampleTimeUs = receivedUs;
      offsetUs = firstHostUs - (sentUs + receivedUs) / 2;
    }
  }

  synchronized double getMaxErrorUs() {
    return maxErrorUs;
  }
}
