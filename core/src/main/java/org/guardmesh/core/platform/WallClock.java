package org.guardmesh.core.platform;

/** Reads the wall clock for times that other nodes interpret, and measures its steps. */
public final class WallClock {
  private final Host host;

  /** The extremes of the wall clock less the monotonic clock, over all reads. */
  private long minOffsetMs = Long.MAX_VALUE;

  private long maxOffsetMs = Long.MIN_VALUE;

  WallClock(Host host) {
    this.host = host;
  }

  public long readTimeMs() {
    long timeMs = host.getWallTimeMs();
    long offsetMs = timeMs - host.getTimeUs() / 1000;
    minOffsetMs = Math.min(minOffsetMs, offsetMs);
    maxOffsetMs = Math.max(maxOffsetMs, offsetMs);
    return timeMs;
  }

  /** Returns the most by which the errors of two results of {@link #readTimeMs} differ. */
  public long getStepMs() {
    return minOffsetMs > maxOffsetMs ? 0 : maxOffsetMs - minOffsetMs;
  }
}
