package org.guardmesh.lab.plan;

import java.nio.file.Path;
import java.util.List;
import org.guardmesh.emulator.Elevation;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.Station;
import org.guardmesh.lab.scenario.VenueFiles;
import org.guardmesh.node.enrollment.LevelColumns;
import org.guardmesh.node.input.CsvTable;
import org.guardmesh.node.input.InputException;

/**
 * A position at which a fixed radio could be mounted.
 *
 * @param hasLan whether a cable from command's LAN can reach it
 */
public record Site(Point position, Elevation elevation, boolean hasLan, Access access) {
  /** What is known about reaching a site. */
  public enum Access {
    /** It is a post, or the user listed it. */
    KNOWN,
    /** It is within its level's bounding box, and in sight of a post there. */
    VISIBLE,
    /** It may be around a corner, but also in the ground beside a tunnel, or in mid-air. */
    HIDDEN
  }

  private static final int MAX_LISTED_COUNT = 10_000;

  /** Reads a table with the columns x_m and y_m, and optionally level, z_m and lan. */
  public static List<Site> readSites(Path file) {
    List<CsvTable.Row> rows = CsvTable.readRows(file, List.of("x_m", "y_m"));
    if (rows.isEmpty() || rows.size() > MAX_LISTED_COUNT) {
      throw new InputException(
          file + ": expected 1 to " + MAX_LISTED_COUNT + " sites, found " + rows.size());
    }
    return rows.stream().map(Site::parseRow).toList();
  }

  private static Site parseRow(CsvTable.Row row) {
    return new Site(
        new Point(VenueFiles.getCoordinate(row, "x_m"), VenueFiles.getCoordinate(row, "y_m")),
        new Elevation(LevelColumns.parseSiteLevel(row), LevelColumns.getHeightM(row)),
        !row.has("lan") || row.getBoolean("lan"),
        Access.KNOWN);
  }

  Station toStation(Station.Kind kind) {
    return new Station(kind, position, elevation, true);
  }

  /** Returns whether no radio has been added to {@code graph} here. */
  boolean isVacant(MeshGraph graph) {
    return graph.getAddedRadios().stream()
        .noneMatch(radio -> radio.post().equals(position) && radio.elevation().equals(elevation));
  }
}
