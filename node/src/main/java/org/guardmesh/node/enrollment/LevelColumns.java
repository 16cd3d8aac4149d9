package org.guardmesh.node.enrollment;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.node.input.CsvTable;
import org.guardmesh.node.input.Fields;

/** A roster's optional {@code level} and {@code z_m} columns. Either one implies the other. */
public final class LevelColumns {
  public static final String LEVEL = "level";
  public static final String HEIGHT = "z_m";

  private static final double STOREY_HEIGHT_M = 4;
  private static final double MAX_HEIGHT_M = Position.MAX_LEVEL * STOREY_HEIGHT_M;

  /** Heights with smaller steps between them, such as the rows of a stand, are one level. */
  private static final double MIN_STOREY_HEIGHT_M = 2.5;

  private final boolean hasLevels;
  private final Map<Double, Integer> levelsByHeightM = new TreeMap<>();

  LevelColumns(List<CsvTable.Row> rows) {
    hasLevels = rows.stream().anyMatch(row -> row.has(LEVEL));
    if (!hasLevels) {
      rows.forEach(row -> levelsByHeightM.put(getHeightM(row), 0));
      assignLevels();
    }
  }

  /** Parses a row of a table other than the roster, whose heights cannot imply the levels. */
  public static int parseSiteLevel(CsvTable.Row row) {
    if (!row.has(LEVEL) && getHeightM(row) != 0) {
      throw row.createError(LEVEL, "a value is required, because z_m is not 0");
    }
    return row.has(LEVEL) ? parseLevel(row) : 0;
  }

  /** Returns the value of a row's {@code level} cell. */
  public static int parseLevel(Fields row) {
    return row.getInt(LEVEL, -Position.MAX_LEVEL, Position.MAX_LEVEL);
  }

  int getLevel(CsvTable.Row row) {
    if (!hasLevels) {
      return Objects.requireNonNull(levelsByHeightM.get(getHeightM(row)));
    }
    if (!row.has(LEVEL) && getHeightM(row) != 0) {
      throw row.createError(
          LEVEL, "the cell is empty, but z_m is not 0 and other rows have levels");
    }
    return row.has(LEVEL) ? parseLevel(row) : 0;
  }

  /**
   * Rejects levels that only this file's heights imply, if the {@code enrolled} devices that it
   * omits could change their numbers. {@code members} has the device of each of {@code rows}.
   */
  void checkNumbering(List<CsvTable.Row> rows, List<Member> members, List<Member> enrolled) {
    Map<Integer, Integer> omittedLevelsById = new HashMap<>();
    enrolled.forEach(member -> omittedLevelsById.put(member.id(), member.post().level()));
    Set<Integer> unchangedLevels = new HashSet<>();
    for (Member member : members) {
      if (Objects.equals(omittedLevelsById.remove(member.id()), member.post().level())) {
        unchangedLevels.add(member.post().level());
      }
    }
    if (hasLevels || unchangedLevels.containsAll(omittedLevelsById.values())) {
      return;
    }
    for (int index = 0; index < rows.size(); index++) {
      CsvTable.Row row = rows.get(index);
      if (getHeightM(row) != 0 && !unchangedLevels.contains(members.get(index).post().level())) {
        throw row.createError(
            LEVEL,
            "a value is required, because z_m is not 0 and the file omits enrolled devices;"
                + " add a level column, or list every device");
      }
    }
  }

  public static double getHeightM(CsvTable.Row row) {
    return row.getDouble(
        HEIGHT,
        -MAX_HEIGHT_M,
        MAX_HEIGHT_M,
        row.has(LEVEL) ? STOREY_HEIGHT_M * parseLevel(row) : 0);
  }

  /** Numbers the groups of heights in order, with 0 for that of the height nearest to 0. */
  private void assignLevels() {
    int level = 0;
    double previousM = Double.NEGATIVE_INFINITY;
    for (Map.Entry<Double, Integer> entry : levelsByHeightM.entrySet()) {
      level += entry.getKey() - previousM >= MIN_STOREY_HEIGHT_M ? 1 : 0;
      entry.setValue(level);
      previousM = entry.getKey();
    }
    levelsByHeightM.keySet().stream()
        .min(Comparator.comparingDouble(Math::abs))
        .map(levelsByHeightM::get)
        .ifPresent(ground -> levelsByHeightM.replaceAll((heightM, index) -> index - ground));
  }
}
