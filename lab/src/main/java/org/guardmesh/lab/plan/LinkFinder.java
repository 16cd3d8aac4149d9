package org.guardmesh.lab.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.Station;

/** Finds the stations that a radio receives with a given mean power, through a hashed grid. */
public final class LinkFinder {
  private final List<Station> stations;
  private final LinkBudget budget;
  private final double minPowerDbm;
  private final double rangeM;
  private final Map<GridCell, List<Integer>> indexesByCell = new HashMap<>();

  public LinkFinder(List<Station> stations, LinkBudget budget, double minPowerDbm) {
    this.stations = stations;
    this.budget = budget;
    this.minPowerDbm = minPowerDbm;
    rangeM = budget.radio().computeMeanRangeM(minPowerDbm);
    for (int index = 0; index < stations.size(); index++) {
      indexesByCell
          .computeIfAbsent(
              GridCell.of(stations.get(index).post(), rangeM), unused -> new ArrayList<>())
          .add(index);
    }
  }

  /** Returns indexes into the stations. They include {@code radio} if it is one of them. */
  public IntStream findLinks(Station radio) {
    LinkBudget localBudget = budget.withWallsNear(radio.post(), rangeM);
    IntStream.Builder links = IntStream.builder();
    for (GridCell cell : GridCell.of(radio.post(), rangeM).listNeighborhood()) {
      for (int index : indexesByCell.getOrDefault(cell, List.of())) {
        Station other = stations.get(index);
        if (getSquaredDistance(radio.post(), other.post()) <= rangeM * rangeM
            && localBudget.computeMeanPowerDbm(radio, other) >= minPowerDbm) {
          links.add(index);
        }
      }
    }
    return links.build();
  }

  boolean isLinked(Station first, Station second) {
    return getSquaredDistance(first.post(), second.post()) <= rangeM * rangeM
        && budget.computeMeanPowerDbm(first, second) >= minPowerDbm;
  }

  static double getSquaredDistance(Point first, Point second) {
    double dx = first.xM() - second.xM();
    double dy = first.yM() - second.yM();
    return dx * dx + dy * dy;
  }
}
