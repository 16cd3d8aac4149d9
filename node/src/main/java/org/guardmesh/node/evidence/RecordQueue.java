package org.guardmesh.node.evidence;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.core.service.footage.FootageStorage;
import org.guardmesh.core.service.footage.FrameIndex;
import org.guardmesh.core.service.footage.RecorderStatus;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.storage.DiskThread;
import org.guardmesh.node.storage.IoErrors;
import org.jspecify.annotations.Nullable;

/**
 * Passes records from the event loop to a disk thread, one batch at a time, so that a slow or full
 * disk never delays the mesh. Whatever is dropped is declared by a LOSS record in the next batch.
 */
final class RecordQueue {
  private static final int MAX_PENDING_BYTES = 16 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 256;
  private static final int MAX_SKIPPED_FLUSH_COUNT = 10;

  private final SegmentWriter writer;
  private final Executor loop;
  private final Counters<EvidenceCounter> counters;
  private final Runnable onRecovery;
  private final FrameIndex syncedFrames = new FrameIndex();
  private final DiskThread diskThread = new DiskThread("evidence");
  private List<EvidenceRecord> pending = new ArrayList<>();
  private List<Storage.Completion> completions = new ArrayList<>();
  private int pendingBytes;
  private boolean isWriting;
  private @Nullable Loss loss;
  private long freeBytes;
  private String alertCursor = "";
  private Runnable removalListener = () -> {};
  private Runnable segmentListener = () -> {};

  /** The flushes that have found the write in progress unfinished. */
  private int skippedFlushCount;

  /** The drops since {@code startMs} that no stored record declares yet. */
  private record Loss(long startMs, IOException cause) {}

  /** {@code onRecovery} runs on {@code loop} when a write succeeds after records were dropped. */
  RecordQueue(
      SegmentWriter writer,
      Executor loop,
      Counters<EvidenceCounter> counters,
      Runnable onRecovery) {
    this.writer = writer;
    this.loop = loop;
    this.counters = counters;
    this.onRecovery = onRecovery;
  }

  RecorderStatus getStatus() {
    RecorderStatus.State state = RecorderStatus.State.RECORDING;
    if (loss != null && loss.cause instanceof FootageStorage.DiskFullException) {
      state = RecorderStatus.State.DISK_FULL;
    } else if (loss != null || skippedFlushCount > MAX_SKIPPED_FLUSH_COUNT) {
      state = RecorderStatus.State.DISK_ERROR;
    }
    return new RecorderStatus(state, (int) Math.min(Integer.MAX_VALUE, freeBytes >> 20));
  }

  /** {@code listener} runs after the open segment has left the directory. */
  void setRemovalListener(Runnable listener) {
    removalListener = listener;
  }

  /** {@code listener} runs after the first batch of each segment is synced. */
  void setSegmentListener(Runnable listener) {
    segmentListener = listener;
  }

  /**
   * Queues a clip's {@code records}. It succeeds only if every frame of {@code manifest} is in the
   * directory after their sync.
   */
  void addClip(ClipManifest manifest, List<EvidenceRecord> records, Storage.Completion completion) {
    addRecords(
        records,
        failure ->
            completion.onComplete(
                failure != null
                        || manifest.frames().stream()
                            .allMatch(frame -> hasSyncedFrame(frame.hash()))
                    ? failure
                    : new IOException("a segment with frames of the clip has left the recording")));
  }

  boolean hasSyncedFrame(long hash) {
    return syncedFrames.contains(hash);
  }

  /** Returns whether data that can wait, such as a backlog of alerts, may be queued now. */
  boolean hasSpareCapacity() {
    return loss == null && pendingBytes < MAX_PENDING_BYTES / 4;
  }

  /** Sets the cursor after the last synced alert, which the next batch stores. */
  void setAlertCursor(String cursor) {
    alertCursor = cursor;
  }

  void addRecord(EvidenceRecord record) {
    addRecords(List.of(record), failure -> {});
  }

