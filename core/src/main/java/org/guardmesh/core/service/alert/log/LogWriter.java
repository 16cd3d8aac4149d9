package org.guardmesh.core.service.alert.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Appends frames to the current segment and then to its mirror, with one batch in flight so that
 * concurrent frames share a sync.
 *
 * <p>A segment is never appended to after a restart or a failure, so a torn tail needs no repair.
 * With the mirror, a corrupt frame keeps its index instead of being fetched and shown again.
 */
public final class LogWriter {
  private static final long DEFERRED_WRITE_US = 1_000_000;
  private static final long RETRY_US = 1_000_000;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /**
   * A write is stalled at its second check. One check alone could follow a pause of the process.
   */
  private static final long STALL_CHECK_US = 250_000;

  /** A stalled write counts as failed after this much more time. */
  private static final long STALL_TIMEOUT_US = 1_000_000;

  /** Receives the progress of each batch. */
  interface Listener {
    /** Reports that {@code entries} are durable in one file. */
    void onSynced(List<LogEntry> entries);

    /** Reports that the synced entries are in the mirror too, or that its write failed. */
    void onMirrored();

    /** Reports a write that may turn out to be stalled. */
    void onWriteDelayed();

    /** Reports a write that failed or stalled. Its frames stay queued. */
    void onWriteFailed();
  }

  private record QueuedFrame(LogFrame frame, @Nullable LogEntry entry) {}

  private final NodeContext context;
  private final SegmentDirectory directory;
  private final Listener listener;
  private final Timer writeTimer;
  private final Timer stallTimer;

  /** The frames that are not synced, those of the batch in flight included. */
  private final ArrayDeque<QueuedFrame> queue = new ArrayDeque<>(0);

  private @Nullable SegmentFile currentFile;
  private long fileLength;
  private boolean isWriting;
  private boolean hasFailed;
  private boolean isStalled;
  private boolean isStallSuspected;

  LogWriter(NodeContext context, SegmentDirectory directory, Listener listener) {
    this.context = context;
    this.directory = directory;
    this.listener = listener;
    this.writeTimer = context.createTimer(this::writeBatch);
    this.stallTimer = context.createTimer(this::checkStall);
  }

  /** Writes {@code frame} as soon as the previous batch completes. */
  public void append(LogFrame frame) {
    enqueue(new QueuedFrame(frame, null), 0);
  }

  /** Writes {@code frame}, and sets its location in {@code entry}. */
  void appendEntry(LogFrame.Entry frame, LogEntry entry) {
    enqueue(new QueuedFrame(frame, entry), 0);
  }

  /** Writes {@code frame}, whose loss only repeats some work, with the next batch. */
  public void appendDeferred(LogFrame frame) {
    enqueue(new QueuedFrame(frame, null), DEFERRED_WRITE_US);
  }

  /** Returns whether the last write failed, or the present one has stalled. */
  public boolean isFailing() {
    return hasFailed || isStalled;
  }

  /** Returns whether the last write failed or timed out. */
  public boolean hasFailed() {
    return hasFailed;
  }

  /** Writes every queued frame without waiting for the batch in flight. No write may follow. */
  void flushQueue() {
    if (!queue.isEmpty()) {
      WireWriter buffer = new WireWriter();
      queue.forEach(queued -> queued.frame().encode(buffer));
      byte[] bytes = buffer.toByteArray();
      SegmentFile file = directory.allocateSegment();
      directory.append(file, bytes, isSuccess -> {});
    }
  }

  boolean isAwaitingRetry() {
    return hasFailed && !isWriting;
  }

  /** Makes the awaited retry write {@code firstFrames}, and then all but the expired entries. */
  void rewriteQueue(List<LogFrame> firstFrames, Predicate<LogEntry> isExpired) {
    queue.removeIf(queued -> queued.entry() != null && isExpired.test(queued.entry()));
    firstFrames.forEach(frame -> queue.addFirst(new QueuedFrame(frame, null)));
  }

  boolean isIdle() {
    return !isWriting && queue.isEmpty();
  }

  int getUnsyncedCount() {
    return queue.size();
  }

  /** Makes the next batch start a new segment. */
  void closeSegment() {
    currentFile = null;
    fileLength = 0;
  }

  private void enqueue(QueuedFrame frame, long delayUs) {
    queue.add(frame);
    if (!isWriting && !hasFailed) {
      writeTimer.scheduleNoLaterThan(context.getNowUs() + delayUs);
    }
  }

  private void writeBatch() {
    SegmentFile file = currentFile == null ? directory.allocateSegment() : currentFile;
    currentFile = file;
    WireWriter buffer = new WireWriter();
    List<QueuedFrame> batch = new ArrayList<>();
    for (QueuedFrame queued : queue) {
      if (buffer.getSize() >= MAX_BATCH_BYTES) {
        break;
      }
      if (queued.entry() != null) {
        queued.entry().file = file;
        queued.entry().fileOffset = fileLength + buffer.getSize();
      }
      queued.frame().encode(buffer);
      batch.add(queued);
    }
    byte[] bytes = buffer.toByteArray();
    isWriting = true;
    isStallSuspected = false;
    stallTimer.scheduleAt(context.getNowUs() + STALL_CHECK_US);
    directory.append(
        file,
        bytes,
        isSuccess -> {
          if (isSuccess) {
            directory.append(file.getOtherCopy(), bytes, this::onMirrorComplete);
            onBatchSynced(batch, bytes.length);
          } else {
            onBatchFailed(file);
          }
        });
  }

  private void onBatchSynced(List<QueuedFrame> batch, int byteCount) {
    fileLength += byteCount;
    List<LogEntry> entries = new ArrayList<>(batch.size());
    for (QueuedFrame queued : batch) {
      queue.remove();
      if (queued.entry() != null) {
        entries.add(queued.entry());
      }
    }
    listener.onSynced(entries);
  }

  private void onMirrorComplete(boolean isSuccess) {
    stallTimer.cancel();
    isWriting = false;
    isStalled = false;
    hasFailed = false;
    if (!isSuccess) {
      closeSegment();
    }
    if (!queue.isEmpty()) {
      writeTimer.scheduleAt(context.getNowUs());
    }
    listener.onMirrored();
  }

  private void onBatchFailed(SegmentFile file) {
    stallTimer.cancel();
    isWriting = false;
    isStalled = false;
    hasFailed = true;
    if (fileLength == 0) {
      directory.delete(file);
    }
    closeSegment();
    writeTimer.scheduleAt(context.getNowUs() + RETRY_US);
    listener.onWriteFailed();
  }

  private void checkStall() {
    if (isStalled) {
      hasFailed = true;
      listener.onWriteFailed();
    } else if (isStallSuspected) {
      isStalled = true;
      stallTimer.scheduleAt(context.getNowUs() + STALL_TIMEOUT_US);
      context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_WRITE_STALLS);
      listener.onWriteFailed();
    } else {
      isStallSuspected = true;
      listener.onWriteDelayed();
      stallTimer.scheduleAt(context.getNowUs() + STALL_CHECK_US);
    }
  }
}
