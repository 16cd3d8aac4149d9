package org.guardmesh.core.service.revocation;

import java.util.List;
import org.guardmesh.core.platform.MarkerSet;
import org.guardmesh.core.platform.Storage;

/**
 * Remembers which key epoch or roster version this node has reached, even if the update that
 * brought it is corrupt or could not be written.
 *
 * <p>The markers are empty files, which have no contents to corrupt and need no data block. Each
 * value has two: {@code reached}, and {@code latest}, which the next change deletes. A deletion
 * succeeds on a disk that can store nothing new, and then {@code reached} alone shows that a later
 * value exists. That proves a loss only if no stored update is later than {@code reached}.
 */
final class EpochMarkers {
  private static final int MAX_DIGIT_COUNT = 9;
  private static final int NONE = -1;

  private final Storage.Completion failureCounter;
  private final MarkerSet latest;
  private final MarkerSet reached;
  private final int minimumValue;
  private int reachedValue;

  EpochMarkers(
      Storage storage, String prefix, List<String> namesAtBoot, Storage.Completion failureCounter) {
    this.failureCounter = failureCounter;
    latest = new MarkerSet(storage, prefix + "latest-", namesAtBoot);
    reached = new MarkerSet(storage, prefix + "reached-", namesAtBoot);
    // Release 0.3.0 wrote "retired", which has no "latest" beside it.
    int retiredValue = findMaxValue(new MarkerSet(storage, prefix + "retired-", namesAtBoot));
    reachedValue = findMaxValue(reached);
    int provenValue = reachedValue + (latest.contains(Integer.toString(reachedValue)) ? 0 : 1);
    minimumValue = Math.max(provenValue, Math.max(retiredValue, findMaxValue(latest)));
  }

  /** Returns a value that an earlier boot is known to have reached. */
  int getMinimumValue() {
    return minimumValue;
  }

  /**
   * Records that this node has reached {@code value}, and retries an earlier failure. {@code
   * completion} runs at once if the markers exist.
   */
  void markValue(int value, Storage.Completion completion) {
    if (value <= reachedValue) {
      completion.onComplete(null);
      return;
    }
    deleteLowerValues(latest, value);
    // Each step waits for the last: a "reached" without its "latest" would claim a later value.
    createMarker(
        latest,
        value,
        completion,
        () ->
            createMarker(
                reached,
                value,
                completion,
                () -> {
                  reachedValue = Math.max(reachedValue, value);
                  deleteLowerValues(reached, value);
                  completion.onComplete(null);
                }));
  }

  private static int findMaxValue(MarkerSet markers) {
    return markers.listNumbers(MAX_DIGIT_COUNT).stream()
        .mapToInt(Long::intValue)
        .max()
        .orElse(NONE);
  }

  private static void createMarker(
      MarkerSet markers, int value, Storage.Completion onFailure, Runnable onCreated) {
    markers.writeMarker(
        Integer.toString(value),
        true,
        failure -> {
          if (failure == null) {
            onCreated.run();
          } else {
            onFailure.onComplete(failure);
          }
        });
  }

  private void deleteLowerValues(MarkerSet markers, int limit) {
    markers.listNumbers(MAX_DIGIT_COUNT).stream()
        .filter(value -> value < limit)
        .sorted()
        .forEachOrdered(value -> markers.writeMarker(value.toString(), false, failureCounter));
  }
}
