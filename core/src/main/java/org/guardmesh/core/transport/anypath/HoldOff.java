package org.guardmesh.core.transport.anypath;

import org.guardmesh.core.routing.gradient.AnypathCost;

/** How long the receivers of a part wait, so that the one closest to command forwards it first. */
final class HoldOff {
  /** A shorter hold-off causes more duplicates, which only a loaded channel cannot afford. */
  private static final long IDLE_US = 40_000;

  static final long MAX_US = 120_000;
  private static final double FULL_LOAD = 0.3;

  /** For voice, and for a keyframe that a screen waits for. */
  private static final long URGENT_US = 20_000;

  /**
   * Hold-offs shrink so that a part reaches command at about this age, but not below the minimum.
   */
  private static final long AGE_BUDGET_US = 550_000;

  private static final long MIN_LATE_US = 50_000;
  private static final double MEAN_WAIT_SHARE = 0.45;

  /** Few candidates need little time to be told apart. */
  private static final long PER_CANDIDATE_US = 25_000;

  private static final long MIN_US = 8_000;

  /** A receiver with this much progress does not wait. */
  private static final double MAX_PROGRESS = 1.8 * AnypathCost.UNIT;

  private HoldOff() {}

  /** Returns the longest hold-off for a part of {@code ageUs} that a node of {@code cost} sends. */
  static long getLimitUs(
      boolean isVoice, boolean isUrgent, double load, int cost, double candidateCount, long ageUs) {
    double loadedUs = IDLE_US + (MAX_US - IDLE_US) * Math.min(1, load / FULL_LOAD);
    double affordableUs =
        (double) (AGE_BUDGET_US - ageUs) * AnypathCost.UNIT / (MEAN_WAIT_SHARE * Math.max(1, cost));
    double limitUs =
        isVoice || isUrgent ? URGENT_US : Math.max(MIN_LATE_US, Math.min(loadedUs, affordableUs));
    return (long) Math.min(limitUs, Math.max(MIN_US, PER_CANDIDATE_US * (candidateCount - 0.5)));
  }

  /**
   * Returns the share of the limit that a receiver waits, whose cost is lower by {@code progress}.
   */
  static double getShare(int progress) {
    return Math.max(0, 1 - progress / MAX_PROGRESS);
  }
}
