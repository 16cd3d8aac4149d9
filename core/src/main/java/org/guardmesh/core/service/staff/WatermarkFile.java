package org.guardmesh.core.service.staff;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Storage;

/**
 * Keeps the awaited watermark as the name of an empty file. Without it, a restart would show the
 * alerts that were stored during the wait. A failed operation only loses that protection.
 */
final class WatermarkFile {
  private final String prefix;
  private final Storage storage;
  private final List<Long> versionSums = new ArrayList<>();

  WatermarkFile(Storage storage, String prefix) {
    this.prefix = prefix;
    this.storage = storage;
    try {
      for (String name : storage.listFiles()) {
        if (name.matches(prefix + "[0-9]{1,18}")) {
          versionSums.add(Long.parseLong(name.substring(prefix.length())));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot list the data directory", failure);
    }
  }

  /** Returns the stored watermark, or 0. */
  long getVersionSum() {
    return versionSums.stream().max(Long::compare).orElse(0L);
  }

  /** Replaces the stored watermark with {@code versionSum}; 0 stores none. */
  void setVersionSum(long versionSum) {
    if (versionSum == getVersionSum()) {
      return;
    }
    List<Long> obsoleteSums = new ArrayList<>(versionSums);
    obsoleteSums.removeIf(stored -> stored == versionSum);
    versionSums.clear();
    if (versionSum != 0) {
      versionSums.add(versionSum);
      storage.append(prefix + versionSum, new byte[0], failure -> {});
    }
    obsoleteSums.forEach(stored -> storage.delete(prefix + stored, failure -> {}));
  }
}
