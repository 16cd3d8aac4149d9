package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.MarkerSet;

/** The {@link MarkerSet} of the names in a {@link FootageStorage} that match one pattern. */
final class MarkerFiles {
  private final Pattern namePattern;
  private final MarkerSet markers;

  MarkerFiles(FootageStorage storage, Pattern namePattern) throws IOException {
    this.namePattern = namePattern;
    List<String> names = new ArrayList<>(storage.listFileSizes().keySet());
    names.removeIf(name -> !namePattern.matcher(name).matches());
    markers =
        new MarkerSet(
            (name, completion) -> storage.append(name, new byte[0], completion),
            (name, completion) -> {
              storage.delete(name);
              completion.onComplete(null);
            },
            "",
            names);
  }

  /** Returns the match of {@code namePattern} in each stored name. */
  List<Matcher> listMatches() {
    return markers.listValues().stream()
        .map(namePattern::matcher)
        .filter(Matcher::matches)
        .collect(Collectors.toList());
  }

  /** Replaces the stored names. Another call retries a failed write. */
  void storeNames(List<String> names) {
    markers.setValuesOnceCreated(names);
  }
}
