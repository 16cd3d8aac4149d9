package org.guardmesh.core.service.presence;

import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.service.location.LocationService;
import org.guardmesh.core.service.location.Velocity;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of this device's reports carry its position, which multiplies a report's size. It
 * compares the position with what a screen predicts from the last one sent.
 */
final class PositionSelector {
  /** A client's position is in one report of this many. */
  private static final int FIX_PERIOD = 3;

  /** An unchanged estimate is in one report of this many, so that two may be lost in 2 minutes. */
  private static final int ESTIMATE_PERIOD = 6;

  /** Two estimates of a standing guard rarely differ by more than this many radii. */
  private static final double MAX_DEVIATION_RADII = 1.2;

  /** A crowd's radius is wide, but its guards' estimates move little. */
  private static final double MAX_DEVIATION_M = 12;

  private static final double MAX_RADIUS_FACTOR = 2;

  /** A change is in this many reports, because a moving crowd loses many. */
  private static final int CHANGE_REPORT_COUNT = 4;

  private static final long MIN_URGENT_INTERVAL_US = 2_000_000;

  private final LocationService location;
  private @Nullable PositionUpdate lastSent;
  private long lastSentUs;
  private long nextUrgentUs = Timer.DISTANT_PAST_US;
  private int reportsUntilPosition;
  private int remainingChangeCount;

  PositionSelector(LocationService location) {
    this.location = location;
  }

  /** Returns the position for a periodic report, or null if a screen can do without it. */
  @Nullable PositionUpdate selectPeriodic(boolean hasOpenEmergency, long nowUs) {
    ReportedPosition position = location.findPosition();
    if (position == null) {
      return null;
    }
    boolean isChanged = hasChanged(position, nowUs);
    if (--reportsUntilPosition > 0
        && remainingChangeCount == 0
        && !isChanged
        && !hasOpenEmergency) {
      return null;
    }
    remainingChangeCount = Math.max(0, remainingChangeCount - 1);
    reportsUntilPosition = position.isFromMesh() ? ESTIMATE_PERIOD : FIX_PERIOD;
    return recordUpdate(position, isChanged, nowUs);
  }

  /** Returns the position for an additional report, if a screen would otherwise misplace it. */
  @Nullable PositionUpdate selectUrgent(long nowUs) {
    ReportedPosition position = location.findPosition();
    return position != null && nowUs >= nextUrgentUs && hasChanged(position, nowUs)
        ? recordUpdate(position, true, nowUs)
        : null;
  }

  private PositionUpdate recordUpdate(ReportedPosition position, boolean isUrgent, long nowUs) {
    Velocity velocity = position.isFromMesh() ? location.getVelocity() : Velocity.ZERO;
    lastSent = new PositionUpdate(position, velocity, isUrgent);
    lastSentUs = nowUs;
    nextUrgentUs = isUrgent ? nowUs + MIN_URGENT_INTERVAL_US : nextUrgentUs;
    if (isUrgent || !velocity.equals(Velocity.ZERO)) {
      remainingChangeCount = CHANGE_REPORT_COUNT;
    }
    return lastSent;
  }

  private boolean hasChanged(ReportedPosition position, long nowUs) {
    if (lastSent == null
        || position.radiusM() == 0
        || (position.isFromMesh() && !location.isEstimateSteady())) {
      return false;
    }
    ReportedPosition sent = lastSent.position().addAge((nowUs - lastSentUs) / 1000);
    ReportedPosition predicted = lastSent.velocity().predictPosition(sent, 0, 0);
    int minRadiusM = Math.min(position.radiusM(), sent.radiusM());
    return position.position().level() != sent.position().level()
        || position.position().getDistanceM(predicted.position())
            > Math.min(MAX_DEVIATION_M, MAX_DEVIATION_RADII * minRadiusM)
        || Math.max(position.radiusM(), sent.radiusM()) > MAX_RADIUS_FACTOR * minRadiusM;
  }
}
