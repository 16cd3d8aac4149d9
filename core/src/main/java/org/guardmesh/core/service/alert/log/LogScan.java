package org.guardmesh.core.service.alert.log;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.alert.record.ChainId;

/** The result of reading every log file at start-up, in blocks, so that no file is held whole. */
final class LogScan {
  private static final int BLOCK_BYTES = 128 << 10;

  final NavigableMap<Long, LogEntry> entriesByIndex = new TreeMap<>();
  final Set<LogFrame> otherFrames = new LinkedHashSet<>();

  /** The files that were read to their end. A compaction must not delete any other. */
  final Set<SegmentFile> files = new LinkedHashSet<>();

  /** The other files, with the offset from which the scan lacks their frames. */
  final Map<SegmentFile, Long> excludedOffsetsByFile = new LinkedHashMap<>();

  /** The offset in each file of its first entry whose predecessor is missing. */
  final Map<SegmentFile, Long> orphanOffsetsByFile = new LinkedHashMap<>();

  int lastSegment;
  int damagedFileCount;
  int unsupportedFileCount;
  boolean hasUnsyncedAlertMarker;

  private final Map<ChainId, ChainId> sharedChainIds = new HashMap<>();

  /** The offset at which the last scan of each file ended. */
  private final Map<SegmentFile, Long> endOffsetsByFile = new LinkedHashMap<>();

  private final Map<Integer, Long> excludedOffsetsBySegment;

  /** Whether the scan has taken frames that an exclusion, which it found later, covers. */
  private boolean needsRescan;

  /** Reads the log files among {@code names}. */
  static LogScan scanFiles(Storage storage, List<String> names) {
    Map<Integer, Long> excludedOffsetsBySegment = new HashMap<>();
    LogScan scan;
    do {
      scan = new LogScan(storage, names, excludedOffsetsBySegment);
    } while (scan.needsRescan);
    return scan;
  }

  private LogScan(
      Storage storage, List<String> names, Map<Integer, Long> excludedOffsetsBySegment) {
    this.excludedOffsetsBySegment = excludedOffsetsBySegment;
    for (String name : names) {
      SegmentFile file = SegmentFile.parse(name);
      if (file != null) {
        lastSegment = Math.max(lastSegment, file.segment());
        damagedFileCount += scanFile(storage, file, 0, false) ? 0 : 1;
        scanBeyondDamage(storage, file);
      } else if (SegmentFile.isLogName(name)) {
        unsupportedFileCount++;
      } else if (name.equals(UnsyncedAlertMarker.FILE_NAME)) {
        hasUnsyncedAlertMarker = true;
      }
    }
    for (SegmentFile file : endOffsetsByFile.keySet()) {
      if (!files.contains(file) || excludedOffsetsBySegment.containsKey(file.segment())) {
        excludeSegment(file, getEndOffset(file));
      }
    }
  }

  /** Returns whether {@code entry} is located in an excluded part of its segment. */
  boolean isExcluded(LogEntry entry) {
    return entry.fileOffset >= getExcludedOffset(Objects.requireNonNull(entry.file).segment());
  }

  /** Excludes the segment of {@code file} from {@code offset}. */
  void excludeSegment(SegmentFile file, long offset) {
    excludedOffsetsBySegment.merge(file.segment(), offset, Math::min);
    long excludedOffset = getExcludedOffset(file.segment());
    for (SegmentFile copy : List.of(file, file.getOtherCopy())) {
      if (endOffsetsByFile.containsKey(copy)) {
        files.remove(copy);
        excludedOffsetsByFile.put(copy, excludedOffset);
      }
    }
  }

  private long getExcludedOffset(int segment) {
    return excludedOffsetsBySegment.getOrDefault(segment, Long.MAX_VALUE);
  }

  private void excludeOnRescan(int segment, long offset) {
    if (offset < getExcludedOffset(segment)) {
      excludedOffsetsBySegment.put(segment, offset);
      needsRescan |= endOffsetsByFile.keySet().stream().anyMatch(file -> file.segment() == segment);
    }
  }

