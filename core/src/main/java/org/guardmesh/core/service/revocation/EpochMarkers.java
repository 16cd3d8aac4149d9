package org.guardmesh.core.service.revocation;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.core.platform.Storage;

/**
 * Remembers which key epoch this node has reached, even if the update that brought it is corrupt or
 * could not be written.
 *
 * <p>The markers are empty files, which have no contents to corrupt and need no data block. Each
 * epoch has two: {@code reached}, and {@code latest}, which the next key change deletes. A deletion
 * succeeds on a disk that can store nothing new, and then {@code reached} alone shows that a later
 * epoch exists.
 */
final class EpochMarkers {
  private static final String PREFIX = "venue-v1-";
  private static final String REACHED = "reached-";
  private static final String LATEST = "latest-";

  /** Release 0.3.0 wrote {@code retired}, which has no {@code latest} beside it. */
  private static final Pattern NAME =
      Pattern.compile(PREFIX + "(" + REACHED + "|retired-)([0-9]{1,9})");

  private static final int NONE = -1;

  private final Storage storage;
  private final Storage.Completion failureCounter;
  private int minimumEpoch;
  private int markedEpoch = NONE;

  EpochMarkers(Storage storage, List<String> namesAtBoot, Storage.Completion failureCounter) {
    this.storage = storage;
    this.failureCounter = failureCounter;
    for (String name : namesAtBoot) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        int epoch = Integer.parseInt(matcher.group(2));
        minimumEpoch = Math.max(minimumEpoch, epoch);
        markedEpoch = Math.max(markedEpoch, REACHED.equals(matcher.group(1)) ? epoch : NONE);
      }
    }
    if (!namesAtBoot.contains(PREFIX + LATEST + markedEpoch)) {
      minimumEpoch = Math.max(minimumEpoch, markedEpoch + 1);
    }
  }

  /** Returns an epoch that an earlier boot is known to have reached. */
  int getMinimumEpoch() {
    return minimumEpoch;
  }

  /** Records that this node has reached {@code epoch}. */
  void markEpoch(int epoch) {
    if (epoch <= markedEpoch) {
      return;
    }
    int previousEpoch = markedEpoch;
    markedEpoch = epoch;
    deleteMarker(LATEST, previousEpoch);
    // Each step waits for the last: a "reached" without its "latest" would claim a later epoch.
    createMarker(
        LATEST,
        epoch,
        () -> createMarker(REACHED, epoch, () -> deleteMarker(REACHED, previousEpoch)));
  }

  private void createMarker(String kind, int epoch, Runnable onCreated) {
    storage.append(
        PREFIX + kind + epoch,
        new byte[0],
        failure -> {
          failureCounter.onComplete(failure);
          if (failure == null) {
            onCreated.run();
          }
        });
  }

  private void deleteMarker(String kind, int epoch) {
    if (epoch != NONE) {
      storage.delete(PREFIX + kind + epoch, failureCounter);
    }
  }
}
