package org.guardmesh.core.service.alert.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.alert.AlertCounter;
import org.jspecify.annotations.Nullable;

/** Numbers the log's segments, and knows which files exist and whether any is damaged. */
final class SegmentDirectory {
  private static final int MAX_FILE_COUNT = 16;

  private static final int MIN_RANDOM_SEGMENT = 10_000_000;
  private static final int MAX_RANDOM_SEGMENT = 50_000_000;

  /** Receives the outcome of a write. */
  interface WriteCompletion {
    void onComplete(boolean isSuccess);
  }

  private final Storage storage;
  private final Counters<AlertCounter> counters;
  private final Set<SegmentFile> files = new LinkedHashSet<>();
  private int lastSegment;
  private boolean isDamaged;

  SegmentDirectory(Storage storage, Counters<AlertCounter> counters) {
    this.storage = storage;
    this.counters = counters;
  }

  /** Reads all files. Call it once, before any other method. */
  LogScan scanFiles(SplittableRandom random) {
    List<String> names = List.of();
    try {
      names = storage.listFiles();
    } catch (IOException failure) {
      // A write to an existing segment could land behind a torn tail.
      lastSegment = random.nextInt(MIN_RANDOM_SEGMENT, MAX_RANDOM_SEGMENT);
      counters.increment(AlertCounter.ALERT_DAMAGED_FILES);
    }
    LogScan scan = LogScan.scanFiles(storage, names);
    files.addAll(scan.files);
    lastSegment = Math.max(lastSegment, scan.lastSegment);
    isDamaged = scan.damagedFileCount > 0;
    counters.add(AlertCounter.ALERT_DAMAGED_FILES, scan.damagedFileCount);
    counters.add(AlertCounter.ALERT_UNSUPPORTED_FILES, scan.unsupportedFileCount);
    return scan;
  }

  /** Returns the first file of a new segment, which its first append creates. */
  SegmentFile allocateSegment() {
    return new SegmentFile(++lastSegment, false);
  }

  /** Keeps a compaction from deleting {@code file}. */
  void retainFile(SegmentFile file) {
    files.remove(file);
  }

  /** Lets a compaction delete {@code file}, all of whose records are in the log. */
  void addRecoveredFile(SegmentFile file) {
    files.add(file);
    isDamaged = true;
  }

  List<SegmentFile> listFiles() {
    return new ArrayList<>(files);
  }

  /** Returns whether a compaction would remove a damaged file or merge many small ones. */
  boolean isFragmented() {
    return isDamaged || files.size() > MAX_FILE_COUNT;
  }

  void append(SegmentFile file, byte[] bytes, WriteCompletion completion) {
    files.add(file);
    storage.append(file.getName(), bytes, failure -> completion.onComplete(checkSuccess(failure)));
  }

  /** Deletes {@code obsoleteFiles}, whose live frames a compaction has copied. */
  void onCompacted(List<SegmentFile> obsoleteFiles) {
    isDamaged = false;
    obsoleteFiles.forEach(this::delete);
  }

  void delete(SegmentFile file) {
    storage.delete(
        file.getName(),
        failure -> {
          if (checkSuccess(failure)) {
            files.remove(file);
          }
        });
  }

  private boolean checkSuccess(@Nullable IOException failure) {
    if (failure != null) {
      isDamaged = true;
      counters.increment(AlertCounter.ALERT_WRITE_FAILURES);
    }
    return failure == null;
  }
}
