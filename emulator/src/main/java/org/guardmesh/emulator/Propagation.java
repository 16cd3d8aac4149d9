package org.guardmesh.emulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides which radios sense and decode each other.
 *
 * <p>Each radio has a list of candidates within the interference range plus a margin (a Verlet
 * list), rebuilt when any radio has moved half the margin. A sender's {@link LinkTable} is derived
 * from its candidates when it transmits, and reused until a position, shadow or fault changes.
 *
 * <p>A rebuild only records the positions. Each list follows when it is first needed, or at the
 * latest before the next rebuild, with the same result; so a real-time driver can spread the work.
 */
final class Propagation {
  private static final double MARGIN_M = 3;

  /** One radio's surroundings at the last rebuild. {@code stations} is in ascending order. */
  private record Candidates(
      long rebuildUs, int[] stations, long[] shadows, boolean[] isDirectionLost, Wall[] walls) {}

  private static final Candidates NO_CANDIDATES =
      new Candidates(Long.MIN_VALUE, new int[0], new long[0], new boolean[0], new Wall[0]);

  private final Venue venue;
  private final Mobility mobility;
  private final Reachability reachability;
  private final PairModel pairs;
  private final int[] radios;
  private final Candidates[] candidates;
  private final double reachM;
  private long positionsExpiryUs;
  private PairGrid grid;
  private long rebuildUs;

  /** The candidates of this many leading {@link #radios} are known to be current. */
  private int mergedCount;

  Propagation(Venue venue, Mobility mobility, Reachability reachability, long seed, long startUs) {
    this.venue = venue;
    this.mobility = mobility;
    this.reachability = reachability;
    pairs = new PairModel(venue.radio(), seed);
    candidates = new Candidates[venue.stations().size()];
    Arrays.fill(candidates, NO_CANDIDATES);
    radios =
        IntStream.range(0, candidates.length)
            .filter(i -> venue.stations().get(i).hasRadio())
            .toArray();
    positionsExpiryUs = mobility.advanceTo(startUs);
    reachM = venue.radio().computeInterferenceRangeM() + MARGIN_M;
    grid = new PairGrid(mobility, radios, reachM);
    rebuildUs = startUs;
  }

  void advanceTo(long timeUs) {
    if (timeUs < positionsExpiryUs) {
      return;
    }
    positionsExpiryUs = mobility.advanceTo(timeUs);
    for (int station : radios) {
      double dx = mobility.xM[station] - grid.xM[station];
      double dy = mobility.yM[station] - grid.yM[station];
      if (dx * dx + dy * dy > MARGIN_M * MARGIN_M / 4) {
        mergeCandidates(radios.length);
        grid = new PairGrid(mobility, radios, reachM);
        rebuildUs = timeUs;
        mergedCount = 0;
        return;
      }
    }
  }

  /** Brings the candidates of up to {@code radioCount} more radios up to date. */
  void mergeCandidates(int radioCount) {
    int endIndex = Math.min(mergedCount + radioCount, radios.length);
    while (mergedCount < endIndex) {
      getCurrentCandidates(radios[mergedCount++]);
    }
  }

  /** Makes {@code table} valid for a frame that {@code sender} starts at {@code timeUs}. */
  void updateLinks(int sender, LinkTable table, long timeUs) {
    if (timeUs < table.expiryUs && table.reachabilityVersion == reachability.getVersion()) {
      return;
    }
    advanceTo(timeUs);
    RadioParameters radio = venue.radio();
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
      double squareM = getSquaredDistance(sender, receiver);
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

  /** Returns a superset of the radios in range of {@code station}. */
  int[] getCandidates(int station) {
    return getCurrentCandidates(station).stations();
  }

  /**
   * Returns whether two radios decode each other in both directions, shadowing and faults aside.
   */
  boolean isTwoWay(int first, int second) {
    return getSquaredDistance(first, second) <= venue.radio().rangeM() * venue.radio().rangeM()
        && !isWallBetween(getCurrentCandidates(first), first, second)
        && !pairs.isDirectionLost(first, second)
        && !pairs.isDirectionLost(second, first);
  }

  private double getSquaredDistance(int first, int second) {
    double dx = mobility.xM[first] - mobility.xM[second];
    double dy = mobility.yM[first] - mobility.yM[second];
    return dx * dx + dy * dy;
  }

  private boolean isWallBetween(Candidates near, int first, int second) {
    for (Wall wall : near.walls()) {
      if (wall.isCrossedBy(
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
