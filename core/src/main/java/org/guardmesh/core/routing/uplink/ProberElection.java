package org.guardmesh.core.routing.uplink;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Elects about one attached guard in each neighborhood to keep an uplink measured: a guard that
 * hears no prober becomes one, and of two close probers the worse one resigns.
 */
final class ProberElection {
  static final long ANNOUNCEMENT_TIMEOUT_US = 2_000_000;
  private static final long MAX_BACKOFF_US = 3_000_000;

  /** Probers that are further apart than this cost both stay, so that patrols cause no churn. */
  private static final int MAX_CONFLICT_COST = Neighbor.UNIT_COST;

  private final int deviceId;
  private final long delayUs;
  private long electionUs;
  private long workingProberHeardUs = Timer.DISTANT_PAST_US;
  private boolean isProber;

  ProberElection(NodeContext context) {
    deviceId = context.getDeviceId();
    delayUs = ANNOUNCEMENT_TIMEOUT_US + context.getRandom().nextLong(MAX_BACKOFF_US);
    electionUs = context.getNowUs() + delayUs;
  }

  boolean isProber() {
    return isProber;
  }

  /** Returns whether a neighbor is a prober that reaches a relay. */
  boolean hearsWorkingProber(long nowUs) {
    return nowUs - workingProberHeardUs < ANNOUNCEMENT_TIMEOUT_US;
  }

  void update(boolean isAttached, long nowUs) {
    isProber = isAttached && (isProber || nowUs >= electionUs);
  }

  void onAnnouncement(Neighbor sender, PathGrade grade, PathGrade ownGrade, long nowUs) {
    electionUs = nowUs + delayUs;
    if (grade != PathGrade.DOWN) {
      workingProberHeardUs = nowUs;
    }
    if (isProber
        && grade.getRank(sender.getId()) < ownGrade.getRank(deviceId)
        && sender.getCost() <= MAX_CONFLICT_COST) {
      isProber = false;
    }
  }
}
