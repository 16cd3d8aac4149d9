package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.core.service.footage.RecorderStatus;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recorder confirms after an operator has moved or deleted its segments. */
class SegmentRemovalTest extends RecordingTestBase {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final List<EvidenceRecord> frames = createVideo(0, 1);
  private RecordQueue queue;

  @BeforeEach
  void recordLiveFrame() throws InterruptedException {
    SegmentWriter writer = new SegmentWriter(new RecorderSettings(getRecording(), 1, 0, directory));
    queue = new RecordQueue(writer, tasks::add, new Counters<>(EvidenceCounter.class), () -> {});
    frames.forEach(queue::addRecord);
    flushQueue();
  }

  @AfterEach
  void closeQueue() throws IOException {
    queue.close(createNote(RecordType.STOP, 0, 0));
  }

  private void flushQueue() throws InterruptedException {
    queue.flush(createNote(RecordType.HEARTBEAT, 0, 0));
    tasks.take().run();
  }

  /** Returns whether the clip of the live frame is confirmed, if it comes with {@code uploaded}. */
  private boolean storeClip(List<EvidenceRecord> uploaded) throws InterruptedException {
    ClipFrame frame =
        new ClipFrame(ClipFrame.Kind.VIDEO, 0, -1, 0, "vp8", 10, frames.get(0).computeFrameHash());
    List<IOException> failures = new ArrayList<>();
    queue.addClip(
        new ClipManifest(new ClipId(1, 0), 0, null, false, List.of(frame)),
        uploaded,
        failures::add);
    flushQueue();
    return failures.get(0) == null;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clipIsConfirmedOnlyWhileItsFramesAreInTheDirectory(boolean isClosed) throws Exception {
    while (isClosed && Segments.listIndexes(getRecording()).size() == 1) {
      queue.addRecord(
          new EvidenceRecord(RecordType.FRAME, 0, 0, 2, 0, 0, List.of(), new byte[12 << 20]));
      flushQueue();
    }
    List<String> removals = new ArrayList<>();
    queue.setRemovalListener(() -> removals.add("open segment"));
    assertThat(storeClip(List.of())).isTrue();
    Files.delete(Segments.resolveSegment(getRecording(), 1));
    assertThat(storeClip(List.of())).isFalse();
    assertThat(storeClip(frames)).isTrue();
    assertThat(Segments.listIndexes(getRecording())).containsExactly(2);
    assertThat(removals).hasSize(isClosed ? 0 : 1);
  }

  @Test
  void replacedDirectoryGetsTheNextSegment() throws Exception {
    Files.move(getRecording(), directory.resolve("hidden"));
    assertThat(storeClip(frames)).isTrue();
    assertThat(Segments.listIndexes(getRecording())).containsExactly(2);
    assertThat(exportTimeline(ExportSelection.ALL)).contains("1 frames, vp8");
  }

  @Test
  void nextRunDoesNotReuseAnArchivedName() throws IOException {
    Files.move(Segments.resolveSegment(getRecording(), 1), directory.resolve("archived"));
    writeRun(0, frames);
    assertThat(Segments.listIndexes(getRecording())).containsExactly(2);
  }

  @Test
  @Timeout(60)
  void uncheckedFailureOfAWriteDoesNotStopTheQueue() throws InterruptedException {
    // A record without a type fails in the disk thread.
    queue.flush(new EvidenceRecord(null, 0, 0, 0, 0, 0, List.of(), new byte[0]));
    tasks.take().run();
    assertThat(queue.getStatus().state()).isEqualTo(RecorderStatus.State.DISK_ERROR);

    assertThat(storeClip(frames)).isTrue();
  }
}
