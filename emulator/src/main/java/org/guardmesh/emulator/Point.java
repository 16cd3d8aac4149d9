package org.guardmesh.emulator;

/** A point in venue coordinates, in metres. */
public record Point(double xM, double yM) {
  public double getDistanceM(double otherXM, double otherYM) {
    double dx = xM - otherXM;
    double dy = yM - otherYM;
    return Math.sqrt(dx * dx + dy * dy);
  }
}
