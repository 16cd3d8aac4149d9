package org.guardmesh.core.link;

/**
 * Tells a moving crowd from shadowing, so that the links' long-term estimates can be reset.
 *
 * <p>A good link is <em>changed</em> if it contradicts its long-term estimate. One node has too few
 * good links for their changed share to mean much, so each advertises its share, and the detector
 * compares the neighborhood's mean with the level that is usual on this radio.
 */
final class MovementDetector {
  /** How long the links count as unsettled after a boot or the last sign of movement. */
  private static final long SETTLING_US = 3_000_000;

  private static final double MIN_EXCESS_SHARE = 0.05;
  private static final double USUAL_SHARE_FACTOR = 2;
  private static final double USUAL_SHARE_GAIN = 0.03;

  /** A node that moves alone needs no confirmation from this share and count of its links on. */
  private static final double SOLITARY_SHARE = 0.45;

  private static final int MIN_SOLITARY_COUNT = 5;

  /** Keeps the share of a node with one or two good links from dominating the mean. */
  private static final int MIN_GOOD_COUNT = 6;

  /** Movement is suspected from this part of the thresholds on. */
  private static final double SUSPICION_FACTOR = 0.7;

  private static final long SUSPICION_US = 1_000_000;

  private double ownShare;
  private double usualShare;
  private long settledUs;
  private long suspectedUntilUs;

  MovementDetector(long bootUs) {
    settledUs = bootUs + SETTLING_US;
  }

  /** Returns the changed share to advertise. */
  double getOwnShare() {
    return ownShare;
  }

  /** Returns whether there is a sign of movement, which more beacons can confirm or refute. */
  boolean isSuspected(long nowUs) {
    return nowUs < Math.max(suspectedUntilUs, settledUs);
  }

  void suspectMovement(long nowUs) {
    suspectedUntilUs = nowUs + SUSPICION_US;
  }

  /** Records a survey of the links, and returns whether they are unsettled. */
  boolean update(int goodCount, double changedCount, double neighborsMeanShare, long nowUs) {
    ownShare = Math.max(0, changedCount) / Math.max(MIN_GOOD_COUNT, goodCount);
    double threshold = MIN_EXCESS_SHARE + USUAL_SHARE_FACTOR * usualShare;
    if (neighborsMeanShare > threshold
        || (ownShare >= SOLITARY_SHARE && changedCount >= MIN_SOLITARY_COUNT)) {
      settledUs = nowUs + SETTLING_US;
    }
    if (neighborsMeanShare > SUSPICION_FACTOR * threshold
        || ownShare > SUSPICION_FACTOR * SOLITARY_SHARE) {
      suspectMovement(nowUs);
    }
    usualShare += USUAL_SHARE_GAIN * (Math.min(threshold, neighborsMeanShare) - usualShare);
    return nowUs < settledUs;
  }
}
