package org.guardmesh.core.service.alert.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** The reserve until a read succeeds. A write before that would destroy its frames. */
  private Storage.@Nullable Reserve unreadReserve;

  private int length;

  /** The frames after {@link #length}. Each write repeats those of failed writes before it. */
  private WireWriter unsyncedBytes = new WireWriter();

  /** This device's frames other than entries that neither the segments nor the reserve have. */
  private final List<LogFrame> offeredState = new ArrayList<>(0);

  private int retainedLength;
  private long offeredIndex;
  private long awaitedIndex = NO_INDEX;
  private boolean isWriting;
  private boolean lacksOwnRecords;
  private boolean hasUnsyncedState;

  ReserveWriter(NodeContext context, Runnable progressListener) {
    this.context = context;
    this.progressListener = progressListener;
    this.timeoutTimer = context.createTimer(() -> endWait(false));
  }

  /** Opens the reserve, and returns {@link #readFrames}. */
  List<LogFrame> loadFrames(Storage storage) {
    unreadReserve = storage.openReserve();
    List<LogFrame> frames = readFrames();
    if (isUnread()) {
      context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_DAMAGED_FILES);
    }
    return frames;
  }

  boolean isUnread() {
    return unreadReserve != null;
  }

  /** Returns the stored frames at the first successful read, and otherwise none. */
  List<LogFrame> readFrames() {
    List<LogFrame> frames = new ArrayList<>();
    if (unreadReserve == null) {
      return frames;
    }
    try {
      length =
          LogFrame.decodeAll(unreadReserve.readContents(), (frame, offset) -> frames.add(frame));
    } catch (IOException unreadable) {
      return frames;
    }
    reserve = unreadReserve;
    unreadReserve = null;
    hasUnsyncedState = frames.stream().anyMatch(frame -> !(frame instanceof LogFrame.Entry));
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

  /** Adds {@code frame} to the next {@link #writeEntries}, unless the segments take it first. */
  void offerState(LogFrame frame) {
    offeredState.add(frame);
  }

  /**
   * Writes the offered frames and those of the unsynced {@code entries} that fit, unless a write is
   * in flight.
   */
  void writeEntries(List<LogEntry> entries, long syncedIndex) {
    if (reserve == null || isWriting || (entries.isEmpty() && offeredState.isEmpty())) {
      return;
    }
    if (syncedIndex >= offeredIndex && !hasUnsyncedState) {
      length = retainedLength;
      unsyncedBytes = new WireWriter();
      lacksOwnRecords = false;
    }
    int previousSize = unsyncedBytes.getSize();
    long firstIndex = entries.isEmpty() ? NO_INDEX : entries.get(0).index;
    hasUnsyncedState |= !offeredState.isEmpty() && tryAddFrames(offeredState, true);
    offeredState.clear();
    for (LogEntry entry : entries) {
      boolean isOwn = entry.getId().getSender() == context.getDeviceId();
      if (!tryAddFrames(List.of(Objects.requireNonNull(entry.cachedFrame)), isOwn)) {
        lacksOwnRecords |= isOwn;
      }
      offeredIndex = entry.index;
    }
    if (unsyncedBytes.getSize() > previousSize) {
      writeUnsyncedBytes(firstIndex, isSuccess -> {});
    }
  }

  boolean isWriting() {
    return isWriting;
  }

  /** Lets a last write follow the one in flight, whose frames it repeats. */
  void abandonWrite() {
    isWriting = false;
  }

  /** Writes all {@code frames} or none, and keeps them until {@link #onLogSynced}. */
  void writeState(List<LogFrame> frames, SegmentDirectory.WriteCompletion completion) {
    if (reserve != null && tryAddFrames(frames, false)) {
      hasUnsyncedState = true;
      writeUnsyncedBytes(offeredIndex + 1, completion);
    } else {
      completion.onComplete(false);
    }
  }

  /** Notes that the segments have every frame that was queued. */
  void onLogSynced() {
    offeredState.clear();
    hasUnsyncedState = false;
  }

  private boolean tryAddFrames(List<LogFrame> frames, boolean isOwn) {
    WireWriter encoded = new WireWriter();
    frames.forEach(frame -> frame.encode(encoded));
    int endOffset = length + unsyncedBytes.getSize() + encoded.getSize() + TERMINATOR_BYTES;
    boolean hasSpace = endOffset <= (isOwn ? Storage.Reserve.CAPACITY_BYTES : SHARED_BYTES);
    if (hasSpace) {
      unsyncedBytes.writeBytes(encoded.toByteArray());
    }
    return hasSpace;
  }

  private void writeUnsyncedBytes(long firstIndex, SegmentDirectory.WriteCompletion completion) {
    isWriting = true;
    awaitedIndex = firstIndex;
    timeoutTimer.scheduleAt(context.getNowUs() + TIMEOUT_US);
    Objects.requireNonNull(reserve)
        .writeRange(
            length,
            Arrays.copyOf(unsyncedBytes.toByteArray(), unsyncedBytes.getSize() + TERMINATOR_BYTES),
            failure -> {
              timeoutTimer.cancel();
              isWriting = false;
              if (failure == null) {
                length += unsyncedBytes.getSize();
                unsyncedBytes = new WireWriter();
              }
              completion.onComplete(failure == null);
              endWait(failure == null);
            });
  }

  private void endWait(boolean isWritten) {
    awaitedIndex = NO_INDEX;
    lacksOwnRecords |= !isWritten;
    progressListener.run();
  }
}
