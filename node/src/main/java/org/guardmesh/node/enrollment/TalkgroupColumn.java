package org.guardmesh.node.enrollment;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.node.input.CsvTable;

/**
 * The {@code talkgroups} column of a table. If any of its cells has a semicolon, comma or vertical
 * bar, those separate the names, which may then contain spaces. Otherwise spaces separate them,
 * except within a name that the venue already has.
 */
final class TalkgroupColumn {
  static final String NAME = "talkgroups";

  private static final Pattern PUNCTUATION = Pattern.compile("[;,|]");
  private static final Pattern PUNCTUATION_OR_NEWLINE = Pattern.compile("[;,|\\n]");
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  private static final int MAX_WORD_COUNT = Member.MAX_TALKGROUP_BYTES / 2;

  private final Pattern separator;

  /** The first spelling of each name, by its normalized form. */
  private final Map<String, String> spellings =
      new HashMap<>(Map.of(Talkgroups.ALL, Talkgroups.ALL));

  /** The venue's talkgroups, normalized. */
  private final Set<String> knownNames;

  TalkgroupColumn(List<CsvTable.Row> rows) {
    this(rows, List.of());
  }

  TalkgroupColumn(List<CsvTable.Row> rows, Collection<String> venueTalkgroups) {
    knownNames =
        venueTalkgroups.stream().map(Talkgroups::normalizeName).collect(Collectors.toSet());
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
                + "' may be several talkgroups or one; put semicolons between the names, or one after a single name");
      }
    }
    checkUnknownWords(row, names);
    return names.stream()
        .map(name -> spellings.getOrDefault(Talkgroups.normalizeName(name), name))
        .distinct()
        .toList();
  }

  /** In a venue whose names have spaces, two new words in succession may be one new name. */
  private void checkUnknownWords(CsvTable.Row row, List<String> names) {
    if (!separator.equals(WHITESPACE)
        || knownNames.stream().noneMatch(name -> name.contains(" "))) {
      return;
    }
    for (int index = 1; index < names.size(); index++) {
      if (!isKnown(names.get(index - 1)) && !isKnown(names.get(index))) {
        throw row.createError(
            NAME,
            "'"
                + String.join(" ", names.subList(index - 1, index + 1))
                + "' is not a talkgroup of the venue, and may be one new name or two; put a"
                + " semicolon after each name");
      }
    }
  }

  private boolean isKnown(String name) {
    String normalizedName = Talkgroups.normalizeName(name);
    return knownNames.contains(normalizedName) || normalizedName.equals(Talkgroups.ALL);
  }

  private boolean isListOfNames(String name) {
    List<String> words = List.of(WHITESPACE.split(Talkgroups.normalizeName(name), -1));
    if (isKnown(name)) {
      return words.size() > 1 && words.stream().allMatch(this::isKnown);
    }
    return words.size() > 1
        && (words.contains(Talkgroups.ALL) || spellings.keySet().containsAll(words));
  }

  private List<String> splitCell(CsvTable.Row row) {
    List<String> parts =
        separator
            .splitAsStream(row.getString(NAME, ""))
            .map(name -> WHITESPACE.matcher(name).replaceAll(" ").strip())
            .filter(name -> !name.isEmpty())
            .toList();
    return separator.equals(WHITESPACE) ? joinKnownNames(parts) : parts;
  }

  /** Joins each longest run of {@code words} that is a name of the venue. */
  private List<String> joinKnownNames(List<String> words) {
    List<String> names = new ArrayList<>();
    int start = 0;
    while (start < words.size()) {
      int end = Math.min(words.size(), start + MAX_WORD_COUNT);
      while (end > start + 1 && !isKnown(String.join(" ", words.subList(start, end)))) {
        end--;
      }
      names.add(String.join(" ", words.subList(start, end)));
      start = end;
    }
    return names;
  }

  private static boolean hasPunctuation(CsvTable.Row row) {
    return PUNCTUATION.matcher(row.getString(NAME, "")).find();
  }
}
