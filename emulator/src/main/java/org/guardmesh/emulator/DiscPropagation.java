package org.guardmesh.emulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which radios of the ideal profile sense and decode each other. A sender's {@link
 * LinkTable} is derived from its candidates when it transmits, and reused until a position, shadow
 * or fault changes.
 */
final class DiscPropagation extends Topology {
  private static final double MARGIN_M = 3;

  /** One radio's surroundings at the last rebuild. {@code stations} is in ascending order. */
  private record Candidates(
      long rebuildUs, int[] stations, long[] shadows, boolean[] isDirectionLost, Wall[] walls) {}

  private static final Candidates NO_CANDIDATES =
      new Candidates(Long.MIN_VALUE, new int[0], new long[0], new boolean[0], new Wall[0]);

  private final Venue venue;
  private final RadioParameters radio;
  private final Reachability reachability;
  private final PairModel pairs;
  private final Candidates[] candidates;
  private final double squaredFloorFactor;

  DiscPropagation(
      Venue venue,
      RadioParameters radio,
      Mobility mobility,
      Reachability reachability,
      long seed,
      long startUs) {
    super(venue, mobility, radio.computeInterferenceRangeM(), MARGIN_M, startUs);
    this.venue = venue;
    this.radio = radio;
    this.reachability = reachability;
    squaredFloorFactor =
        StrictMath.pow(10, radio.levelLossDb() / (5 * FieldParameters.DEFAULTS.exponent()));
    pairs = new PairModel(radio, seed);
    candidates = new Candidates[venue.stations().size()];
    Arrays.fill(candidates, NO_CANDIDATES);
  }

  /** Makes {@code table} valid for a frame that {@code sender} starts at {@code timeUs}. */
  void updateLinks(int sender, LinkTable table, long timeUs) {
    if (timeUs < table.expiryUs && table.reachabilityVersion == reachability.getVersion()) {
      return;
    }
    advanceTo(timeUs);
    Candidates near = getCurrentCandidates(sender);
    int[] stations = near.stations();
    long[] shadows = near.shadows();
    if (table.stations.length < stations.length) {
      table.stations = new int[stations.length];
      table.lossThresholds = new int[stations.length];
    }
    double senseRangeM = radio.computeInterferenceRangeM();
    long expiryUs = positionsExpiryUs;
    int count = 0;
    for (int i = 0; i < stations.length; i++) {
      int receiver = stations[i];
      double squareM = getSquaredPathLength(sender, receiver);
      if (squareM > senseRangeM * senseRangeM
          || !reachability.isPowered(receiver)
          || isWallBetween(near, sender, receiver)) {
        continue;
      }
      long shadow = pairs.advanceShadow(sender, receiver, shadows[i], timeUs);
      shadows[i] = shadow;
      expiryUs = Math.min(expiryUs, PairModel.getChangeUs(shadow));
      boolean isLost =
          squareM > radio.rangeM() * radio.rangeM()
              || PairModel.isBlocked(shadow)
              || near.isDirectionLost()[i]
              || reachability.isCut(sender, receiver);
      double loss = isLost ? 1 : radio.getLoss(Math.sqrt(squareM));
      table.stations[count] = receiver;
      table.lossThresholds[count++] = (int) (loss * LinkTable.ALWAYS_LOST);
    }
    table.count = count;
    table.expiryUs = expiryUs;
    table.reachabilityVersion = reachability.getVersion();
  }

  @Override
  int[] getCandidates(int station) {
    return getCurrentCandidates(station).stations();
  }

  @Override
  boolean isTwoWay(int first, int second) {
    return getSquaredPathLength(first, second) <= radio.rangeM() * radio.rangeM()
        && !isWallBetween(getCurrentCandidates(first), first, second)
        && !pairs.isDirectionLost(first, second)
        && !pairs.isDirectionLost(second, first);
  }

  private double getSquaredPathLength(int first, int second) {
    int floorCount = countFloors(first, second);
    double squareM = getSquaredDistance(first, second);
    for (int floor = 0; floor < floorCount; floor++) {
      squareM = Math.max(squareM, 1) * squaredFloorFactor;
    }
    return squareM;
  }

  private boolean isWallBetween(Candidates near, int first, int second) {
    for (Wall wall : near.walls()) {
      if (wall.isOnLevels(mobility.levels[first], mobility.levels[second])
          && wall.isCrossedBy(
              mobility.xM[first], mobility.yM[first], mobility.xM[second], mobility.yM[second])) {
        return true;
      }
    }
    return false;
  }

  private Candidates getCurrentCandidates(int station) {
    if (candidates[station].rebuildUs() != rebuildUs && venue.stations().get(station).hasRadio()) {
      candidates[station] = createCandidates(station, grid.findNeighbors(station));
    }
    return candidates[station];
  }

  /** Carries over the state of the pairs that remain, and draws that of the new ones. */
  private Candidates createCandidates(int station, int[] stations) {
    Candidates old = candidates[station];
    long[] shadows = new long[stations.length];
    boolean[] isDirectionLost = new boolean[stations.length];
    int oldIndex = 0;
    for (int i = 0; i < stations.length; i++) {
      while (oldIndex < old.stations().length && old.stations()[oldIndex] < stations[i]) {
        oldIndex++;
      }
      if (oldIndex < old.stations().length && old.stations()[oldIndex] == stations[i]) {
        shadows[i] = old.shadows()[oldIndex];
        isDirectionLost[i] = old.isDirectionLost()[oldIndex];
      } else {
        shadows[i] = pairs.drawShadow(station, stations[i], rebuildUs);
        isDirectionLost[i] = pairs.isDirectionLost(station, stations[i]);
      }
    }
    List<Wall> walls = new ArrayList<>();
    for (Wall wall : venue.walls()) {
      if (wall.isNear(grid.xM[station], grid.yM[station], reachM)) {
        walls.add(wall);
      }
    }
    return new Candidates(
        rebuildUs, stations, shadows, isDirectionLost, walls.toArray(Wall[]::new));
  }
}
