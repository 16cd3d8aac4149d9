package org.guardmesh.gateway.client;

/** Bounds on a node's monotonic clock; see "The device clock" in docs/reference/api.md. */
public final class DeviceClock {
  /** A bound widens by 200 ppm of its sample's age. */
  private static final long DRIFT_DIVISOR = 5_000;

  private boolean hasSample;
  private long sampleTimeUs;
  private long minOffsetUs;
  private long maxOffsetUs;

  /** Returns this process's monotonic time. */
  public static long getLocalTimeUs() {
    return System.nanoTime() / 1_000;
  }

  /** Returns a lower bound on the device clock at {@code localTimeUs}, for capture times. */
  public long getLowerBoundUs(long localTimeUs) {
    return localTimeUs + minOffsetUs - getDriftUs(localTimeUs);
  }

  /** Returns an upper bound on the device clock at {@code localTimeUs}, for deadlines. */
  public long getUpperBoundUs(long localTimeUs) {
    return localTimeUs + maxOffsetUs + getDriftUs(localTimeUs);
  }

  void reset() {
    hasSample = false;
  }

  /** Adds a reply of {@code get_clock}. {@code sentUs} and {@code receivedUs} are local times. */
  void addSample(long sentUs, long deviceTimeUs, long receivedUs) {
    long lowerUs = hasSample ? getLowerBoundUs(receivedUs) : Long.MIN_VALUE;
    long upperUs = hasSample ? getUpperBoundUs(receivedUs) : Long.MAX_VALUE;
    minOffsetUs = Math.max(lowerUs, deviceTimeUs) - receivedUs;
    maxOffsetUs = Math.min(upperUs, deviceTimeUs + receivedUs - sentUs) - receivedUs;
    sampleTimeUs = receivedUs;
    hasSample = true;
  }

  private long getDriftUs(long localTimeUs) {
    return Math.abs(localTimeUs - sampleTimeUs) / DRIFT_DIVISOR;
  }
}
