package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps the IDs of the awaited recorders across a restart. */
final class RecorderMarkers {
  private static final String PREFIX = "recorder-v1_";
  private static final Pattern FILE_NAME = Pattern.compile(PREFIX + "(\\d{1,5})");

  private final MarkerFiles files;

  RecorderMarkers(FootageStorage storage) throws IOException {
    files = new MarkerFiles(storage, FILE_NAME);
  }

  List<Integer> listIds() {
    return files.listMatches().stream()
        .map(match -> Integer.valueOf(match.group(1)))
        .collect(Collectors.toList());
  }

  /** Replaces the stored IDs. Another call retries a failed write. */
  void storeIds(Collection<Integer> ids) {
    files.storeNames(ids.stream().map(id -> PREFIX + id).collect(Collectors.toList()));
  }
}
