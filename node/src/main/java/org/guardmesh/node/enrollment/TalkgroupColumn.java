package org.guardmesh.node.enrollment;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.node.input.CsvTable;

/**
 * The {@code talkgroups} column of a table. If any of its cells has a semicolon, comma or vertical
 * bar, those separate the names, which may then contain spaces. Otherwise spaces separate them.
 */
final class TalkgroupColumn {
  static final String NAME = "talkgroups";

  private static final Pattern PUNCTUATION = Pattern.compile("[;,|]");
  private static final Pattern PUNCTUATION_OR_NEWLINE = Pattern.compile("[;,|\\n]");
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  private final Pattern separator;

  /** The first spelling of each name, by its normalized form. */
  private final Map<String, String> spellings =
      new HashMap<>(Map.of(Talkgroups.ALL, Talkgroups.ALL));

  TalkgroupColumn(List<CsvTable.Row> rows) {
    separator =
        rows.stream().anyMatch(TalkgroupColumn::hasPunctuation)
            ? PUNCTUATION_OR_NEWLINE
            : WHITESPACE;
    for (CsvTable.Row row : rows) {
      splitCell(row).forEach(name -> spellings.putIfAbsent(Talkgroups.normalizeName(name), name));
    }
  }

  List<String> readNames(CsvTable.Row row) {
    List<String> names = splitCell(row);
    for (String name : names) {
      if (Talkgroups.isReserved(name)
          || name.startsWith("@")
          || name.chars().anyMatch(Character::isISOControl)) {
        throw row.createError(
            NAME,
            "'"
                + name
                + "' is reserved: a name cannot be call-ID or emergency-ID, start with @, or have a control character");
      }
      if (!hasPunctuation(row) && isListOfNames(name)) {
        throw row.createError(
            NAME,
            "'"
                + name
                + "' may be several talkgroups, because other rows separate names with"
                + " punctuation; put semicolons between the names, or one after a single name");
      }
    }
    return names.stream()
        .map(name -> spellings.getOrDefault(Talkgroups.normalizeName(name), name))
        .distinct()
        .toList();
  }

  private boolean isListOfNames(String name) {
    List<String> words = List.of(WHITESPACE.split(Talkgroups.normalizeName(name), -1));
    return words.size() > 1
        && (words.contains(Talkgroups.ALL) || spellings.keySet().containsAll(words));
  }

  private List<String> splitCell(CsvTable.Row row) {
    return separator
        .splitAsStream(row.getString(NAME, ""))
        .map(name -> WHITESPACE.matcher(name).replaceAll(" ").strip())
        .filter(name -> !name.isEmpty())
        .toList();
  }

  private static boolean hasPunctuation(CsvTable.Row row) {
    return PUNCTUATION.matcher(row.getString(NAME, "")).find();
  }
}
