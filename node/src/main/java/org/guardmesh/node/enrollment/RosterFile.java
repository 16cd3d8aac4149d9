package org.guardmesh.node.enrollment;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.input.CsvTable;
import org.guardmesh.node.input.InputException;

/** Reads a venue's device list, which is also a scenario's device file. */
public final class RosterFile {
  public static final double MAX_COORDINATE_M = 100_000;
  public static final List<String> COLUMNS =
      List.of("id", "name", "role", "x_m", "y_m", "radio", "talkgroups");

  /** One device of the file. */
  public record Row(int lineNumber, Member member, double heightM, boolean hasRadio) {}

  private RosterFile() {}

  /** Returns the devices in file order, or throws an {@link InputException} that names the line. */
  public static List<Row> read(Path file) {
    return read(file, List.of());
  }

  /** Reads a file that adds to or changes the {@code enrolled} devices. */
  public static List<Row> read(Path file, List<Member> enrolled) {
    List<Row> rows = new ArrayList<>();
    Map<Integer, Integer> lineNumbersById = new HashMap<>();
    List<CsvTable.Row> table = CsvTable.readRows(file, COLUMNS);
    TalkgroupColumn talkgroups = new TalkgroupColumn(table);
    LevelColumns levels = new LevelColumns(table);
    for (CsvTable.Row row : table) {
      Member member;
      try {
        member = parseMember(row, levels.getLevel(row), talkgroups.readNames(row));
      } catch (IllegalArgumentException overLimit) {
        throw new InputException(file, row.getLineNumber(), String.valueOf(overLimit.getMessage()));
      }
      Integer firstLineNumber = lineNumbersById.put(member.id(), row.getLineNumber());
      if (firstLineNumber != null) {
        throw row.createError("id", member.id() + " is already used on line " + firstLineNumber);
      }
      if (member.role().isFixedRadio() && !row.getBoolean("radio")) {
        throw row.createValueError("radio", "true for a repeater or wired_radio");
      }
      if (member.isObserver() && row.getBoolean("radio")) {
        throw row.createValueError(
            "radio", "false for an observer, which is only on command's LAN");
      }
      if (member.role().isFixedRadio() && !member.talkgroups().isEmpty()) {
        throw row.createValueError(
            "talkgroups",
            "an empty cell for a repeater or wired_radio, which forwards every talkgroup");
      }
      rows.add(
          new Row(
              row.getLineNumber(), member, LevelColumns.getHeightM(row), row.getBoolean("radio")));
    }
    if (rows.isEmpty()) {
      throw new InputException(file + ": expected at least one device below the header");
    }
    levels.checkNumbering(table, rows.stream().map(Row::member).toList(), enrolled);
    return rows;
  }

  /** The values of the column {@code role}. */
  private enum RoleName {
    GUARD,
    SCREEN,
    RELAY,
    REPEATER,
    WIRED_RADIO,
    OBSERVER
  }

  private static Member parseMember(CsvTable.Row row, int level, List<String> talkgroups) {
    RoleName name = row.getEnum("role", RoleName.class);
    return new Member(
        row.getInt("id", 1, Member.MAX_ID),
        row.getString("name"),
        name == RoleName.OBSERVER ? Role.SCREEN : Role.valueOf(name.name()),
        new Position(
            row.getDouble("x_m", -MAX_COORDINATE_M, MAX_COORDINATE_M),
            row.getDouble("y_m", -MAX_COORDINATE_M, MAX_COORDINATE_M),
            level),
        talkgroups,
        name == RoleName.OBSERVER);
  }
}
