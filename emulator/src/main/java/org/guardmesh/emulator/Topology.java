package org.guardmesh.emulator;

import java.util.stream.IntStream;

/**
 * Tracks which radios are near each other as the stations move.
 *
 * <p>Each radio has a list of candidates within a range plus a margin (a Verlet list), rebuilt when
 * any radio has moved half the margin. A rebuild only records the positions. Each list follows when
 * it is first needed, or at the latest before the next rebuild, with the same result; so a
 * real-time driver can spread the work.
 */
abstract class Topology {
  final Mobility mobility;

  /** The range plus the margin. */
  final double reachM;

  /** The positions at {@link #rebuildUs}. */
  PairGrid grid;

  long rebuildUs;
  long positionsExpiryUs;

  private final double marginM;
  private final int[] radios;

  /** The candidates of this many leading {@link #radios} are known to be current. */
  private int mergedCount;

  Topology(Venue venue, Mobility mobility, double rangeM, double marginM, long startUs) {
    this.mobility = mobility;
    this.marginM = marginM;
    radios =
        IntStream.range(0, venue.stations().size())
            .filter(station -> venue.stations().get(station).hasRadio())
            .toArray();
    positionsExpiryUs = mobility.advanceTo(startUs);
    reachM = rangeM + marginM;
    grid = new PairGrid(mobility, radios, reachM);
    rebuildUs = startUs;
  }

  /** Returns a superset of the radios that can sense {@code station}, in ascending order. */
  abstract int[] getCandidates(int station);

  /** Returns whether two radios are linked in both directions, shadowing and faults aside. */
  abstract boolean isTwoWay(int first, int second);

  /**
   * Returns false if {@code station} cannot sense a frame that {@code sender} starts at about
   * {@code timeUs}, although it is in range.
   */
  boolean canSense(int sender, int station, long timeUs) {
    return true;
  }

  /** Runs after each change of the positions. */
  void onPositionsChanged() {}

  final void advanceTo(long timeUs) {
    if (timeUs < positionsExpiryUs) {
      return;
    }
    positionsExpiryUs = mobility.advanceTo(timeUs);
    onPositionsChanged();
    for (int station : radios) {
      double dx = mobility.xM[station] - grid.xM[station];
      double dy = mobility.yM[station] - grid.yM[station];
      if (dx * dx + dy * dy > marginM * marginM / 4) {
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
      getCandidates(radios[mergedCount++]);
    }
  }

  final boolean isInReach(int first, int second) {
    return getSquaredDistance(first, second) < reachM * reachM;
  }

  final double getSquaredDistance(int first, int second) {
    double dx = mobility.xM[first] - mobility.xM[second];
    double dy = mobility.yM[first] - mobility.yM[second];
    double dz = mobility.zM[first] - mobility.zM[second];
    return dx * dx + dy * dy + dz * dz;
  }

  final int countFloors(int first, int second) {
    return Math.abs(mobility.levels[first] - mobility.levels[second]);
  }
}
