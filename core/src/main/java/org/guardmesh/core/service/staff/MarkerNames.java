package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.platform.Storage;

/**
 * A set of short values, stored as the names of empty files. They need no data block, and outlast
 * the corruption of any file's contents.
 */
final class MarkerNames {
  private final Storage storage;
  private final String prefix;

  /** The values whose files may exist. */
  private final Set<String> values = new LinkedHashSet<>();

  /** Those of {@link #values} whose last operation failed. */
  private final Set<String> failedValues = new HashSet<>();

  private final List<Runnable> callbacks = new ArrayList<>();
  private int pendingCount;

  MarkerNames(Storage storage, String prefix, List<String> namesAtBoot) {
    this.storage = storage;
    this.prefix = prefix;
    namesAtBoot.stream()
        .filter(name -> name.startsWith(prefix))
        .forEach(name -> values.add(name.substring(prefix.length())));
  }

  List<String> listValues() {
    return new ArrayList<>(values);
  }

  /**
   * Replaces the values. It creates the new files first, so a crash leaves the old values, the new
   * ones or both. A creation that fails is repeated after the deletions, which free inodes.
   */
  void setValues(Collection<String> newValues) {
    List<String> obsoleteValues = listValues();
    obsoleteValues.removeAll(newValues);
    for (String value : newValues) {
      if (values.add(value) || failedValues.remove(value)) {
        createFile(value, !obsoleteValues.isEmpty());
      }
    }
    for (String value : obsoleteValues) {
      values.remove(value);
      failedValues.remove(value);
      storage.delete(prefix + value, createCompletion(value));
    }
  }

  private void createFile(String value, boolean mayRetry) {
    Storage.Completion completion = createCompletion(value);
    storage.append(
        prefix + value,
        new byte[0],
        failure -> {
          if (failure != null && mayRetry && values.contains(value)) {
            storage.append(prefix + value, new byte[0], completion);
          } else {
            completion.onComplete(failure);
          }
        });
  }

  /** Runs {@code callback} once the queued operations have ended, whatever their outcome. */
  void runWhenIdle(Runnable callback) {
    callbacks.add(callback);
    finishIfIdle();
  }

  /** Makes the next {@link #setValues} repeat a failed operation. */
  private Storage.Completion createCompletion(String value) {
    pendingCount++;
    return failure -> {
      pendingCount--;
      if (failure != null) {
        values.add(value);
        failedValues.add(value);
      }
      finishIfIdle();
    };
  }

  private void finishIfIdle() {
    while (pendingCount == 0 && !callbacks.isEmpty()) {
      callbacks.remove(0).run();
    }
  }
}
