package org.guardmesh.core.platform;

/** A point in venue coordinates, in metres, on the storey {@code level}. */
public record Position(double xM, double yM, int level) {
  public static final int MAX_LEVEL = 500;

  /** Creates a point on the ground level. */
  public Position(double xM, double yM) {
    this(xM, yM, 0);
  }

  public Position withLevel(int newLevel) {
    return new Position(xM, yM, newLevel);
  }

  /** Returns the horizontal distance. */
  public double getDistanceM(Position other) {
    return Math.hypot(xM - other.xM, yM - other.yM);
  }
}
