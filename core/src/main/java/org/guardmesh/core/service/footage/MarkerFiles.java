package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps a set of names across a restart, as empty files, which fit a full disk. */
final class MarkerFiles {
  private final FootageStorage storage;
  private final Pattern namePattern;
  private final Set<String> syncedNames = new TreeSet<>();
  private final Set<String> writingNames = new TreeSet<>();
  private List<String> expectedNames = List.of();

  MarkerFiles(FootageStorage storage, Pattern namePattern) throws IOException {
    this.storage = storage;
    this.namePattern = namePattern;
    syncedNames.addAll(storage.listFileSizes().keySet());
    syncedNames.removeIf(name -> !namePattern.matcher(name).matches());
  }

  /** Returns the match of {@code namePattern} in each stored name. */
  List<Matcher> listMatches() {
    return syncedNames.stream()
        .map(namePattern::matcher)
        .filter(Matcher::matches)
        .collect(Collectors.toList());
  }

  /** Replaces the stored names. Another call retries a failed write. */
  void storeNames(List<String> names) {
    expectedNames = names;
    for (String name : names) {
      if (!syncedNames.contains(name) && writingNames.add(name)) {
        storage.append(
            name,
            new byte[0],
            failure -> {
              writingNames.remove(name);
              if (failure == null) {
                syncedNames.add(name);
                deleteReplacedFiles();
              }
            });
      }
    }
    deleteReplacedFiles();
  }

  private void deleteReplacedFiles() {
    if (syncedNames.containsAll(expectedNames)) {
      for (String name : new ArrayList<>(syncedNames)) {
        if (!expectedNames.contains(name)) {
          syncedNames.remove(name);
          storage.delete(name);
        }
      }
    }
  }
}
