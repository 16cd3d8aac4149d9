package org.guardmesh.core.service.alert.channel;

/**
 * Detects that most radio neighbors of the last seconds have become silent.
 *
 * <p>Without a busy time from the driver, the load estimates need received frames. A node that a
 * jam leaves almost none therefore estimates an idle channel, and its neighbors expire although
 * they still contend with it.
 */
final class SilenceDetector {
  private static final int MIN_NEIGHBOR_COUNT = 10;

  /** Below one half, which a node at the edge of a partition still hears. */
  private static final double MAX_HEARD_SHARE = 0.45;

  private static final double TIME_CONSTANT_US = 10_000_000;

  /** Outlasts the recovery that the lower load itself causes. */
  private static final long HOLD_US = 2_000_000;

  private double recentCount;
  private long sampledUs;
  private long silentUntilUs = Long.MIN_VALUE;

  /** Records that {@code heardCount} of {@code listedCount} neighbors were heard on schedule. */
  void addSample(int listedCount, int heardCount, long nowUs) {
    double retainedShare = TIME_CONSTANT_US / (TIME_CONSTANT_US + Math.max(0, nowUs - sampledUs));
    recentCount = Math.max(listedCount, recentCount * retainedShare);
    sampledUs = nowUs;
    if (recentCount >= MIN_NEIGHBOR_COUNT && heardCount < MAX_HEARD_SHARE * recentCount) {
      silentUntilUs = nowUs + HOLD_US;
    }
  }

  void reset() {
    recentCount = 0;
    silentUntilUs = Long.MIN_VALUE;
  }

  boolean isSilent(long nowUs) {
    return nowUs < silentUntilUs;
  }

  /** Returns the recent neighbor count while {@link #isSilent}, and otherwise 0. */
  int getMinNeighborCount(long nowUs) {
    return isSilent(nowUs) ? (int) recentCount : 0;
  }
}