  /** Queues all of {@code records} or none, and calls {@code completion} once they are synced. */
  void addRecords(List<EvidenceRecord> records, Storage.Completion completion) {
    if (pendingBytes > MAX_PENDING_BYTES) {
      IOException cause = new IOException("the disk is too slow");
      recordLoss(records, cause);
      completion.onComplete(cause);
      return;
    }
    pending.addAll(records);
    for (EvidenceRecord record : records) {
      pendingBytes += record.payload().length + RECORD_OVERHEAD_BYTES;
      record.texts().forEach(text -> pendingBytes += text.length());
    }
    completions.add(completion);
    counters.add(EvidenceCounter.EVIDENCE_RECORDS_QUEUED, records.size());
  }

  /** Starts writing the pending records and then {@code marker}, unless a write is in progress. */
  void flush(EvidenceRecord marker) {
    if (isWriting) {
      skippedFlushCount++;
    } else {
      isWriting = true;
      skippedFlushCount = 0;
      submitBatch(marker);
    }
  }

  private void submitBatch(EvidenceRecord marker) {
    List<EvidenceRecord> batch = pending;
    pending = new ArrayList<>();
    pendingBytes = 0;
    List<Storage.Completion> batchCompletions = completions;
    completions = new ArrayList<>();
    Loss declared = loss;
    if (declared != null) {
      batch.add(
          EvidenceRecord.createNote(
              EvidenceRecord.RecordType.LOSS,
              marker.wallTimeMs(),
              marker.clockUs(),
              0,
              declared.startMs,
              IoErrors.describe(declared.cause)));
    }
    batch.add(marker);
    String cursor = alertCursor;
    diskThread.execute(
        () -> {
          try {
            int previousIndex = writer.getSegmentIndex();
            long newFreeBytes = writer.appendRecords(batch);
            boolean isNewSegment = writer.getSegmentIndex() != previousIndex;
            SegmentWriter.Removal removal = writer.pollRemoval();
            if (removal == SegmentWriter.Removal.NONE) {
              writer.storeAlertCursor(cursor);
            }
            long[] hashes =
                batch.stream()
                    .filter(EvidenceRecord::hasFrame)
                    .mapToLong(EvidenceRecord::computeFrameHash)
                    .toArray();
            loop.execute(
                () -> {
                  freeBytes = newFreeBytes;
                  if (removal != SegmentWriter.Removal.NONE) {
                    syncedFrames.clear();
                  }
                  Arrays.stream(hashes).forEach(syncedFrames::add);
                  onWritten(declared);
                  batchCompletions.forEach(completion -> completion.onComplete(null));
                  if (removal == SegmentWriter.Removal.OPEN_SEGMENT) {
                    removalListener.run();
                  }
                  if (isNewSegment) {
                    segmentListener.run();
                  }
                });
          } catch (IOException | RuntimeException failure) {
            // An unreported failure would stop the queue for good.
            IOException exception =
                failure instanceof IOException cause ? cause : new IOException(failure);
            loop.execute(
                () -> {
                  onFailed(batch, exception);
                  batchCompletions.forEach(completion -> completion.onComplete(exception));
                });
          }
        });
  }

  @SuppressWarnings("ReferenceEquality") // Each further drop replaces the object.
  private void onWritten(@Nullable Loss declared) {
    isWriting = false;
    if (declared != null && declared == loss) {
      loss = null;
      Log.info("recording has resumed");
      onRecovery.run();
    }
  }

  private void onFailed(List<EvidenceRecord> batch, IOException cause) {
    isWriting = false;
    // Without its start, a run's monotonic times could not be told from the previous run's.
    batch.stream()
        .filter(record -> record.type() == EvidenceRecord.RecordType.START)
        .forEach(record -> pending.add(0, record));
    freeBytes = 0;
    recordLoss(batch, cause);
  }

  private void recordLoss(List<EvidenceRecord> records, IOException cause) {
    counters.add(EvidenceCounter.EVIDENCE_RECORDS_DROPPED, records.size());
    if (loss == null) {
      Log.warn("recording is interrupted: " + IoErrors.describe(cause));
    }
    loss =
        loss == null
            ? new Loss(records.get(0).wallTimeMs(), cause)
            : new Loss(loss.startMs, loss.cause);
  }

  /** Writes the pending records and {@code marker}, and waits briefly for the disk. */
  void close(EvidenceRecord marker) throws IOException {
    submitBatch(marker);
    diskThread.close();
    writer.close();
  }
}
