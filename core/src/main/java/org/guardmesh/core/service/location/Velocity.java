package org.guardmesh.core.service.location;

import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;

/** A device's horizontal velocity, with which a screen extrapolates its last report. */
public record Velocity(double xMps, double yMps) {
  public static final Velocity ZERO = new Velocity(0, 0);

  /** A guard of whom nothing is known may have walked at this speed. */
  static final double WALKING_SPEED_MPS = 1.4;

  /** The next report normally arrives within this time after the last was created. */
  private static final double REPORT_TIMEOUT_S = 15;

  /** The error of an extrapolation, as a share of its length. */
  private static final double EXTRAPOLATION_ERROR_SHARE = 0.4;

  /** Nobody keeps one course through a venue for much longer. */
  private static final double MAX_EXTRAPOLATION_M = 20;

  public double getSpeedMps() {
    return Math.sqrt(xMps * xMps + yMps * yMps);
  }

  /**
   * Returns where the device probably is now, with a radius that includes the error of the guess. A
   * position without a radius stays as it is.
   *
   * @param last the last position, with its present age
   * @param silenceMs the age of the device's last report, which would have had any new position
   * @param driftM see {@link CrowdMotion#estimateDriftM}
   */
  public ReportedPosition predictPosition(ReportedPosition last, long silenceMs, double driftM) {
    if (last.radiusM() == 0) {
      return last;
    }
    double speedMps = getSpeedMps();
    double ageS = Math.min(last.ageMs() / 1e3, REPORT_TIMEOUT_S);
    double movingS = speedMps == 0 ? 0 : Math.min(ageS, MAX_EXTRAPOLATION_M / speedMps);
    double radiusM =
        last.radiusM()
            + speedMps * (EXTRAPOLATION_ERROR_SHARE * movingS + ageS - movingS)
            + Math.max(driftM, WALKING_SPEED_MPS * (silenceMs / 1e3 - REPORT_TIMEOUT_S));
    Position point = last.position();
    return new ReportedPosition(
        new Position(point.xM() + xMps * movingS, point.yM() + yMps * movingS, point.level()),
        last.source(),
        last.ageMs(),
        roundRadius(radiusM),
        last.heardBy());
  }

  static int roundRadius(double radiusM) {
    return (int) Math.min(ReportedPosition.MAX_RADIUS_M, Math.ceil(radiusM));
  }
}
