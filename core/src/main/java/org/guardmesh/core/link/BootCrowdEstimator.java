package org.guardmesh.core.link;

/**
 * Estimates how many devices boot around this node, including those that it has not heard yet.
 *
 * <p>Each node takes its part of a neighborhood's budgets by its neighbor count. If a crowd boots
 * in a jam, a node hears a tenth of it, so the beacons alone exceed the channel and the count stays
 * low. The share of beacons that come from a new device estimates the unheard share of the crowd
 * (Good-Turing). See journal/bugs/alerts/deadline-margin-in-a-jam.md.
 */
final class BootCrowdEstimator {
  /** Before this uptime, most senders are new on any channel. */
  private static final long START_US = 500_000;

  private static final long END_US = 5_000_000;

  /** An ordinary boot stays below this share, and its channel has room for the excess. */
  private static final double MIN_UNHEARD_SHARE = 0.7;

  private static final double GAIN = 1.0 / 8;
  private static final double MAX_UNHEARD_SHARE = 0.9;

  private final long bootUs;
  private double unheardShare;

  BootCrowdEstimator(long bootUs) {
    this.bootUs = bootUs;
  }

  /**
   * Records a neighbor's {@code beacon}. A settled sender does not count as new: to a node that
   * boots alone, every beacon of the first round is the first of its sender.
   */
  void onBeacon(Beacon beacon, boolean isFirstOfSender) {
    unheardShare += GAIN * ((isFirstOfSender && beacon.isUnsettled() ? 1 : 0) - unheardShare);
  }

  /** Returns the number of devices in range, of which {@code heardCount} were heard. */
  int estimateCount(int heardCount, long nowUs) {
    long uptimeUs = nowUs - bootUs;
    return uptimeUs >= START_US && uptimeUs < END_US && unheardShare > MIN_UNHEARD_SHARE
        ? (int) (heardCount / (1 - Math.min(MAX_UNHEARD_SHARE, unheardShare)))
        : heardCount;
  }
}
