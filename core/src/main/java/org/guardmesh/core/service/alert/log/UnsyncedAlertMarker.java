package org.guardmesh.core.service.alert.log;

import java.util.List;
import org.guardmesh.core.platform.MarkerSet;
import org.guardmesh.core.platform.Storage;

/**
 * An empty file, which a full disk still takes. It exists if clients could read one of this
 * device's own records that the log lacks. A later boot then cannot tell whether an own record that
 * it fetches is older than that one.
 */
final class UnsyncedAlertMarker {
  static final String FILE_NAME = "unsynced-alerts-v1";

  private final MarkerSet markers;
  private boolean wasSetAtBoot;

  UnsyncedAlertMarker(Storage storage) {
    markers = new MarkerSet(storage, "", List.of());
  }

  /** Keeps an earlier boot's marker for good, since the record that it stands for may be lost. */
  void restore(boolean isPresent) {
    wasSetAtBoot = isPresent;
  }

  boolean wasSetAtBoot() {
    return wasSetAtBoot;
  }

  /** Creates or deletes the file. A failed operation only omits or adds a late mark. */
  void update(boolean hasUnsyncedRecord) {
    if (!wasSetAtBoot && markers.contains(FILE_NAME) != hasUnsyncedRecord) {
      markers.setPresent(FILE_NAME, hasUnsyncedRecord);
    }
  }
}
