package org.guardmesh.core.service.alert.log;

import org.guardmesh.core.platform.Storage;

/**
 * An empty file, which a full disk still takes. It exists if clients could read one of this
 * device's own records that the log lacks. A later boot then cannot tell whether an own record that
 * it fetches is older than that one.
 */
final class UnsyncedAlertMarker {
  static final String FILE_NAME = "unsynced-alerts-v1";

  private final Storage storage;
  private boolean wasSetAtBoot;
  private boolean isSet;

  UnsyncedAlertMarker(Storage storage) {
    this.storage = storage;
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
    if (wasSetAtBoot || isSet == hasUnsyncedRecord) {
      return;
    }
    isSet = hasUnsyncedRecord;
    if (isSet) {
      storage.append(FILE_NAME, new byte[0], failure -> {});
    } else {
      storage.delete(FILE_NAME, failure -> {});
    }
  }
}
