package org.guardmesh.core.transport.anypath;

import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.routing.gradient.AnypathCost;
import org.guardmesh.core.transport.message.ChunkHeader;

/** How long the receivers of a part wait, so that the one closest to command forwards it first. */
final class HoldOff {
  /**
   * The limits for one kind of part. A shorter hold-off causes more duplicates, which only a loaded
   * channel cannot afford.
   *
   * @param ageBudgetUs hold-offs shrink so that a part reaches command at about this age
   * @param minLateUs but not below this
   */
  record Limits(long idleUs, long loadedUs, long ageBudgetUs, long minLateUs, Curve curve) {}

  /**
   * How the wait falls with a receiver's progress.
   *
   * @param maxProgress a receiver with this much progress does not wait
   * @param exponent the higher it is, the sooner the better receivers forward, and the more often
   *     two of them do so before they can hear each other
   */
  record Curve(double maxProgress, double exponent) {}

  private static final Curve PROMPT = new Curve(2.6 * AnypathCost.UNIT, 2.2);
  private static final Curve LINEAR = new Curve(2.2 * AnypathCost.UNIT, 1);

  static final long MAX_US = 120_000;
  static final Limits ROUTINE = new Limits(40_000, MAX_US, 550_000, 50_000, LINEAR);

  /** A pinned feed must be live at command, which a frame of over 500 ms is not. */
  static final Limits PINNED = new Limits(40_000, 80_000, 380_000, 35_000, PROMPT);

  /** For voice, and for a keyframe that a screen waits for. */
  static final Limits URGENT = new Limits(25_000, 48_000, 280_000, 25_000, PROMPT);

  private static final double FULL_LOAD = 0.3;
  private static final double MEAN_WAIT_SHARE = 0.45;

  /** Few candidates need little time to be told apart, and a single one needs none. */
  private static final long PER_CANDIDATE_US = 75_000;

  private static final double MIN_CANDIDATE_COUNT = 1.0 / 6;

  private static final long MIN_US = 8_000;

  private static final double RETRY_SHARE = 0.45;
  private static final long MIN_RETRY_US = 20_000;

  private HoldOff() {}

  /** Shortens the limit for a retry. The loss of the first attempt shows that receivers are few. */
  static long getRetryLimitUs(long limitUs) {
    return Math.min(limitUs, Math.max(MIN_RETRY_US, (long) (RETRY_SHARE * limitUs)));
  }

  static Limits selectLimits(ChunkHeader header) {
    if (FlowRank.isVoice(header.baseRank()) || header.isUrgent()) {
      return URGENT;
    }
    return FlowRank.getFlowClass(header.baseRank()) == FlowClass.PINNED_BASE
            && header.getLayer() == 0
        ? PINNED
        : ROUTINE;
  }

  /** Returns the longest hold-off for a part of {@code ageUs} that a node of {@code cost} sends. */
  static long getLimitUs(Limits limits, double load, int cost, double candidateCount, long ageUs) {
    double loadedUs =
        limits.idleUs() + (limits.loadedUs() - limits.idleUs()) * Math.min(1, load / FULL_LOAD);
    double affordableUs =
        (double) (limits.ageBudgetUs() - ageUs)
            * AnypathCost.UNIT
            / (MEAN_WAIT_SHARE * Math.max(1, cost));
    double limitUs = Math.max((double) limits.minLateUs(), Math.min(loadedUs, affordableUs));
    return (long)
        Math.min(
            limitUs, Math.max(MIN_US, PER_CANDIDATE_US * (candidateCount - MIN_CANDIDATE_COUNT)));
  }

  /**
   * Returns the share of the limit that a receiver waits, whose cost is lower by {@code progress}.
   */
  static double getShare(Limits limits, int progress) {
    double shortfall = Math.max(0, 1 - progress / limits.curve().maxProgress());
    return StrictMath.pow(shortfall, limits.curve().exponent());
  }
}
