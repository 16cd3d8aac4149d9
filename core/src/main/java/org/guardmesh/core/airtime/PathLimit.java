package org.guardmesh.core.airtime;

/**
 * The enhancement that a source sends through an uplink. A forwarder that lacks capacity reports
 * its own level, and without a report the level rises again, one step at a time.
 */
public final class PathLimit {
  private static final long LEVEL_STEP_US = 250_000;

  private int reportedLevel = FlowRank.MAX_LEVEL;
  private long reportedUs;

  public int getLevel(long nowUs) {
    return (int) Math.min(FlowRank.MAX_LEVEL, reportedLevel + (nowUs - reportedUs) / LEVEL_STEP_US);
  }

  public void onReport(int level, long nowUs) {
    if (level < getLevel(nowUs)) {
      reportedLevel = Math.max(FlowRank.BASE_LEVEL, level);
      reportedUs = nowUs;
    }
  }
}
