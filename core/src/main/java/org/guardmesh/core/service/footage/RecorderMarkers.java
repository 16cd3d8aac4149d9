package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the IDs of the awaited recorders across a restart, as empty files, which fit a full disk.
 */
final class RecorderMarkers {
  private static final String PREFIX = "recorder-v1_";
  private static final Pattern FILE_NAME = Pattern.compile(PREFIX + "(\\d{1,5})");

  private final FootageStorage storage;

  /** The IDs whose file is synced or being written. */
  private final Set<Integer> storedIds = new TreeSet<>();

  RecorderMarkers(FootageStorage storage) throws IOException {
    this.storage = storage;
    for (String fileName : storage.listFileSizes().keySet()) {
      Matcher matcher = FILE_NAME.matcher(fileName);
      if (matcher.matches()) {
        storedIds.add(Integer.valueOf(matcher.group(1)));
      }
    }
  }

  List<Integer> listIds() {
    return new ArrayList<>(storedIds);
  }

  /** Replaces the stored IDs. Another call retries a failed write. */
  void storeIds(Collection<Integer> ids) {
    for (Integer id : listIds()) {
      if (!ids.contains(id)) {
        storedIds.remove(id);
        storage.delete(PREFIX + id);
      }
    }
    for (Integer id : ids) {
      if (storedIds.add(id)) {
        storage.append(
            PREFIX + id,
            new byte[0],
            failure -> {
              if (failure != null) {
                storedIds.remove(id);
              }
            });
      }
    }
  }
}
