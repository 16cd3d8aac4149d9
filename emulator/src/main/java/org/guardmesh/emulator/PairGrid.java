package org.guardmesh.emulator;

import java.util.Arrays;

/**
 * A copy of the stations' positions at one time, in which it finds those within a distance of each
 * other, with a hashed grid of squares of that size.
 */
final class PairGrid {
  private static final int SIDE = 128;

  final double[] xM;
  final double[] yM;

  private final double reachM;

  /** For each square, the head of a list that {@link #next} links; -1 ends a list. */
  private final int[] heads = new int[SIDE * SIDE];

  private final int[] next;
  private final int[] buffer;

  PairGrid(Mobility mobility, int[] stations, double reachM) {
    xM = mobility.xM.clone();
    yM = mobility.yM.clone();
    this.reachM = reachM;
    next = new int[xM.length];
    buffer = new int[stations.length];
    Arrays.fill(heads, -1);
    for (int station : stations) {
      int square = getSquare(station, 0, 0);
      next[station] = heads[square];
      heads[square] = station;
    }
  }

  /** Returns the other stations within reach of {@code station}, in ascending order. */
  int[] findNeighbors(int station) {
    int count = 0;
    for (int offset = 0; offset < 9; offset++) {
      int square = getSquare(station, offset % 3 - 1, offset / 3 - 1);
      for (int other = heads[square]; other >= 0; other = next[other]) {
        double dx = xM[station] - xM[other];
        double dy = yM[station] - yM[other];
        if (other != station && dx * dx + dy * dy < reachM * reachM) {
          buffer[count++] = other;
        }
      }
    }
    Arrays.sort(buffer, 0, count);
    return Arrays.copyOf(buffer, count);
  }

  private int getSquare(int station, int columnOffset, int rowOffset) {
    int column = (int) Math.floor(xM[station] / reachM) + columnOffset;
    int row = (int) Math.floor(yM[station] / reachM) + rowOffset;
    return (row & (SIDE - 1)) * SIDE + (column & (SIDE - 1));
  }
}
