package org.guardmesh.core.service.staff;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.guardmesh.core.platform.MarkerSet;
import org.guardmesh.core.platform.Storage;

/**
 * Keeps the awaited watermark as the name of an empty file. Without it, a restart would show the
 * alerts that were stored during the wait. A failed operation only loses that protection.
 */
final class WatermarkFile {
  private static final int MAX_DIGIT_COUNT = 18;

  private final MarkerSet markers;
  private long versionSum;

  WatermarkFile(Storage storage, String prefix) {
    try {
      markers = new MarkerSet(storage, prefix, storage.listFiles());
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot list the data directory", failure);
    }
    versionSum = markers.listNumbers(MAX_DIGIT_COUNT).stream().max(Long::compare).orElse(0L);
  }

  /** Returns the stored watermark, or 0. */
  long getVersionSum() {
    return versionSum;
  }

  /** Replaces the stored watermark with {@code newVersionSum}; 0 stores none. */
  void setVersionSum(long newVersionSum) {
    if (newVersionSum != versionSum) {
      versionSum = newVersionSum;
      if (versionSum != 0) {
        markers.setPresent(Long.toString(versionSum), true);
      }
      markers.listNumbers(MAX_DIGIT_COUNT).stream()
          .filter(stored -> stored != versionSum)
          .forEachOrdered(stored -> markers.setPresent(stored.toString(), false));
    }
  }
}
