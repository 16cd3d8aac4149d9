package org.guardmesh.lab.plan;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.emulator.Point;

/** One square of a grid over the venue. */
record GridCell(int column, int row) {
  static GridCell of(Point point, double sideM) {
    return new GridCell((int) Math.floor(point.xM() / sideM), (int) Math.floor(point.yM() / sideM));
  }

  /** Returns this cell and the eight around it. */
  List<GridCell> listNeighborhood() {
    return IntStream.range(0, 9)
        .mapToObj(index -> new GridCell(column + index % 3 - 1, row + index / 3 - 1))
        .toList();
  }
}
