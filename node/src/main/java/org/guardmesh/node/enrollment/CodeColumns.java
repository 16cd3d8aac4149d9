package org.guardmesh.node.enrollment;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.guardmesh.node.input.CsvTable;
import org.guardmesh.node.input.InputException;

/** Finds the staff list's optional column of sign-in codes. */
final class CodeColumns {
  /** A table that has one of these has its codes there, whatever its other columns are. */
  private static final List<String> EXACT_NAMES = List.of("code", "pin", "badge", "badge_code");

  private static final Pattern VARIANT =
      Pattern.compile("(badge|pin)_*(code|number|num|no|nr|id|#)\\.?|(sign_?in|login)_*(code|pin)");

  /** Names that may or may not mean a code, such as {@code card_id}, but not {@code post_code}. */
  private static final Pattern AMBIGUOUS =
      Pattern.compile(
          "(.*[^a-z])?(access|employee|id|key|smart|staff|swipe|user)?"
              + "(badges?|pins?|card|passcode|password|barcode|rfid|nfc)"
              + "(code|id|no|nr|num|number|serial|tag|uid)?([^a-z].*)?"
              + "|((access|secret|security|staff|user|personal)_*)?codes?([^a-z].*)?");

  private CodeColumns() {}

  /** Returns the columns that hold codes, or throws if an ignored column might. */
  static List<String> select(Path file, List<CsvTable.Row> rows) {
    List<String> columns =
        rows.get(0).listColumns().stream()
            .filter(VARIANT.asMatchPredicate().or(AMBIGUOUS.asMatchPredicate()))
            .filter(column -> rows.stream().anyMatch(row -> row.has(column)))
            .toList();
    if (rows.get(0).listColumns().stream().anyMatch(EXACT_NAMES::contains)) {
      return columns.stream().filter(EXACT_NAMES::contains).toList();
    }
    List<String> variants = columns.stream().filter(VARIANT.asMatchPredicate()).toList();
    List<String> ambiguous = columns.stream().filter(AMBIGUOUS.asMatchPredicate()).toList();
    if (variants.isEmpty() && !ambiguous.isEmpty()) {
      throw new InputException(
          file
              + ": the column "
              + ambiguous.get(0)
              + " may hold sign-in codes; rename it to code to use them, or add an empty column"
              + " named code to have codes generated");
    }
    return variants;
  }
}
