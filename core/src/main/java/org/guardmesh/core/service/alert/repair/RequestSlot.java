package org.guardmesh.core.service.alert.repair;

import org.guardmesh.core.platform.NodeContext;

/**
 * A random position in the interval over which neighbors spread their requests. The position is
 * fixed when the wait starts, and the interval is read again during it, so the wait follows the
 * contention as it rises and falls.
 */
final class RequestSlot {
  private static final long CHECK_INTERVAL_US = 50_000;

  private final NodeContext context;
  private long startUs;
  private double fraction;
  private boolean isWaiting;

  RequestSlot(NodeContext context) {
    this.context = context;
  }

  /**
   * Starts or continues a wait, and returns 0 if it has ended, or else the time until the next
   * call.
   */
  long advanceWait(long intervalUs) {
    long nowUs = context.getNowUs();
    if (!isWaiting) {
      startUs = nowUs;
      fraction = context.getRandom().nextDouble();
    }
    long remainingUs = startUs + (long) (fraction * intervalUs) - nowUs;
    isWaiting = remainingUs > 0;
    return isWaiting ? Math.min(remainingUs, CHECK_INTERVAL_US) : 0;
  }

  /** Ends the wait of a request that is no longer needed. */
  void cancel() {
    isWaiting = false;
  }
}
