package org.guardmesh.core.service.alert.log;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.NodeContext;

/** Rewrites and deletes segments, to free the space of expired entries and to restore copies. */
final class LogCompactor {
  private final NodeContext context;
  private final AlertLog log;
  private final SegmentDirectory directory;
  private final EntryReader reader;

  /** The entries on disk that a compaction would remove. */
  private int obsoleteCount;

  private boolean hasNewObsoleteEntries;
  private boolean isCopying;

  LogCompactor(NodeContext context, AlertLog log, SegmentDirectory directory, EntryReader reader) {
    this.context = context;
    this.log = log;
    this.directory = directory;
    this.reader = reader;
  }

  void addObsoleteCount(int count) {
    obsoleteCount += count;
    hasNewObsoleteEntries = true;
  }

  /**
   * Rewrites the files if a third of their entries are obsolete, or if they are fragmented. The old
   * files are deleted only once both new copies are durable; until then the loader merges them.
   */
  void compactIfNeeded() {
    boolean isWasteful = 2 * obsoleteCount > log.getEntries().size();
    if (isCopying || !log.getWriter().isIdle() || !(isWasteful || directory.isFragmented())) {
      return;
    }
    log.getWriter().closeSegment();
    List<SegmentFile> oldFiles = directory.listFiles();
    int removedCount = obsoleteCount;
    copyToNewSegment(
        log.getEntries(),
        () -> {
          obsoleteCount -= removedCount;
          directory.onCompacted(oldFiles);
        });
  }

  /**
   * After a failed write, deletes the segments whose alerts have all expired, since a full disk has
   * no space for a compaction. Their other frames go to {@code reserve} first, and then to the next
   * write.
   */
  void deleteExpiredSegments(ReserveWriter reserve) {
    if (!hasNewObsoleteEntries
        || isCopying
        || !log.getWriter().isAwaitingRetry()
        || reserve.isWriting()
        || log.getRecovery().isImporting()) {
      return;
    }
    hasNewObsoleteEntries = false;
    Set<Integer> liveSegments = new HashSet<>();
    List<LogEntry> watermarks = new ArrayList<>();
    for (LogEntry entry : log.listSyncedEntries()) {
      if (entry.isExpiry) {
        entry.cachedFrame = reader.readFrame(entry);
        watermarks.add(entry);
      }
      if (!entry.isExpiry || entry.cachedFrame == null) {
        liveSegments.add(getSegment(entry));
      }
    }
    watermarks.removeIf(entry -> liveSegments.contains(getSegment(entry)));
    List<LogFrame> frames = log.listStateFrames();
    // The import is complete, and a later boot may reuse the numbers of deleted segments.
    frames.removeIf(frame -> frame instanceof LogFrame.Exclusion);
    watermarks.forEach(entry -> frames.add(Objects.requireNonNull(entry.cachedFrame)));
    List<SegmentFile> files = directory.listFiles();
    files.removeIf(file -> liveSegments.contains(file.segment()));
    List<LogFrame> queuedFrames = new ArrayList<>(frames);
    queuedFrames.addAll(log.getRecovery().getExclusions());
    log.getWriter()
        .rewriteQueue(queuedFrames, entry -> log.getChains().findEntry(entry.getId()) == null);
    reserve.writeState(
        frames,
        isSuccess -> {
          if (isSuccess) {
            files.forEach(directory::delete);
          } else if (frames.stream().noneMatch(frame -> frame instanceof LogFrame.Confirmation)) {
            deleteFilesWithout(watermarks, files);
          }
        });
  }

  /** Deletes those of {@code files} that cannot have one of {@code watermarks}. */
  private void deleteFilesWithout(List<LogEntry> watermarks, List<SegmentFile> files) {
    Set<Integer> keptSegments =
        watermarks.stream().map(LogCompactor::getSegment).collect(Collectors.toSet());
    Set<Integer> segments = files.stream().map(SegmentFile::segment).collect(Collectors.toSet());
    // A watermark whose first segment is deleted can be in any other.
    if (segments.containsAll(keptSegments)) {
      files.stream()
          .filter(file -> !keptSegments.contains(file.segment()))
          .forEach(directory::delete);
    }
  }

  private static int getSegment(LogEntry entry) {
    return Objects.requireNonNull(entry.file).segment();
  }

  /**
   * Writes again each entry that corruption, or a stop between its two writes, left in one file.
   */
  void restoreSecondCopies() {
    List<LogEntry> singleCopies =
        log.listSyncedEntries().stream()
            .filter(entry -> !entry.hasSecondCopy)
            .collect(Collectors.toList());
    if (!singleCopies.isEmpty()) {
      copyToNewSegment(singleCopies, () -> {});
    }
  }

  private void copyToNewSegment(List<LogEntry> selectedEntries, Runnable onSuccess) {
    isCopying = true;
    SegmentDirectory.WriteCompletion completion =
        isSuccess -> {
          isCopying = false;
          if (isSuccess) {
            onSuccess.run();
          }
        };
    new SegmentCopy(context, directory, reader, selectedEntries, completion)
        .writeBatch(log.listStateFrames());
  }
}
