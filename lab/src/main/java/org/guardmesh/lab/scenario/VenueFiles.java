package org.guardmesh.lab.scenario;

import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.emulator.Elevation;
import org.guardmesh.emulator.Wall;
import org.guardmesh.node.enrollment.LevelColumns;
import org.guardmesh.node.enrollment.RosterFile;
import org.guardmesh.node.input.CsvTable;
import org.guardmesh.node.input.Fields;
import org.guardmesh.node.input.InputException;

/** Reads a scenario's device file and wall file. */
public final class VenueFiles {
  static final double MAX_COORDINATE_M = RosterFile.MAX_COORDINATE_M;
  static final List<String> DEVICE_COLUMNS = RosterFile.COLUMNS;
  static final List<String> WALL_COLUMNS = List.of("x1_m", "y1_m", "x2_m", "y2_m");

  private VenueFiles() {}

  public static List<Device> readDevices(Path file) {
    List<Device> devices = RosterFile.read(file).stream().map(VenueFiles::toDevice).toList();
    if (devices.stream().noneMatch(Device::hasClient)) {
      throw new InputException(file + ": expected at least one guard or screen");
    }
    return devices;
  }

  public static List<Wall> readWalls(Path file) {
    return CsvTable.readRows(file, WALL_COLUMNS).stream()
        .map(
            row ->
                new Wall(
                    getCoordinate(row, "x1_m"),
                    getCoordinate(row, "y1_m"),
                    getCoordinate(row, "x2_m"),
                    getCoordinate(row, "y2_m"),
                    row.has(LevelColumns.LEVEL) ? LevelColumns.parseLevel(row) : null))
        .toList();
  }

  public static double getCoordinate(Fields fields, String name) {
    return fields.getDouble(name, -MAX_COORDINATE_M, MAX_COORDINATE_M);
  }

  private static Device toDevice(RosterFile.Row row) {
    Member member = row.member();
    return new Device(
        member.id(),
        member.name(),
        member.role(),
        member.post().xM(),
        member.post().yM(),
        new Elevation(member.post().level(), row.heightM()),
        row.hasRadio(),
        member.talkgroups(),
        member.isObserver());
  }
}
