package org.guardmesh.core.platform;

/** A point in venue coordinates, in metres. */
public record Position(double xM, double yM) {
  public double getDistanceM(Position other) {
    return Math.hypot(xM - other.xM, yM - other.yM);
  }
}
