package org.guardmesh.core.service.alert.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries that a failing or stalled log lacks to the storage's reserve. The next boot
 * then has what this one sent and showed, which keeps the send order, cursors and request IDs.
 */
final class ReserveWriter {
  /** The remainder is for this device's own records. */
  private static final int SHARED_BYTES = Storage.Reserve.CAPACITY_BYTES / 4 * 3;

  /** No frame starts with these zeros, so they separate the frames from older contents. */
  private static final int TERMINATOR_BYTES = 6;

  private static final long TIMEOUT_US = 200_000;
  private static final long NO_INDEX = Long.MAX_VALUE;

  private final NodeContext context;
  private final Runnable progressListener;
  private final Timer timeoutTimer;
  private Storage.@Nullable Reserve reserve;
  private int length;
  private int retainedLength;
  private long offeredIndex;
  private long awaitedIndex = NO_INDEX;
  private boolean isWriting;
  private boolean lacksOwnRecords;

  ReserveWriter(NodeContext context, Runnable progressListener) {
    this.context = context;
    this.progressListener = progressListener;
    this.timeoutTimer = context.createTimer(() -> endWait(false));
  }

  /** Returns the stored entries. An unreadable reserve is left as it is, for a later boot. */
  List<LogFrame.Entry> loadFrames(Storage storage) {
    List<LogFrame.Entry> frames = new ArrayList<>();
    reserve = storage.openReserve();
    try {
      length =
          LogFrame.decodeAll(
              reserve == null ? new byte[0] : reserve.readContents(),
              (frame, offset) -> {
                if (frame instanceof LogFrame.Entry entry) {
                  frames.add(entry);
                }
              });
    } catch (IOException unreadable) {
      reserve = null;
      context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_DAMAGED_FILES);
    }
    return frames;
  }

  /** Returns the last index that {@link #writeEntries} needs no more. */
  long getOfferedIndex() {
    return offeredIndex;
  }

  /** Keeps the loaded frames, not all of which the log could take, for the next boot. */
  void retainFrames() {
    retainedLength = length;
  }

  void setOfferedIndex(long index) {
    offeredIndex = index;
  }

  /** Returns the first index that must be neither shown nor sent yet. */
  long getAwaitedIndex() {
    return awaitedIndex;
  }

  boolean mayLackOwnRecords() {
    return reserve == null || lacksOwnRecords;
  }

  /** Writes those of the unsynced {@code entries} that fit, unless a write is in flight. */
  void writeEntries(List<LogEntry> entries, long syncedIndex) {
    if (reserve == null || isWriting || entries.isEmpty()) {
      return;
    }
    if (syncedIndex >= offeredIndex) {
      length = retainedLength;
      lacksOwnRecords = false;
    }
    WireWriter batch = new WireWriter();
    for (LogEntry entry : entries) {
      WireWriter frame = new WireWriter();
      Objects.requireNonNull(entry.cachedFrame).encode(frame);
      boolean isOwn = entry.getId().getSender() == context.getDeviceId();
      int endOffset = length + batch.getSize() + frame.getSize() + TERMINATOR_BYTES;
      if (endOffset <= (isOwn ? Storage.Reserve.CAPACITY_BYTES : SHARED_BYTES)) {
        batch.writeBytes(frame.toByteArray());
      } else {
        lacksOwnRecords |= isOwn;
      }
      offeredIndex = entry.index;
    }
    int byteCount = batch.getSize();
    if (byteCount > 0) {
      batch.writeBytes(new byte[TERMINATOR_BYTES]);
      isWriting = true;
      awaitedIndex = entries.get(0).index;
      timeoutTimer.scheduleAt(context.getNowUs() + TIMEOUT_US);
      reserve.writeRange(
          length,
          batch.toByteArray(),
          failure -> {
            timeoutTimer.cancel();
            isWriting = false;
            length += failure == null ? byteCount : 0;
            endWait(failure == null);
          });
    }
  }

  private void endWait(boolean isWritten) {
    awaitedIndex = NO_INDEX;
    lacksOwnRecords |= !isWritten;
    progressListener.run();
  }
}
