package org.guardmesh.core.link;

/**
 * Detects congestion collapse from the gaps in the neighbors' datagram sequence numbers.
 *
 * <p>A broadcast's contention window never grows, so once dozens of neighbors have frames queued,
 * nearly all collide, and the requests for repair keep it so. Neither the busy time nor the
 * neighbors' reports show this reliably. The constants are from journal/design/dense-collapse.md.
 */
final class CollisionMeter {
  private static final long WINDOW_US = 250_000;

  /** Limits the effect of one sender's unicasts to other devices, which are gaps too. */
  private static final int MAX_GAP_COUNT = 16;

  /** A fading channel that carries video loses about 40%. */
  private static final double MIN_LOSS = 0.6;

  /** So few frames arrive at this loss that their gaps show only a small part of the lost ones. */
  private static final double SEVERE_LOSS = 0.85;

  /** At the nominal rate. Fewer frames cannot be lost to each other. */
  private static final double MIN_LOST_FRAMES_PER_SECOND = 400;

  private static final int MIN_LOSSY_WINDOW_COUNT = 2;
  private static final long HOLD_US = 1_000_000;

  private long windowStartUs;
  private int receivedCount;
  private double lostCount;
  private int lossyWindowCount;
  private long collapsedUntilUs = Long.MIN_VALUE;

  /** Records a frame that follows {@code gapCount} missing ones in {@code silenceUs}. */
  void onFrame(int gapCount, long silenceUs, double slowdown, long nowUs) {
    receivedCount++;
    // Only the part of a long gap that falls in one window counts, so an outage is no collapse.
    lostCount +=
        Math.min(
            MAX_GAP_COUNT, (double) gapCount * WINDOW_US / (double) Math.max(WINDOW_US, silenceUs));
    long elapsedUs = nowUs - windowStartUs;
    if (elapsedUs < WINDOW_US) {
      return;
    }
    double loss = lostCount / (lostCount + receivedCount);
    double lostPerSecond = lostCount * 1e6 / (double) elapsedUs;

    boolean isLossy =
        loss > SEVERE_LOSS
            || (loss > MIN_LOSS && lostPerSecond * slowdown > MIN_LOST_FRAMES_PER_SECOND);
    lossyWindowCount = isLossy ? lossyWindowCount + 1 : 0;
    if (lossyWindowCount >= MIN_LOSSY_WINDOW_COUNT) {
      collapsedUntilUs = nowUs + HOLD_US;
    }
    windowStartUs = nowUs;
    receivedCount = 0;
    lostCount = 0;
  }

  boolean isCollapsed(long nowUs) {
    return nowUs < collapsedUntilUs;
  }
}
