package org.guardmesh.core.link;

import org.guardmesh.core.platform.Timer;

/**
 * Detects that a fast uplink's idle round trip has risen, as after a handover from Wi-Fi to a cell.
 * Senders back off from a queue within about a second, so a delay that outlasts that is the path's
 * own.
 */
public final class RoundTripStep {
  private static final long FAST_DURATION_US = 3_000_000;

  /** On a choked path a mistake would queue video ahead of alerts. */
  private static final long CHOKED_DURATION_US = 20_000_000;

  private long startUs = Timer.NEVER;
  private long minimumUs;

  /**
   * Records {@code roundTripUs}, and returns whether {@link #getMinimumUs} is the new idle round
   * trip.
   *
   * @param isBackingOff whether the sender takes this sample for a queue, and sends next to nothing
   */
  public boolean addSample(long roundTripUs, boolean isBackingOff, long nowUs) {
    if (!isBackingOff) {
      startUs = Timer.NEVER;
      return false;
    }
    minimumUs = startUs == Timer.NEVER ? roundTripUs : Math.min(minimumUs, roundTripUs);
    startUs = Math.min(startUs, nowUs);
    if (nowUs - startUs
        < (minimumUs < UplinkPacer.FAST_ROUND_TRIP_US ? FAST_DURATION_US : CHOKED_DURATION_US)) {
      return false;
    }
    startUs = Timer.NEVER;
    return true;
  }

  /** Returns the least round trip during the last backoff. */
  public long getMinimumUs() {
    return minimumUs;
  }
}
