package org.guardmesh.emulator;

import java.util.Arrays;
import java.util.List;

/**
 * Counts the walls between two stations. For each wall, a station has one bit for its side of the
 * wall's line, and one for each edge of the wall's bounding box that it is beyond. These bits rule
 * out nearly all walls, 64 at a time, before an intersection test.
 */
final class WallIndex {
  private static final int MASK_COUNT = 5;

  private final Wall[] walls;
  private final double[] xM;
  private final double[] yM;
  private final int[] levels;

  /** The entries of {@link #masks} for each station: {@link #MASK_COUNT} for every 64 walls. */
  private final int stride;

  private final long[] masks;

  /** The position at which each station's masks were computed. */
  private final Point[] origins;

  /** The distance from each origin within which the masks stay valid. */
  private final double[] clearancesM;

  WallIndex(List<Wall> walls, Mobility mobility) {
    this.walls = walls.toArray(Wall[]::new);
    xM = mobility.xM;
    yM = mobility.yM;
    levels = mobility.levels;
    stride = MASK_COUNT * ((walls.size() + Long.SIZE - 1) / Long.SIZE);
    masks = new long[xM.length * stride];
    origins = new Point[xM.length];
    clearancesM = new double[xM.length];
    for (int station = 0; station < xM.length; station++) {
      computeMasks(station);
    }
  }

  /** Must be called after the positions change. */
  void updateMasks() {
    for (int station = 0; station < xM.length && stride > 0; station++) {
      if (origins[station].getDistanceM(xM[station], yM[station]) >= clearancesM[station]) {
        computeMasks(station);
      }
    }
  }

  int countWalls(int first, int second) {
    int count = 0;
    for (int word = 0; word * MASK_COUNT < stride; word++) {
      int from = first * stride + word * MASK_COUNT;
      int to = second * stride + word * MASK_COUNT;
      long candidates = masks[from] ^ masks[to];
      for (int edge = 1; edge < MASK_COUNT; edge++) {
        candidates &= ~(masks[from + edge] & masks[to + edge]);
      }
      for (; candidates != 0; candidates &= candidates - 1) {
        Wall wall = walls[word * Long.SIZE + Long.numberOfTrailingZeros(candidates)];
        if (wall.isOnLevels(levels[first], levels[second])
            && wall.isCrossedByLine(xM[first], yM[first], xM[second], yM[second])) {
          count++;
        }
      }
    }
    return count;
  }

  private void computeMasks(int station) {
    Arrays.fill(masks, station * stride, (station + 1) * stride, 0);
    double x = xM[station];
    double y = yM[station];
    double clearanceM = Double.POSITIVE_INFINITY;
    for (int index = 0; index < walls.length; index++) {
      Wall wall = walls[index];
      double[] offsetsM = {
        wall.getLeftOffsetM(x, y),
        Math.min(wall.x1M(), wall.x2M()) - x,
        x - Math.max(wall.x1M(), wall.x2M()),
        Math.min(wall.y1M(), wall.y2M()) - y,
        y - Math.max(wall.y1M(), wall.y2M())
      };
      for (int mask = 0; mask < MASK_COUNT; mask++) {
        if (offsetsM[mask] > 0) {
          masks[station * stride + index / Long.SIZE * MASK_COUNT + mask] |=
              1L << (index % Long.SIZE);
        }
        if (Math.abs(offsetsM[mask]) < clearanceM) {
          clearanceM = Math.abs(offsetsM[mask]);
        }
      }
    }
    origins[station] = new Point(x, y);
    clearancesM[station] = clearanceM;
  }
}
