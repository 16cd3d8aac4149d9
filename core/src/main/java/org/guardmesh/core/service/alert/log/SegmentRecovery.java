package org.guardmesh.core.service.alert.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.jspecify.annotations.Nullable;

/**
 * Imports the records of files that a start-up could not read, and their successors, as soon as
 * they are readable. They get new indexes, like records from a neighbor. Such a file is kept until
 * the log has all of them.
 */
public final class SegmentRecovery {
  private static final int BLOCK_BYTES = 16 << 10;
  private static final long BLOCK_INTERVAL_US = 10_000;
  private static final long RETRY_US = 500_000;

  /** Takes records that were verified before they were stored. */
  public interface Importer {
    /** Notes a resolution or merge ahead of the records that it concerns. */
    void previewRecord(AlertRecord record);

    void importRecord(AlertRecord record);
  }

  /** The two passes over one file: the preview, and then the import. */
  private static final class Task {
    final SegmentFile file;
    final long startOffset;
    long offset;
    boolean isPreview = true;
    boolean hasMissingRecords;

    Task(SegmentFile file, long startOffset) {
      this.file = file;
      this.startOffset = startOffset;
      this.offset = startOffset;
    }
  }

  private final NodeContext context;
  private final Storage storage;
  private final SegmentDirectory directory;
  private final AlertLog log;
  private final ReserveWriter reserve;
  private final Timer timer;
  private final List<Task> tasks = new ArrayList<>();
  private final Set<LogFrame> exclusions = new LinkedHashSet<>();
  private final List<AlertRecord> orphans = new ArrayList<>();
  private @Nullable Importer importer;
  private long importedIndex;

  SegmentRecovery(
      NodeContext context,
      Storage storage,
      SegmentDirectory directory,
      AlertLog log,
      ReserveWriter reserve) {
    this.context = context;
    this.storage = storage;
    this.directory = directory;
    this.log = log;
    this.reserve = reserve;
    this.timer = context.createTimer(this::readNextBlock);
  }

  public void setImporter(Importer newImporter) {
    importer = newImporter;
  }

  /**
   * Stores the exclusions of {@code scan}, ahead of any new entry, and starts to read their files.
   *
   * @return whether the disk lacked one of the exclusions
   */
  boolean startRecovery(LogScan scan) {
    if (reserve.isUnread()) {
      timer.scheduleAt(context.getNowUs());
    }
    scan.orphanOffsetsByFile.forEach(this::addTask);
    scan.excludedOffsetsByFile.forEach(
        (file, offset) -> {
          if (!scan.orphanOffsetsByFile.containsKey(file)) {
            addTask(file, offset);
          }
          LogFrame exclusion = new LogFrame.Exclusion(file.segment(), offset);
          if (exclusions.add(exclusion) && !scan.otherFrames.contains(exclusion)) {
            log.getWriter().append(exclusion);
          }
        });
    return !scan.otherFrames.containsAll(exclusions);
  }

  /** Imports {@code record}, which is from the reserve, once its predecessors are in the log. */
  void addOrphan(AlertRecord record) {
    orphans.add(record);
    timer.scheduleAt(context.getNowUs());
  }

  private void addTask(SegmentFile file, long offset) {
    tasks.add(new Task(file, offset));
    directory.retainFile(file);
    timer.scheduleAt(context.getNowUs());
  }

  /** Notes that entries through {@code index} may come from files that no entry refers to. */
  void setImportedIndex(long index) {
    importedIndex = index;
  }

  /** Returns whether such a file may have the only copy on disk of an unexpired record. */
  boolean isImporting() {
    List<LogEntry> unsyncedEntries = log.listUnsyncedEntries();
    return !tasks.isEmpty()
        || (!unsyncedEntries.isEmpty() && unsyncedEntries.get(0).index <= importedIndex);
  }

  /** Returns the frames that a compaction must keep. */
  Set<LogFrame> getExclusions() {
    return exclusions;
  }

  private void readNextBlock() {
    orphans.forEach(Objects.requireNonNull(importer)::importRecord);
    orphans.clear();
    tasks.sort(
        Comparator.comparing((Task task) -> !task.isPreview)
            .thenComparing(task -> task.file.segment()));
    for (Task task : tasks) {
      if (!log.isFull() && tryReadBlock(task)) {
        timer.scheduleAt(context.getNowUs() + BLOCK_INTERVAL_US);
        return;
      }
      timer.scheduleAt(context.getNowUs() + RETRY_US);
    }
    if (reserve.isUnread()) {
      timer.scheduleAt(context.getNowUs() + RETRY_US);
      importReserve();
    }
  }

  /** Follows the readable segments, which can have resolved or expired the reserve's records. */
  private void importReserve() {
    List<LogFrame> frames = reserve.readFrames();
    reserve.retainFrames();
    frames.forEach(frame -> importFrame(frame, true));
    frames.forEach(frame -> importFrame(frame, false));
  }

  private boolean tryReadBlock(Task task) {
    byte[] block;
    try {
      block = storage.readRange(task.file.getName(), task.offset, BLOCK_BYTES);
    } catch (IOException unreadable) {
      return false;
    }
    int byteCount =
        LogFrame.decodeAll(
            block,
            (frame, offset) -> task.hasMissingRecords |= !importFrame(frame, task.isPreview));
    task.offset += byteCount;
    if (byteCount == 0 && task.isPreview) {
      task.isPreview = false;
      task.offset = task.startOffset;
    } else if (byteCount == 0) {
      tasks.remove(task);
      importedIndex = log.getLastIndex();
      if (!task.hasMissingRecords) {
        directory.addRecoveredFile(task.file);
      }
    }
    return true;
  }

  /** Returns false if the log still lacks the record that it was to import from {@code frame}. */
  private boolean importFrame(LogFrame frame, boolean isPreview) {
    if (!(frame instanceof LogFrame.Entry entry)) {
      if (!isPreview) {
        log.notifyRestored(frame);
      }
      return true;
    }
    AlertRecord record = entry.record();
    if (!isPreview || record.isExpiry()) {
      Objects.requireNonNull(importer).importRecord(record);
      return log.getChains().contains(record.getId());
    }
    if (!record.isUrgent() && !log.getChains().contains(record.getId())) {
      Objects.requireNonNull(importer).previewRecord(record);
    }
    return true;
  }
}