  /**
   * A segment's two files have the same bytes, so the end of the longer scan is a frame boundary in
   * the other file. That file may have more, such as a batch that a crash kept from the mirror.
   */
  private void scanBeyondDamage(Storage storage, SegmentFile file) {
    List<SegmentFile> copies = List.of(file, file.getOtherCopy());
    boolean hasProgress = endOffsetsByFile.containsKey(file.getOtherCopy());
    while (hasProgress) {
      hasProgress = tryScanFurther(storage, copies, false) || tryScanFurther(storage, copies, true);
    }
  }

  private boolean tryScanFurther(Storage storage, List<SegmentFile> copies, boolean correctsFrame) {
    long endOffset = getEndOffset(copies.get(0));
    for (SegmentFile copy : copies) {
      if (files.contains(copy)) {
        scanFile(storage, copy, endOffset, correctsFrame);
      }
      if (getEndOffset(copy) > endOffset) {
        return true;
      }
    }
    return false;
  }

  /** Returns how far either copy of the segment of {@code file} has been scanned. */
  private long getEndOffset(SegmentFile file) {
    return Math.max(
        endOffsetsByFile.getOrDefault(file, 0L),
        endOffsetsByFile.getOrDefault(file.getOtherCopy(), 0L));
  }

  /**
   * Adds the frames from {@code startOffset} to a damaged one, and returns whether there is none.
   */
  private boolean scanFile(
      Storage storage, SegmentFile file, long startOffset, boolean correctsFrame) {
    long nextOffset = startOffset;
    while (true) {
      long blockOffset = nextOffset;
      byte[] block;
      try {
        block = storage.readRange(file.getName(), blockOffset, BLOCK_BYTES);
        if (correctsFrame && blockOffset == startOffset && block.length > 0) {
          block = LogFrame.correctFirstFrame(block, readOtherCopy(storage, file, blockOffset));
        }
      } catch (IOException unreadable) {
        files.remove(file);
        endOffsetsByFile.put(file, blockOffset);
        return false;
      }
      nextOffset +=
          LogFrame.decodeAll(block, (frame, offset) -> addFrame(frame, file, blockOffset + offset));
      if (nextOffset == blockOffset) {
        files.add(file);
        endOffsetsByFile.put(file, nextOffset);
        return block.length == 0;
      }
    }
  }

  private byte[] readOtherCopy(Storage storage, SegmentFile file, long offset) throws IOException {
    SegmentFile copy = file.getOtherCopy();
    return files.contains(copy)
        ? storage.readRange(copy.getName(), offset, LogFrame.MAX_BYTES)
        : new byte[0];
  }

  private void addFrame(LogFrame frame, SegmentFile file, long offset) {
    if (frame instanceof LogFrame.Exclusion exclusion) {
      excludeOnRescan(exclusion.segment(), exclusion.offset());
    }
    if (offset >= getExcludedOffset(file.segment())) {
      return;
    }
    if (!(frame instanceof LogFrame.Entry entryFrame)) {
      otherFrames.add(frame);
      return;
    }
    ChainId chain = sharedChainIds.computeIfAbsent(entryFrame.record().getId().chain(), id -> id);
    LogEntry entry = entriesByIndex.get(entryFrame.index());
    if (entry != null && entry.writerId == entryFrame.writerId()) {
      // Failed writes can leave a frame in several segments, but only a synced one is mirrored.
      entry.hasSecondCopy |= file.isMirror() || Objects.requireNonNull(entry.file).isMirror();
    } else {
      if (entry != null && entry.file != null && entry.file.segment() != file.segment()) {
        // The index was assigned again, by a boot that wrote no exclusion.
        excludeOnRescan(entry.file.segment(), entry.fileOffset);
      }
      entry = new LogEntry(entryFrame, chain);
      entriesByIndex.put(entry.index, entry);
    }
    entry.file = file;
    entry.fileOffset = offset;
  }
}
