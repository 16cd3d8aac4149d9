package org.guardmesh.emulator;

import java.util.Arrays;
import java.util.List;

/**
 * Counts the walls between two stations. Each station has one bit for its side of each wall's line,
 * so only the few walls whose bits differ need an intersection test.
 */
final class WallIndex {
  private final Wall[] walls;
  private final double[] xM;
  private final double[] yM;
  private final int wordCount;
  private final long[] sides;

  /** The position at which each station's sides were computed. */
  private final Point[] origins;

  /** The distance from each origin to the nearest line, within which the sides stay valid. */
  private final double[] clearancesM;

  /** Creates an index of the positions in {@code xM} and {@code yM}, which it does not copy. */
  WallIndex(List<Wall> walls, double[] xM, double[] yM) {
    this.walls = walls.toArray(Wall[]::new);
    this.xM = xM;
    this.yM = yM;
    wordCount = (walls.size() + Long.SIZE - 1) / Long.SIZE;
    sides = new long[xM.length * wordCount];
    origins = new Point[xM.length];
    clearancesM = new double[xM.length];
    for (int station = 0; station < xM.length; station++) {
      computeSides(station);
    }
  }

  /** Must be called after the positions change. */
  void updateSides() {
    for (int station = 0; station < xM.length && wordCount > 0; station++) {
      if (origins[station].getDistanceM(xM[station], yM[station]) >= clearancesM[station]) {
        computeSides(station);
      }
    }
  }

  int countWalls(int first, int second) {
    int count = 0;
    for (int word = 0; word < wordCount; word++) {
      long differences = sides[first * wordCount + word] ^ sides[second * wordCount + word];
      for (; differences != 0; differences &= differences - 1) {
        Wall wall = walls[word * Long.SIZE + Long.numberOfTrailingZeros(differences)];
        count += wall.isCrossedByLine(xM[first], yM[first], xM[second], yM[second]) ? 1 : 0;
      }
    }
    return count;
  }

  private void computeSides(int station) {
    Arrays.fill(sides, station * wordCount, (station + 1) * wordCount, 0);
    double clearanceM = Double.POSITIVE_INFINITY;
    for (int index = 0; index < walls.length; index++) {
      double offsetM = walls[index].getLeftOffsetM(xM[station], yM[station]);
      if (offsetM > 0) {
        sides[station * wordCount + index / Long.SIZE] |= 1L << (index % Long.SIZE);
      }
      if (Math.abs(offsetM) < clearanceM) {
        clearanceM = Math.abs(offsetM);
      }
    }
    origins[station] = new Point(xM[station], yM[station]);
    clearancesM[station] = clearanceM;
  }
}
