package org.guardmesh.core.service.alert.log;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.WireWriter;

/**
 * Copies synced entries to a new segment, in batches that are small enough to bound memory and to
 * let new records' writes pass. If any step fails, it deletes the new segment and changes nothing.
 */
final class SegmentCopy {
  private static final int ENTRIES_PER_WRITE = 256;
  private static final long READ_RETRY_US = 100_000;
  private static final int MAX_READ_RETRY_COUNT = 50;

  private final NodeContext context;
  private final SegmentDirectory directory;
  private final EntryReader reader;
  private final List<LogEntry> entries;
  private final SegmentDirectory.WriteCompletion completion;
  private final SegmentFile file;
  private final long[] offsets;
  private int copiedCount;
  private long fileLength;
  private int readRetryCount;

  SegmentCopy(
      NodeContext context,
      SegmentDirectory directory,
      EntryReader reader,
      List<LogEntry> entries,
      SegmentDirectory.WriteCompletion completion) {
    this.context = context;
    this.directory = directory;
    this.reader = reader;
    this.entries = new ArrayList<>(entries);
    this.completion = completion;
    this.file = directory.allocateSegment();
    this.offsets = new long[entries.size()];
  }

  /** Writes {@code stateFrames}, and then the entries that remain. */
  void writeBatch(List<LogFrame> stateFrames) {
    WireWriter batch = new WireWriter();
    stateFrames.forEach(frame -> frame.encode(batch));
    int endIndex = Math.min(entries.size(), copiedCount + ENTRIES_PER_WRITE);
    for (; copiedCount < endIndex; copiedCount++) {
      LogFrame frame = reader.readFrame(entries.get(copiedCount));
      if (frame == null) {
        break;
      }
      readRetryCount = 0;
      offsets[copiedCount] = fileLength + batch.getSize();
      frame.encode(batch);
    }
    if (batch.getSize() == 0 && copiedCount < endIndex) {
      if (reader.hadReadError() && ++readRetryCount <= MAX_READ_RETRY_COUNT) {
        context
            .createTimer(() -> writeBatch(List.of()))
            .scheduleAt(context.getNowUs() + READ_RETRY_US);
      } else {
        abortCopy();
      }
      return;
    }
    byte[] bytes = batch.toByteArray();
    fileLength += bytes.length;
    appendThen(file, bytes, () -> appendThen(file.getOtherCopy(), bytes, this::onBatchWritten));
  }

  private void appendThen(SegmentFile target, byte[] bytes, Runnable nextStep) {
    directory.append(
        target,
        bytes,
        isSuccess -> {
          if (isSuccess) {
            nextStep.run();
          } else {
            abortCopy();
          }
        });
  }

  private void onBatchWritten() {
    if (copiedCount < entries.size()) {
      writeBatch(List.of());
      return;
    }
    for (int index = 0; index < offsets.length; index++) {
      entries.get(index).file = file;
      entries.get(index).fileOffset = offsets[index];
    }
    completion.onComplete(true);
  }

  private void abortCopy() {
    directory.delete(file);
    directory.delete(file.getOtherCopy());
    completion.onComplete(false);
  }
}
