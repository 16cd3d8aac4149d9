package org.guardmesh.core.service.alert.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.alert.record.ChainId;

/** The result of reading every log file at start-up, in blocks, so that no file is held whole. */
final class LogScan {
  private static final int BLOCK_BYTES = 128 << 10;

  final NavigableMap<Long, LogEntry> entriesByIndex = new TreeMap<>();
  final Set<LogFrame> otherFrames = new LinkedHashSet<>();

  /** The files that could be read. A compaction must not delete any other. */
  final Set<SegmentFile> files = new LinkedHashSet<>();

  int lastSegment;
  int damagedFileCount;
  int unsupportedFileCount;
  boolean hasUnsyncedAlertMarker;

  private final Map<ChainId, ChainId> sharedChainIds = new HashMap<>();

  /** The offset at which the last scan of each readable file ended. */
  private final Map<SegmentFile, Long> endOffsetsByFile = new HashMap<>();

  LogScan(Storage storage) {
    for (String name : listNames(storage)) {
      SegmentFile file = SegmentFile.parse(name);
      if (file != null) {
        lastSegment = Math.max(lastSegment, file.segment());
        damagedFileCount += scanFile(storage, file, 0) ? 0 : 1;
        scanBeyondDamage(storage, file);
      } else if (SegmentFile.isLogName(name)) {
        unsupportedFileCount++;
      } else if (name.equals(UnsyncedAlertMarker.FILE_NAME)) {
        hasUnsyncedAlertMarker = true;
      }
    }
  }

  private static List<String> listNames(Storage storage) {
    try {
      return storage.listFiles();
    } catch (IOException failure) {
      // Without the names, a write could land behind a torn tail, where it would be unreadable.
      throw new UncheckedIOException("cannot list the data directory", failure);
    }
  }

  /**
   * A segment's two files have the same bytes, so the end of the longer scan is a frame boundary in
   * the other file. That file may have more, such as a batch that a crash kept from the mirror.
   */
  private void scanBeyondDamage(Storage storage, SegmentFile file) {
    Long endOffset = endOffsetsByFile.get(file);
    Long otherEndOffset = endOffsetsByFile.get(file.getOtherCopy());
    if (endOffset != null && otherEndOffset != null && !endOffset.equals(otherEndOffset)) {
      scanFile(
          storage,
          endOffset < otherEndOffset ? file : file.getOtherCopy(),
          Math.max(endOffset, otherEndOffset));
    }
  }

  /**
   * Adds the frames from {@code startOffset} to a damaged one, and returns whether there is none.
   */
  private boolean scanFile(Storage storage, SegmentFile file, long startOffset) {
    long nextOffset = startOffset;
    while (true) {
      long blockOffset = nextOffset;
      byte[] block;
      try {
        block = storage.readRange(file.getName(), blockOffset, BLOCK_BYTES);
      } catch (IOException unreadable) {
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

  private void addFrame(LogFrame frame, SegmentFile file, long offset) {
    if (!(frame instanceof LogFrame.Entry entryFrame)) {
      otherFrames.add(frame);
      return;
    }
    ChainId chain = sharedChainIds.computeIfAbsent(entryFrame.record().getId().chain(), id -> id);
    LogEntry entry = entriesByIndex.get(entryFrame.index());
    if (entry != null && entry.writerId == entryFrame.writerId()) {
      entry.hasSecondCopy = true;
    } else {
      entry = new LogEntry(entryFrame, chain);
      entriesByIndex.put(entry.index, entry);
    }
    entry.file = file;
    entry.fileOffset = offset;
  }
}
