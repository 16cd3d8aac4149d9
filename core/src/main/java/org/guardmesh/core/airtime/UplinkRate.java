package org.guardmesh.core.airtime;

/**
 * A rate on an uplink that follows a target for the queueing delay, and the bytes charged to it.
 */
final class UplinkRate {
  /** In bytes a second: several whole feeds. */
  private static final double MAX_RATE = 2_500_000;

  private static final double GAIN = 0.2;
  private static final double MAX_DECREASE = 0.4;

  private final double minRate;
  private final double idleRate;
  private final double step;
  private double rate;
  private long busyUntilUs;
  private long offeredBytes;
  private boolean hasRefused;

  /**
   * Creates a rate in bytes a second.
   *
   * @param idleRate up to which the rate rises without traffic to prove it
   * @param step the additive increase, which makes the guards of a cell converge on equal rates
   */
  UplinkRate(double minRate, double idleRate, double step, boolean startsAtMinimum) {
    this.minRate = minRate;
    this.idleRate = idleRate;
    this.step = step;
    rate = startsAtMinimum ? minRate : idleRate;
  }

  double getRate() {
    return rate;
  }

  /** Returns whether the rate is too low for a typical flow. */
  boolean isNearMinimum() {
    return rate < idleRate / 2;
  }

  /**
   * Raises the rate to that offered in the last {@code elapsedUs}, at most doubling it, or doubles
   * it after a refusal.
   */
  void catchUp(long elapsedUs) {
    double neededRate = hasRefused ? MAX_RATE : Math.min(MAX_RATE, 1e6 * offeredBytes / elapsedUs);
    rate = Math.max(Math.max(rate, idleRate), Math.min(2 * rate, neededRate));
  }

  boolean hasRoom(long burstUs, long nowUs) {
    return busyUntilUs - nowUs <= burstUs;
  }

  /** Charges {@code byteCount} and returns true, unless the backlog exceeds {@code burstUs}. */
  boolean tryCharge(int byteCount, long burstUs, long nowUs) {
    offeredBytes += byteCount;
    boolean isGranted = hasRoom(burstUs, nowUs);
    if (isGranted) {
      busyUntilUs = Math.max(busyUntilUs, nowUs) + (long) (1e6 * byteCount / rate);
    }
    hasRefused |= !isGranted;
    return isGranted;
  }

  /** Ends an interval in which the queueing delay was {@code queueRatio} times its target. */
  void update(double queueRatio, long elapsedUs) {
    double factor = 1 + Math.max(-MAX_DECREASE, GAIN * (1 - queueRatio));
    double offeredRate = 1e6 * offeredBytes / elapsedUs;
    if (factor < 1) {
      // Lowering a rate that is not used would not drain the queue.
      rate = Math.max(minRate, Math.min(rate, (rate + offeredRate) / 2) * factor + step);
    } else if (rate < Math.max(idleRate, 2 * offeredRate)) {
      rate = Math.min(MAX_RATE, rate * factor + step);
    }
    offeredBytes = 0;
    hasRefused = false;
  }
}
