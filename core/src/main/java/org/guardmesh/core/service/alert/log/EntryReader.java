package org.guardmesh.core.service.alert.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.alert.AlertCounter;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the frame of each log entry: the latest from memory, and older ones from disk. Floods,
 * receipts and the repair of a recent loss therefore never read the disk.
 */
final class EntryReader {
  /** At most about 3 MB. */
  private static final int MAX_CACHED_COUNT = 2048;

  /** Readers go in log order or nearly so, and one block serves their next frames. */
  private static final int BLOCK_BYTES = 16 << 10;

  /** The block after one that was read to its end. A slow disk's latency is paid for each block. */
  private static final int SEQUENTIAL_BLOCK_BYTES = 128 << 10;

  private final Storage storage;
  private final Counters<AlertCounter> counters;
  private final ArrayDeque<LogEntry> cachedEntries = new ArrayDeque<>(0);
  private @Nullable SegmentFile blockFile;
  private long blockOffset;
  private byte[] block = new byte[0];
  private boolean hadReadError;

  EntryReader(Storage storage, Counters<AlertCounter> counters) {
    this.storage = storage;
    this.counters = counters;
  }

  /** Returns whether the last {@link #readFrame} met an error, and not only corrupt bytes. */
  boolean hadReadError() {
    return hadReadError;
  }

  /**
   * Lets the frame of {@code entry} leave memory once enough later entries are synced. Watermarks
   * stay, since a full disk can lose their files.
   */
  void onSynced(LogEntry entry) {
    if (entry.isExpiry) {
      return;
    }
    cachedEntries.add(entry);
    if (cachedEntries.size() > MAX_CACHED_COUNT) {
      cachedEntries.remove().cachedFrame = null;
    }
  }

  /** Returns null if both copies are unreadable or corrupt. */
  LogFrame.@Nullable Entry readFrame(LogEntry entry) {
    if (entry.cachedFrame != null) {
      return entry.cachedFrame;
    }
    hadReadError = false;
    SegmentFile file = Objects.requireNonNull(entry.file);
    LogFrame.Entry frame = file.getOtherCopy().equals(blockFile) ? decodeFromBlock(entry) : null;
    if (frame == null) {
      frame = readCopy(file, entry);
    }
    if (frame == null) {
      frame = readCopy(file.getOtherCopy(), entry);
    }
    for (SegmentFile copy : List.of(file, file.getOtherCopy())) {
      byte[] otherCopy = block;
      if (frame == null && !hadReadError && readCopy(copy, entry) == null) {
        block = LogFrame.correctFirstFrame(block, otherCopy);
        frame = decodeFromBlock(entry);
      }
    }
    if (frame == null) {
      counters.increment(AlertCounter.ALERT_READ_FAILURES);
    }
    return frame;
  }

  private LogFrame.@Nullable Entry readCopy(SegmentFile file, LogEntry entry) {
    LogFrame.Entry frame = file.equals(blockFile) ? decodeFromBlock(entry) : null;
    if (frame != null) {
      return frame;
    }
    boolean isSequential =
        blockFile != null
            && file.segment() == blockFile.segment()
            && Math.abs(blockOffset + block.length - entry.fileOffset) < LogFrame.MAX_BYTES;
    try {
      block =
          storage.readRange(
              file.getName(),
              entry.fileOffset,
              isSequential ? SEQUENTIAL_BLOCK_BYTES : BLOCK_BYTES);
    } catch (IOException unreadable) {
      hadReadError = true;
      return null;
    }
    blockFile = file;
    blockOffset = entry.fileOffset;
    return decodeFromBlock(entry);
  }

  private LogFrame.@Nullable Entry decodeFromBlock(LogEntry entry) {
    long offset = entry.fileOffset - blockOffset;
    return offset >= 0
            && offset < block.length
            && LogFrame.decodeAt(block, (int) offset) instanceof LogFrame.Entry frame
            && frame.record().getId().equals(entry.getId())
            && frame.record().getKind() == entry.kind
        ? frame
        : null;
  }
}
