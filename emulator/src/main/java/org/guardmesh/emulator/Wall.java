package org.guardmesh.emulator;

import org.jspecify.annotations.Nullable;

/**
 * A line segment that attenuates radio signals but does not block movement.
 *
 * @param level the level on which it stands, or null if it spans all
 */
public record Wall(double x1M, double y1M, double x2M, double y2M, @Nullable Integer level) {
  public Wall(double x1M, double y1M, double x2M, double y2M) {
    this(x1M, y1M, x2M, y2M, null);
  }

  /** Returns whether the wall stands on level {@code first}, {@code second} or one between them. */
  boolean isOnLevels(int first, int second) {
    return level == null || (level >= Math.min(first, second) && level <= Math.max(first, second));
  }

  /** Returns whether the segment from (ax, ay) to (bx, by) crosses this wall. */
  boolean isCrossedBy(double ax, double ay, double bx, double by) {
    return isLeft(x1M, y1M, x2M, y2M, ax, ay) != isLeft(x1M, y1M, x2M, y2M, bx, by)
        && isCrossedByLine(ax, ay, bx, by);
  }

  /** Returns whether the infinite line through (ax, ay) and (bx, by) crosses this wall. */
  boolean isCrossedByLine(double ax, double ay, double bx, double by) {
    return getSide(ax, ay, bx, by, x1M, y1M) * getSide(ax, ay, bx, by, x2M, y2M) <= 0;
  }

  /** Returns the signed distance of (x, y) from this wall's line, or NaN if its length is 0. */
  double getLeftOffsetM(double x, double y) {
    return getSide(x1M, y1M, x2M, y2M, x, y) / new Point(x1M, y1M).getDistanceM(x2M, y2M);
  }

  /** Returns whether (x, y) is within {@code marginM} of this wall's bounding box. */
  boolean isNear(double x, double y, double marginM) {
    return x >= Math.min(x1M, x2M) - marginM
        && x <= Math.max(x1M, x2M) + marginM
        && y >= Math.min(y1M, y2M) - marginM
        && y <= Math.max(y1M, y2M) + marginM;
  }

  private static boolean isLeft(double ax, double ay, double bx, double by, double x, double y) {
    return getSide(ax, ay, bx, by, x, y) > 0;
  }

  private static double getSide(double ax, double ay, double bx, double by, double x, double y) {
    return (bx - ax) * (y - ay) - (by - ay) * (x - ax);
  }
}
