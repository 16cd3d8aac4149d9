package org.guardmesh.core.platform;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * A set of short values, stored as the names of empty files. They need no data block, and outlast
 * the corruption of any file's contents. The next request for a value repeats a failed operation.
 */
public final class MarkerSet {
  private final BiConsumer<String, Storage.Completion> fileCreator;
  private final BiConsumer<String, Storage.Completion> fileDeleter;
  private final String prefix;

  /** The values whose files may exist after the queued operations. */
  private final Set<String> values = new LinkedHashSet<>();

  /** Those of {@link #values} whose last operation failed. */
  private final Set<String> failedValues = new HashSet<>();

  private final List<Runnable> callbacks = new ArrayList<>();
  private int pendingCount;
  private long replacementCount;

  /** Takes the values of those of {@code namesAtBoot} that start with {@code prefix}. */
  public MarkerSet(Storage storage, String prefix, Collection<String> namesAtBoot) {
    this(
        (name, completion) -> storage.append(name, new byte[0], completion),
        storage::delete,
        prefix,
        namesAtBoot);
  }

  /** For files outside a {@link Storage}. The two operations must take effect in call order. */
  public MarkerSet(
      BiConsumer<String, Storage.Completion> fileCreator,
      BiConsumer<String, Storage.Completion> fileDeleter,
      String prefix,
      Collection<String> namesAtBoot) {
    this.fileCreator = fileCreator;
    this.fileDeleter = fileDeleter;
    this.prefix = prefix;
    namesAtBoot.stream()
        .filter(name -> name.startsWith(prefix))
        .forEach(name -> values.add(name.substring(prefix.length())));
  }

  public boolean contains(String value) {
    return values.contains(value);
  }

  public List<String> listValues() {
    return new ArrayList<>(values);
  }

  /** Returns the values that are decimal numbers of up to {@code maxDigitCount} digits. */
  public List<Long> listNumbers(int maxDigitCount) {
    return values.stream()
        .filter(value -> value.length() <= maxDigitCount && value.matches("[0-9]+"))
        .map(Long::valueOf)
        .collect(Collectors.toList());
  }

  /** Returns whether the last operation on any value has failed. */
  public boolean hasFailure() {
    return !failedValues.isEmpty();
  }

  /** Creates or deletes the file of {@code value}, unless that is done or queued. */
  public void setPresent(String value, boolean isPresent) {
    if (contains(value) != isPresent || failedValues.contains(value)) {
      writeMarker(value, isPresent, failure -> {});
    }
  }

  /** Creates or deletes the file of {@code value} in any case. */
  public void writeMarker(String value, boolean isPresent, Storage.Completion completion) {
    writeMarker(value, isPresent, false, completion);
  }

  private void writeMarker(
      String value, boolean isPresent, boolean mayRetry, Storage.Completion completion) {
    failedValues.remove(value);
    if (isPresent) {
      values.add(value);
    } else {
      values.remove(value);
    }
    pendingCount++;
    (isPresent ? fileCreator : fileDeleter)
        .accept(
            prefix + value,
            failure -> {
              if (failure != null && mayRetry && contains(value)) {
                writeMarker(value, true, ignored -> {});
              } else if (failure != null) {
                values.add(value);
                failedValues.add(value);
              }
              completion.onComplete(failure);
              pendingCount--;
              finishIfIdle();
            });
  }

  /**
   * Replaces the values. It creates the new files first, so a crash leaves the old values, the new
   * ones or both. A creation that fails is repeated after the deletions, which free inodes.
   */
  public void setValues(Collection<String> newValues) {
    List<String> obsoleteValues = listValues();
    obsoleteValues.removeAll(newValues);
    for (String value : newValues) {
      if (!contains(value) || failedValues.contains(value)) {
        writeMarker(value, true, !obsoleteValues.isEmpty(), failure -> {});
      }
    }
    obsoleteValues.forEach(value -> setPresent(value, false));
  }

  /** Replaces the values, but keeps the old ones for as long as a new one cannot be created. */
  public void setValuesOnceCreated(Collection<String> newValues) {
    long requestNumber = ++replacementCount;
    newValues.forEach(value -> setPresent(value, true));
    runWhenIdle(
        () -> {
          if (requestNumber == replacementCount
              && newValues.stream().noneMatch(failedValues::contains)) {
            setValues(newValues);
          }
        });
  }

  /** Runs {@code callback} once the queued operations have ended, whatever their outcome. */
  public void runWhenIdle(Runnable callback) {
    callbacks.add(callback);
    finishIfIdle();
  }

  private void finishIfIdle() {
    while (pendingCount == 0 && !callbacks.isEmpty()) {
      callbacks.remove(0).run();
    }
  }
}
