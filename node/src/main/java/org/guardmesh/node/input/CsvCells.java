package org.guardmesh.node.input;

import java.util.regex.Pattern;

/** Writes users' text into CSV files so that a spreadsheet shows it as text. */
public final class CsvCells {
  /** Where a formula can start: a spreadsheet may also split cells at semicolons and tabs. */
  private static final Pattern FORMULA_START =
      Pattern.compile("(^|[;\\t\\r\\n])(?=[\\s\"]*+[=+\\-@＝＋－＠])");

  private CsvCells() {}

  public static String formatCell(String text) {
    return '"' + FORMULA_START.matcher(text).replaceAll("$1'").replace("\"", "\"\"") + '"';
  }
}
