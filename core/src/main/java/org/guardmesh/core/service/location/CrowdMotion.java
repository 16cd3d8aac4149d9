package org.guardmesh.core.service.location;

import java.util.HashMap;
import java.util.Map;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;

/**
 * A screen's record of the areas that many guards are leaving. A report takes seconds to arrive, so
 * the guards whom it still shows there have probably moved too.
 */
public final class CrowdMotion {
  private static final double CELL_SIZE_M = 30;
  private static final double WINDOW_US = 15_000_000;

  /** Fewer departures from a cell within the window are single guards on their way. */
  private static final double MIN_DEPARTURE_COUNT = 3;

  /** After this silence, a guard may have gone as far as those who left. */
  private static final double FULL_SILENCE_MS = 6_000;

  /** The cells of a large campus. Only a faulty device's positions could fill more. */
  private static final int MAX_CELL_COUNT = 10_000;

  private record Cell(long column, long row, int level) {
    static Cell of(Position point) {
      return new Cell(
          Math.round(point.xM() / CELL_SIZE_M),
          Math.round(point.yM() / CELL_SIZE_M),
          point.level());
    }
  }

  /** Sums that decay exponentially after {@code timeUs}. */
  private record Departures(double count, double distanceSumM, long timeUs) {
    Departures decayTo(long nowUs) {
      double factor = StrictMath.exp((timeUs - nowUs) / WINDOW_US);
      return new Departures(factor * count, factor * distanceSumM, nowUs);
    }
  }

  private final Map<Cell, Departures> departuresByCell = new HashMap<>();

  /** Records that a device's position has changed from {@code previous} to {@code next}. */
  public void addChange(ReportedPosition previous, ReportedPosition next, long nowUs) {
    double distanceM = previous.position().getDistanceM(next.position());
    if (previous.radiusM() == 0 || distanceM <= Math.hypot(previous.radiusM(), next.radiusM())) {
      return;
    }
    if (departuresByCell.size() >= MAX_CELL_COUNT) {
      departuresByCell.clear();
    }
    Cell cell = Cell.of(previous.position());
    Departures past =
        departuresByCell.getOrDefault(cell, new Departures(0, 0, nowUs)).decayTo(nowUs);
    departuresByCell.put(
        cell, new Departures(past.count() + 1, past.distanceSumM() + distanceM, nowUs));
  }

  /** Returns how far a device at {@code point} may have moved in {@code silenceMs} with a crowd. */
  public double estimateDriftM(Position point, long silenceMs, long nowUs) {
    Departures departures = departuresByCell.get(Cell.of(point));
    return departures == null || departures.decayTo(nowUs).count() < MIN_DEPARTURE_COUNT
        ? 0
        : departures.distanceSumM() / departures.count() * Math.min(1, silenceMs / FULL_SILENCE_MS);
  }
}
