package org.guardmesh.emulator;

import java.util.List;

/** The field profile's received power between two posts, without shadowing and fading. */
public record LinkBudget(FieldParameters radio, List<Wall> walls) {
  public double computeMeanPowerDbm(Station first, Station second) {
    double horizontalM = first.post().getDistanceM(second.post().xM(), second.post().yM());
    double verticalM = first.elevation().zM() - second.elevation().zM();
    int floorCount = Math.abs(first.elevation().level() - second.elevation().level());
    return radio.computeMeanPowerDbm(Math.sqrt(horizontalM * horizontalM + verticalM * verticalM))
        - radio.computeObstacleLossDb(countWalls(first, second), floorCount);
  }

  public int countWalls(Station first, Station second) {
    Point from = first.post();
    Point to = second.post();
    int wallCount = 0;
    for (Wall wall : walls) {
      if (wall.isOnLevels(first.elevation().level(), second.elevation().level())
          && wall.isCrossedBy(from.xM(), from.yM(), to.xM(), to.yM())) {
        wallCount++;
      }
    }
    return wallCount;
  }

  /** Returns a faster budget that is equal for paths within {@code rangeM} of {@code center}. */
  public LinkBudget withWallsNear(Point center, double rangeM) {
    return new LinkBudget(
        radio,
        walls.stream().filter(wall -> wall.isNear(center.xM(), center.yM(), rangeM)).toList());
  }

  /** Returns whether the emulator's connected components count the two posts as linked. */
  public boolean isLinked(Station first, Station second) {
    return computeMeanPowerDbm(first, second) >= FieldParameters.LINK_DBM;
  }

  /** Returns whether, at the mean power, a frame from one post makes the other's channel busy. */
  public boolean isSensed(Station first, Station second) {
    return computeMeanPowerDbm(first, second) >= FieldParameters.DETECTION_DBM;
  }
}
