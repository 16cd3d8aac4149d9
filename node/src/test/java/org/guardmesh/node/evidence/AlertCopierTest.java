package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.RecorderStatus;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An entry's cursor is the number of entries up to it. */
class AlertCopierTest extends RecordingTestBase {
  private static final int PAGE_SIZE = 50;
  private static final AlertApi.Draft CONTENT = AlertApi.Draft.ofText("x".repeat(700), false);

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private RecordQueue queue;
  private AlertCopier copier;
  private int nextIndex;

  @BeforeEach
  void createCopier() {
    queue =
        new RecordQueue(
            new SegmentWriter(new RecorderSettings(getRecording(), 1, 0, directory)),
            tasks::add,
            new Counters<>(EvidenceCounter.class),
            () -> nextIndex = Integer.parseInt("0" + copier.restartSubscription()));
    copier =
        new AlertCopier(queue, entry -> createAlert(0, entry.id(), entry.content().text()), "");
  }

  private void deliverPages(int entryCount) {
    while (copier.isWritable() && nextIndex < entryCount) {
      List<AlertApi.Entry> page =
          IntStream.range(nextIndex, nextIndex + PAGE_SIZE)
              .mapToObj(
                  index ->
                      new AlertApi.Entry(
                          "", "1-a-" + index, 1, 0, 0, new Position(0, 0), CONTENT, false, true))
              .toList();
      nextIndex += PAGE_SIZE;
      copier.addPage(page, Integer.toString(nextIndex));
    }
  }

  private void flushQueue() throws InterruptedException {
    queue.flush(createNote(RecordType.HEARTBEAT, 0, 0));
    tasks.take().run();
  }

  private List<String> closeAndListIds() throws IOException {
    queue.close(createNote(RecordType.STOP, 0, 0));
    List<String> ids = new ArrayList<>();
    Segments.readRecording(
        getRecording(),
        (record, address) -> {
          if (record.type() == RecordType.ALERT) {
            ids.add(record.texts().get(0));
          }
        });
    return ids;
  }

  @Test
  void logLargerThanTheQueueIsStoredOnceWithoutInterruption() throws Exception {
    while (nextIndex < 40_000) {
      deliverPages(40_000);
      assertThat(queue.getStatus().state()).isEqualTo(RecorderStatus.State.RECORDING);
      flushQueue();
    }

    assertThat(closeAndListIds()).hasSize(40_000).doesNotHaveDuplicates();
    assertThat(AlertCursorFile.readCursor(getRecording())).isEqualTo("40000");
    for (int index : Segments.listIndexes(getRecording())) {
      Files.delete(Segments.resolveSegment(getRecording(), index));
    }
    assertThat(AlertCursorFile.readCursor(getRecording())).isEmpty();
  }

  @Test
  void pageAfterALostOneDoesNotAdvanceTheCursor() throws Exception {
    Files.createFile(getRecording());
    deliverPages(PAGE_SIZE);
    queue.flush(createNote(RecordType.HEARTBEAT, 0, 0));
    deliverPages(2 * PAGE_SIZE);
    tasks.take().run();
    Files.delete(getRecording());
    flushQueue();
    flushQueue();
    assertThat(AlertCursorFile.readCursor(getRecording())).isEmpty();

    deliverPages(2 * PAGE_SIZE);
    flushQueue();
    assertThat(closeAndListIds()).contains("1-a-0", "1-a-99");
  }

  @Test
  void cursorIsIgnoredIfItsSegmentWasCopiedBeforeItsAlerts() throws Exception {
    flushQueue();
    Path segment = Segments.resolveSegment(getRecording(), 1);
    byte[] earlierCopy = Files.readAllBytes(segment);
    deliverPages(PAGE_SIZE);
    flushQueue();
    closeAndListIds();
    assertThat(AlertCursorFile.readCursor(getRecording())).isEqualTo("50");

    Files.write(segment, earlierCopy);

    assertThat(AlertCursorFile.readCursor(getRecording())).isEmpty();
  }
}
