package org.guardmesh.core.service.revocation;

import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  private static final String REACHED = "reached-";
  private static final String LATEST = "latest-";

  /** Release 0.3.0 wrote {@code retired}, which has no {@code latest} beside it. */
  private static final Pattern SUFFIX =
      Pattern.compile("(" + REACHED + "|" + LATEST + "|retired-)([0-9]{1,9})");

  private static final int NONE = -1;

  private final Storage storage;
  private final String prefix;
  private final Storage.Completion failureCounter;
  private final NavigableSet<Integer> latestValues = new TreeSet<>();
  private final NavigableSet<Integer> reachedValues = new TreeSet<>();
  private int minimumValue;

  EpochMarkers(
      Storage storage, String prefix, List<String> namesAtBoot, Storage.Completion failureCounter) {
    this.storage = storage;
    this.prefix = prefix;
    this.failureCounter = failureCounter;
    for (String name : namesAtBoot) {
      Matcher matcher = SUFFIX.matcher(name);
      if (name.startsWith(prefix) && matcher.region(prefix.length(), name.length()).matches()) {
        int value = Integer.parseInt(matcher.group(2));
        minimumValue = Math.max(minimumValue, value);
        if (REACHED.equals(matcher.group(1))) {
          reachedValues.add(value);
        } else if (LATEST.equals(matcher.group(1))) {
          latestValues.add(value);
        }
      }
    }
    if (!latestValues.contains(getReachedValue())) {
      minimumValue = Math.max(minimumValue, getReachedValue() + 1);
    }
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
    if (value <= getReachedValue()) {
      completion.onComplete(null);
      return;
    }
    deleteMarkers(LATEST, latestValues.headSet(value));
    latestValues.add(value);
    // Each step waits for the last: a "reached" without its "latest" would claim a later value.
    createMarker(
        LATEST + value,
        completion,
        () ->
            createMarker(
                REACHED + value,
                completion,
                () -> {
                  reachedValues.add(value);
                  deleteMarkers(REACHED, reachedValues.headSet(value));
                  completion.onComplete(null);
                }));
  }

  private int getReachedValue() {
    return reachedValues.isEmpty() ? NONE : reachedValues.last();
  }

  private void createMarker(String suffix, Storage.Completion onFailure, Runnable onCreated) {
    storage.append(
        prefix + suffix,
        new byte[0],
        failure -> {
          if (failure == null) {
            onCreated.run();
          } else {
            onFailure.onComplete(failure);
          }
        });
  }

  private void deleteMarkers(String kind, Set<Integer> values) {
    values.forEach(value -> storage.delete(prefix + kind + value, failureCounter));
    values.clear();
  }
}
