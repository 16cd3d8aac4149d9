package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.alert.log.LogFrame;
import org.guardmesh.core.service.alert.record.AlertRecord;

/**
 * Recognizes another venue's alert log by its signatures, in a directory without an owner marker.
 */
final class ForeignLog {
  private ForeignLog() {}

  /**
   * Returns whether {@code store} has an intact record that its enrolled sender did not sign, and
   * none that it did. An unreadable segment may have such a record.
   */
  static boolean isOfOtherVenue(Path store, Credentials credentials) {
    Storage storage = new UpdateArchive(store);
    Keyring keyring = new Keyring(credentials);
    boolean hasForeignRecord = false;
    try {
      for (String name : storage.listFiles()) {
        for (Signed signed : readRecords(storage, name)) {
          if (keyring.verify(AlertRecord.PURPOSE, signed)) {
            return false;
          }
          hasForeignRecord |= credentials.getRoster().findMember(signed.getSigner()) != null;
        }
      }
    } catch (IOException unreadable) {
      return false;
    }
    return hasForeignRecord;
  }

  private static List<Signed> readRecords(Storage storage, String name) throws IOException {
    List<Signed> records = new ArrayList<>();
    if (name.startsWith("alerts-v1-")) {
      LogFrame.decodeAll(
          storage.readFile(name),
          (frame, offset) -> {
            if (frame instanceof LogFrame.Entry entry) {
              records.add(entry.record().getSigned());
            }
          });
    }
    return records;
  }
}
