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
  /** A log can be larger than the heap. */
  private static final int BLOCK_BYTES = 256 << 10;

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
        long offset = 0;
        boolean hasMoreFrames = name.startsWith("alerts-v1-");
        while (hasMoreFrames) {
          List<Signed> records = new ArrayList<>();
          int byteCount = decodeRecords(storage.readRange(name, offset, BLOCK_BYTES), records);
          for (Signed signed : records) {
            if (keyring.verify(AlertRecord.PURPOSE, signed)) {
              return false;
            }
            hasForeignRecord |= credentials.getRoster().findMember(signed.getSigner()) != null;
          }
          offset += byteCount;
          hasMoreFrames = byteCount > 0;
        }
      }
    } catch (IOException unreadable) {
      return false;
    }
    return hasForeignRecord;
  }

  /** Adds the records of {@code block}, and returns the bytes of its whole frames. */
  private static int decodeRecords(byte[] block, List<Signed> records) {
    return LogFrame.decodeAll(
        block,
        (frame, offset) -> {
          if (frame instanceof LogFrame.Entry entry) {
            records.add(entry.record().getSigned());
          }
        });
  }
}
