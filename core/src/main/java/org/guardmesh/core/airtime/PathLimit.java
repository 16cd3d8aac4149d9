package org.guardmesh.core.airtime;

import org.guardmesh.core.platform.Timer;

/**
 * The level that a source sends along a path. A forwarder that lacks airtime reports its own level,
 * so that nothing is carried only to be dropped there. Without a report the level rises again, one
 * step at a time; after a refusal it first waits, for longer each time.
 */
public final class PathLimit {
  private static final long LEVEL_STEP_US = 250_000;
  private static final long MIN_HOLD_US = 500_000;

  /** A refusal this soon after the end of the previous one continues the backoff. */
  private static final long RECURRENCE_US = 10_000_000;

  /** Long enough for the forwarders' meters to show the stream's cost. */
  static final long PROBE_US = 1_500_000;

  private final int holdFactor;

  private int reportedLevel = FlowRank.MAX_LEVEL;
  private long nextStepUs = Timer.DISTANT_PAST_US;
  private long holdUs;
  private long probeStartUs = Timer.DISTANT_PAST_US;
  private long holdEndUs = Timer.DISTANT_PAST_US;

  /** Creates a limit whose wait grows by {@code holdFactor} with each refusal in a row. */
  public PathLimit(int holdFactor) {
    this.holdFactor = holdFactor;
  }

  public int getLevel(long nowUs) {
    long stepCount = nowUs < nextStepUs ? 0 : 1 + (nowUs - nextStepUs) / LEVEL_STEP_US;
    return (int) Math.min(FlowRank.MAX_LEVEL, reportedLevel + stepCount);
  }

  /** Returns whether the stream is new on the path, or is trying again after a refusal. */
  public boolean isProbing(long nowUs) {
    return nowUs < Math.max(holdEndUs, probeStartUs) + PROBE_US;
  }

  /** Returns for how much longer a refusal applies, or 0. */
  public long getHoldUs(long nowUs) {
    return Math.max(0, holdEndUs - nowUs);
  }

  /** Shortens a refusal to the minimum, because the source has seen that there is airtime again. */
  public void shortenHold(long nowUs) {
    if (nowUs < holdEndUs && nowUs >= holdEndUs - holdUs + MIN_HOLD_US) {
      holdEndUs = nowUs;
      nextStepUs = nowUs;
    }
  }

  /** Forgets every report, and probes again. */
  public void reset(long nowUs) {
    reportedLevel = FlowRank.MAX_LEVEL;
    holdEndUs = Timer.DISTANT_PAST_US;
    restartProbing(nowUs);
  }

  /** Renews a refusal for the shortest time, without counting it as a failed attempt. */
  public void extendHold(long nowUs) {
    reportedLevel = FlowRank.REFUSED_LEVEL;
    holdEndUs = nowUs + MIN_HOLD_US;
    nextStepUs = holdEndUs;
  }

  public void restartProbing(long nowUs) {
    probeStartUs = nowUs;
  }

  /** Applies a report. A repeated refusal lasts at most {@code maxHoldUs}. */
  public void onReport(int level, long maxHoldUs, long nowUs) {
    if (level >= getLevel(nowUs)) {
      return;
    }
    reportedLevel = level;
    nextStepUs = nowUs + LEVEL_STEP_US;
    if (level == FlowRank.REFUSED_LEVEL) {
      holdUs =
          nowUs - holdEndUs < RECURRENCE_US
              ? Math.max(MIN_HOLD_US, Math.min(maxHoldUs, holdFactor * holdUs))
              : MIN_HOLD_US;
      holdEndUs = nowUs + holdUs;
      nextStepUs = holdEndUs;
    }
  }
}
