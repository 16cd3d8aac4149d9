package org.guardmesh.node.evidence;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.storage.IoErrors;
import org.jspecify.annotations.Nullable;

/**
 * Passes records from the event loop to a disk thread, one batch at a time, so that a slow or full
 * disk never delays the mesh. Whatever is dropped is declared by a LOSS record in the next batch.
 */
final class RecordQueue {
  private static final int MAX_PENDING_BYTES = 16 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 256;
  private static final long CLOSE_TIMEOUT_S = 3;

  private final SegmentWriter writer;
  private final Executor loop;
  private final Counters<EvidenceCounter> counters;
  private final Runnable onRecovery;
  private final ExecutorService diskThread =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "evidence");
            thread.setDaemon(true);
            return thread;
          });
  private List<EvidenceRecord> pending = new ArrayList<>();
  private int pendingBytes;
  private boolean isWriting;
  private @Nullable Loss loss;

  /** The drops since {@code startMs} that no stored record declares yet. */
  private record Loss(long startMs, String cause) {}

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

  void addRecord(EvidenceRecord record) {
    if (pendingBytes > MAX_PENDING_BYTES) {
      recordLoss(List.of(record), "the disk is too slow");
    } else {
      pending.add(record);
      pendingBytes += record.payload().length + RECORD_OVERHEAD_BYTES;
    }
  }

  /** Starts writing the pending records and then {@code marker}, unless a write is in progress. */
  void flush(EvidenceRecord marker) {
    if (!isWriting) {
      isWriting = true;
      submitBatch(marker);
    }
  }

  private void submitBatch(EvidenceRecord marker) {
    List<EvidenceRecord> batch = pending;
    pending = new ArrayList<>();
    pendingBytes = 0;
    Loss declared = loss;
    if (declared != null) {
      batch.add(
          EvidenceRecord.createNote(
              EvidenceRecord.RecordType.LOSS,
              marker.wallTimeMs(),
              marker.clockUs(),
              0,
              declared.startMs,
              declared.cause));
    }
    batch.add(marker);
    diskThread.execute(
        () -> {
          try {
            writer.appendRecords(batch);
            loop.execute(() -> onWritten(declared));
          } catch (IOException exception) {
            loop.execute(() -> onFailed(batch, exception));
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
    recordLoss(batch, IoErrors.describe(cause));
  }

  private void recordLoss(List<EvidenceRecord> records, String cause) {
    counters.add(EvidenceCounter.EVIDENCE_RECORDS_DROPPED, records.size());
    if (loss == null) {
      Log.warn("recording is interrupted: " + cause);
    }
    loss =
        loss == null
            ? new Loss(records.get(0).wallTimeMs(), cause)
            : new Loss(loss.startMs, loss.cause);
  }

  /** Writes the pending records and {@code marker}, and waits briefly for the disk. */
  void close(EvidenceRecord marker) throws IOException {
    submitBatch(marker);
    diskThread.shutdown();
    try {
      if (!diskThread.awaitTermination(CLOSE_TIMEOUT_S, TimeUnit.SECONDS)) {
        throw new IOException("the recording's last write took over " + CLOSE_TIMEOUT_S + " s");
      }
      writer.close();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
