package org.guardmesh.emulator;

import java.util.List;

/** The field profile's received power between two posts, without shadowing and fading. */
public record LinkBudget(FieldParameters radio, List<Wall> walls) {
  public double computeMeanPowerDbm(Station first, Station second) {
    Point from = first.post();
    Point to = second.post();
    int fromLevel = first.elevation().level();
    int toLevel = second.elevation().level();
    int wallCount = 0;
    for (Wall wall : walls) {
      if (wall.isOnLevels(fromLevel, toLevel)
          && wall.isCrossedBy(from.xM(), from.yM(), to.xM(), to.yM())) {
        wallCount++;
      }
    }
    double horizontalM = from.getDistanceM(to.xM(), to.yM());
    double verticalM = first.elevation().zM() - second.elevation().zM();
    return radio.computeMeanPowerDbm(Math.sqrt(horizontalM * horizontalM + verticalM * verticalM))
        - radio.computeObstacleLossDb(wallCount, Math.abs(fromLevel - toLevel));
  }

  /** Returns whether the emulator's connected components count the two posts as linked. */
  public boolean isLinked(Station first, Station second) {
    return computeMeanPowerDbm(first, second) >= FieldParameters.LINK_DBM;
  }
}
