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
  private static final long DURATION_US = 5_000_000;
  private static final double GAIN = 1.0 / 8;
  private static final double MAX_UNHEARD_SHARE = 0.9;

  private final long endUs;
  private double unheardShare;

  BootCrowdEstimator(long bootUs) {
    endUs = bootUs + DURATION_US;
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
    return nowUs < endUs
        ? (int) (heardCount / (1 - Math.min(MAX_UNHEARD_SHARE, unheardShare)))
        : heardCount;
  }
}
