package org.guardmesh.node.enrollment;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueAuthority.StaffMember;
import org.guardmesh.node.input.CsvCells;
import org.guardmesh.node.input.CsvTable;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.input.TextFiles;
import org.guardmesh.node.storage.SecretFiles;

/** Reads the staff list, and writes the sign-in codes that the authority generates for it. */
public final class StaffFile {
  private static final List<String> COLUMNS = List.of("staff_id", "name", TalkgroupColumn.NAME);

  private static final int MIN_CODE_LENGTH = 6;
  private static final int MAX_CODE_LENGTH = 64;
  private static final int MAX_ROW_COUNT = 20_000;

  private static final Pattern ZERO_DECIMALS =
      Pattern.compile("^(\\d+|\\d{1,3}(?:\\h\\d{3})+)[.,]0{1,2}$");

  private static final Pattern TOTAL_NAME =
      Pattern.compile("(?i)(grand |sub[- ]?)?totals?([ :].*)?");
  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          TOTAL_NAME
              + "|.* total|(grand )?(sum|(head ?)?count|totale|totaal|summe|somme|(gesamt)?ergebnis|gesamt):?");

  /** One person of the file. {@code isGenerated} says that the file gave no code. */
  public record Row(Person person, String code, boolean isGenerated) {}

  private StaffFile() {}

  /** Returns the people in file order, or throws an {@link InputException} that names the line. */
  public static List<Row> read(Path file, VenueAuthority authority) {
    List<CsvTable.Row> table = CsvTable.readRows(file, COLUMNS);
    if (table.isEmpty() || table.size() > MAX_ROW_COUNT) {
      throw new InputException(
          file
              + ": expected 1 to "
              + MAX_ROW_COUNT
              + " people below the header, found "
              + table.size());
    }
    TalkgroupColumn talkgroups = new TalkgroupColumn(table, listTalkgroups(authority.getRoster()));
    List<String> codeColumns = CodeColumns.select(file, table);
    Map<String, Integer> lineNumbersById = new HashMap<>();
    Map<String, Integer> lineNumbersByCode = new HashMap<>();
    Set<String> previousIds =
        authority.getRoster().listStaff().stream().map(Person::staffId).collect(Collectors.toSet());
    List<Row> rows = new ArrayList<>();
    for (CsvTable.Row row : table) {
      if (isTotal(row)) {
        throw row.createError("staff_id", "the row is a total, not a person; delete it");
      }
      Person person;
      try {
        person =
            new Person(
                readStaffId(row, previousIds), row.getString("name"), talkgroups.readNames(row));
      } catch (IllegalArgumentException overLimit) {
        throw new InputException(file, row.getLineNumber(), String.valueOf(overLimit.getMessage()));
      }
      checkUnique(row, "staff_id", person.staffId().toUpperCase(Locale.ROOT), lineNumbersById);
      Optional<String> ownCode = readCode(row, codeColumns);
      String code = ownCode.orElseGet(() -> authority.deriveSignInCode(person.staffId()));
      // A sign-in ignores extra leading zeros.
      checkUnique(row, "code", SignInKey.stripLeadingZeros(code), lineNumbersByCode);
      rows.add(new Row(person, code, ownCode.isEmpty()));
    }
    checkLeadingZeros(file, lineNumbersById, previousIds);
    checkSeparators(file, lineNumbersById, previousIds);
    return rows;
  }

  /**
   * A spreadsheet puts the label of a total in the table's first column. Outside staff_id, a label
   * such as Sum can also be a name or a note, so the row must then lack a person's other text.
   */
  private static boolean isTotal(CsvTable.Row row) {
    String name = row.getString("name", "");
    if (TOTAL_LABEL.matcher(row.getString("staff_id", "")).matches()
        || TOTAL_NAME.matcher(name).matches()) {
      return true;
    }
    return row.listCells().stream().anyMatch(TOTAL_LABEL.asMatchPredicate())
        && Stream.of(name, row.getString(TalkgroupColumn.NAME, ""))
            .allMatch(
                text ->
                    TOTAL_LABEL.matcher(text).matches()
                        || text.chars().noneMatch(Character::isLetter));
  }

  /** Omits a word of a longer name that no device has by itself: an earlier import split it off. */
  private static List<String> listTalkgroups(Roster roster) {
    Set<String> enrolledNames = new HashSet<>();
    roster.listMembers().forEach(member -> enrolledNames.addAll(member.talkgroups()));
    Set<String> words = new HashSet<>();
    for (String name : roster.listTalkgroups()) {
      if (name.contains(" ")) {
        words.addAll(List.of(Talkgroups.normalizeName(name).split(" ", -1)));
      }
    }
    return roster.listTalkgroups().stream()
        .filter(
            name -> enrolledNames.contains(name) || !words.contains(Talkgroups.normalizeName(name)))
        .toList();
  }

  /** A staff ID that lost its zeros would replace the person, with another generated code. */
  private static void checkLeadingZeros(
      Path file, Map<String, Integer> lineNumbersById, Set<String> previousIds) {
    for (String previousId : previousIds) {
      String strippedId = SignInKey.stripLeadingZeros(previousId);
      Integer lineNumber = lineNumbersById.get(strippedId);
      if (previousId.matches("0[0-9]+")
          && lineNumber != null
          && !lineNumbersById.containsKey(previousId)
          && !previousIds.contains(strippedId)) {
        throw new InputException(
            file,
            lineNumber,
            String.format(
                "staff_id: %s was %s in the previous list, so a spreadsheet may have dropped its"
                    + " leading zeros; format the column as text and restore them",
                strippedId, previousId));
      }
    }
  }

  /** A staff ID can have separators of its own, so only one whose separators changed is refused. */
  private static void checkSeparators(
      Path file, Map<String, Integer> lineNumbersById, Set<String> previousIds) {
    Map<String, String> removedIdsByDigits = new HashMap<>();
    previousIds.stream()
        .filter(staffId -> !lineNumbersById.containsKey(staffId))
        .filter(ZERO_DECIMALS.asMatchPredicate().negate()) // No file can give such an ID.
        .forEach(staffId -> removedIdsByDigits.put(stripSeparators(staffId), staffId));
    lineNumbersById.forEach(
        (staffId, lineNumber) -> {
          String digits = stripSeparators(staffId);
          String previousId = removedIdsByDigits.get(digits);
          if (previousId != null
              && digits.matches("[1-9]\\d{3,}")
              && !previousIds.contains(staffId)) {
            throw new InputException(
                file,
                lineNumber,
                String.format(
                    "staff_id: %s was %s in the previous list, so a spreadsheet may have changed its"
                        + " thousands separators or decimals; write it as in that list",
                    staffId, previousId));
          }
        });
  }

  private static String stripSeparators(String staffId) {
    return staffId.replaceFirst("[.,]0{1,2}$|(?<=\\d{4})[.,]0+$", "").replaceAll("[.,'’\\h]", "");
  }

  /** Derives each row's key, on all cores because that is deliberately slow. */
  public static List<StaffMember> deriveKeys(List<Row> rows, String venueId) {
    return rows.parallelStream()
        .map(
            row ->
                new StaffMember(
                    row.person(),
                    new SignInKey(row.code(), venueId),
                    SignInKey.normalizeCode(row.code()).length()
                        >= VenueAuthority.LONG_CODE_LENGTH))
        .toList();
  }

  /** Writes {@code rows} with their codes, as a CSV file that only its owner can read. */
  public static void writeCodes(Path file, List<Row> rows) throws IOException {
    StringBuilder text = new StringBuilder(TextFiles.BYTE_ORDER_MARK + "staff_id,name,code\n");
    for (Row row : rows) {
      Person person = row.person();
      text.append(
          String.join(
              ",",
              CsvCells.formatCell(person.staffId()),
              CsvCells.formatCell(person.name()),
              row.code()));
      text.append('\n');
    }
    SecretFiles.replace(file, text.toString().getBytes(StandardCharsets.UTF_8), true);
  }

  /** Releases up to 0.5.0 listed a formula literally, and the generated code depends on the ID. */
  private static String readStaffId(CsvTable.Row row, Set<String> previousIds) {
    return row.findTextFormula("staff_id")
        .filter(previousIds::contains)
        .orElseGet(() -> readIdentifier(row, "staff_id"));
  }

  /** A spreadsheet may save the whole number 1042 as 1042.0. */
  private static String readIdentifier(CsvTable.Row row, String column) {
    String text = row.getString(column);
    if (text.matches("\\d([.,]\\d+)?[eE]\\+\\d+")) {
      throw row.createError(
          column, "the spreadsheet has rounded the " + column + "; format the column as text");
    }
    return ZERO_DECIMALS.matcher(text).replaceFirst("$1");
  }

  /** Errors never quote a code, which is a secret. */
  private static Optional<String> readCode(CsvTable.Row row, List<String> codeColumns) {
    List<String> columns = codeColumns.stream().filter(row::has).toList();
    if (columns.isEmpty()) {
      return Optional.empty();
    }
    if (columns.size() > 1) {
      throw row.createError(String.join(", ", columns), "a person has only one code");
    }
    row.rejectGroupedDigits(columns.get(0));
    String code = readIdentifier(row, columns.get(0)).replaceFirst("^(\\d{4,})[.,]0+$", "$1");
    int length = SignInKey.normalizeCode(code).length();

    if (length < MIN_CODE_LENGTH || length > MAX_CODE_LENGTH) {
      throw row.createError(
          columns.get(0),
          String.format(
              "expected %d to %d characters, found %d; %sleave the cell empty to have a code generated",
              MIN_CODE_LENGTH,
              MAX_CODE_LENGTH,
              length,
              length < MIN_CODE_LENGTH && code.matches("[0-9]+")
                  ? "format the column as text if a spreadsheet dropped leading zeros, or "
                  : ""));
    }
    return Optional.of(code);
  }

  private static void checkUnique(
      CsvTable.Row row, String column, String value, Map<String, Integer> lineNumbersByValue) {
    Integer firstLineNumber = lineNumbersByValue.put(value, row.getLineNumber());
    if (firstLineNumber != null) {
      throw row.createError(column, "the value is already used on line " + firstLineNumber);
    }
  }
}
