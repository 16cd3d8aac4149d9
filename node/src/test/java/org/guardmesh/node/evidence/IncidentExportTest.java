package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncidentExportTest {
  /** 2027-01-01T00:00:00Z. */
  private static final long ORIGIN_MS = 1_798_761_600_000L;

  private static final byte[] VP8_KEYFRAME = {0, 0, 0, (byte) 0x9d, 1, 0x2a, 64, 0, 48, 0};

  @TempDir Path directory;
  private int exportCount;

  private static EvidenceRecord createNote(
      RecordType type, long timeMs, int device, String... texts) {
    return EvidenceRecord.createNote(type, ORIGIN_MS + timeMs, timeMs * 1000, device, 0, texts);
  }

  private static EvidenceRecord createAlert(long timeMs, String id, String text) {
    return createNote(RecordType.ALERT, timeMs, 1, id, "alert", "", "", "", text);
  }

  /** Returns frames of device 1, 100 ms apart. Each tenth is a keyframe. */
  private static List<EvidenceRecord> createVideo(int firstNumber, int endNumber) {
    List<EvidenceRecord> frames = new ArrayList<>();
    for (long number = firstNumber; number < endNumber; number++) {
      boolean isKeyframe = number % 10 == 0;
      frames.add(
          new EvidenceRecord(
              RecordType.VIDEO,
              ORIGIN_MS + number * 100,
              number * 100_000,
              1,
              number,
              isKeyframe ? -1 : number - 1,
              List.of(isKeyframe ? "vp8" : ""),
              isKeyframe ? VP8_KEYFRAME : new byte[] {1}));
    }
    return frames;
  }

  private static EvidenceRecord createVoice(long number) {
    long timeMs = 20 * number;
    return new EvidenceRecord(
        RecordType.VOICE,
        ORIGIN_MS + timeMs,
        timeMs * 1000,
        2,
        number,
        0,
        List.of("north"),
        new byte[] {8, 1});
  }

  private Path getRecording() {
    return directory.resolve("evidence");
  }

  /** Writes one segment: a start record at {@code startMs}, and then {@code records}. */
  private void writeRun(long startMs, List<EvidenceRecord> records) throws IOException {
    try (SegmentWriter writer = new SegmentWriter(new RecorderSettings(getRecording(), 1, 0))) {
      writer.appendRecords(List.of(createNote(RecordType.START, startMs, 9)));
      writer.appendRecords(records);
    }
  }

  private String exportTimeline(ExportSelection selection) throws IOException {
    Path output = directory.resolve("export-" + ++exportCount);
    IncidentExport.export(directory, selection, output);
    return Files.readString(output.resolve(IncidentExport.TIMELINE_FILE_NAME));
  }

  @Test
  void marksRefusalAndSkipsRepeatedAndUndecodableFrames() throws IOException {
    List<EvidenceRecord> records = createVideo(0, 5);
    records.addAll(createVideo(0, 5));
    records.add(createNote(RecordType.NO_VIDEO, 900, 1, "no_airtime"));
    records.addAll(createVideo(17, 23));
    writeRun(0, records);

    assertThat(exportTimeline(ExportSelection.ALL))
        .contains("\"8 frames, vp8\",\"0001-20270101T000000Z-video-1.webm\"")
        .containsPattern("00:00:00.400Z.,.2027-01-01T00:00:02.000Z.,.gap.*no video: no_airtime");
  }

  @Test
  void selectionStartsAtThePrecedingKeyframe() throws IOException {
    writeRun(0, createVideo(0, 40));

    assertThat(exportTimeline(new ExportSelection(ORIGIN_MS + 1500, ORIGIN_MS + 2400, Set.of())))
        .contains(
            "\"2027-01-01T00:00:01.000Z\",\"2027-01-01T00:00:02.400Z\",\"video\"", "15 frames");
    assertThat(exportTimeline(new ExportSelection(0, Long.MAX_VALUE, Set.of(2))))
        .doesNotContain("video");
  }

  @Test
  void splitsTransmissionsAndMarksMissingVoice() throws IOException {
    writeRun(0, List.of(createVoice(0), createVoice(4), createVoice(500)));

    assertThat(exportTimeline(ExportSelection.ALL))
        .contains("2 frames, opus", "1 frames, opus", "3 frames are missing");
  }

  @Test
  void textNeverStartsFormulaAndAlertsAppearOnce() throws IOException {
    EvidenceRecord alert = createAlert(5, "1-a-1", "=SUM(A1);+1\n \"@x");
    writeRun(0, List.of(createNote(RecordType.DEVICE, 0, 1, "-Ann"), alert, alert));

    assertThat(exportTimeline(ExportSelection.ALL))
        .containsOnlyOnce("\"'-Ann\",\"1-a-1\",\"'=SUM(A1);'+1\n' \"\"@x | ");
  }

  @Test
  void everyTruncationKeepsTheEarlierRecordsAndTheNextRun() throws IOException {
    writeRun(0, List.of(createAlert(1, "1-a-1", "first")));
    Path segment = Segments.resolveSegment(getRecording(), 1);
    byte[] bytes = Files.readAllBytes(segment);
    writeRun(9000, List.of(createAlert(9001, "1-a-2", "second")));

    for (int length = 0; length <= bytes.length; length++) {
      Files.write(segment, Arrays.copyOf(bytes, length));
      String timeline = exportTimeline(ExportSelection.ALL);
      assertThat(timeline).contains("second");
      assertThat(timeline.contains("first")).isEqualTo(length == bytes.length);
    }
    assertThat(exportTimeline(ExportSelection.ALL)).contains("the recorder crashed");
  }

  @Test
  void damagedRecordIsMarkedAndLaterOnesSurvive() throws IOException {
    writeRun(0, List.of(createAlert(1, "1-a-1", "first"), createAlert(2, "1-a-2", "second")));
    Path segment = Segments.resolveSegment(getRecording(), 1);
    String bytes = Files.readString(segment, StandardCharsets.ISO_8859_1);
    Files.writeString(segment, bytes.replace("first", "forge"), StandardCharsets.ISO_8859_1);

    assertThat(exportTimeline(ExportSelection.ALL))
        .contains("second", "has a damaged record")
        .doesNotContain("forge");
  }

  @Test
  void failedWritesAreDeclaredOnceTheDiskWorksAgain() throws Exception {
    LinkedBlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    List<String> recoveries = new ArrayList<>();
    NodeConfig config = new NodeConfig(9, "", Role.SCREEN, List.of(), null, Set.of(), List.of());
    RecordQueue queue =
        new RecordQueue(
            new SegmentWriter(new RecorderSettings(getRecording(), 1, 0)),
            loop::add,
            new NodeContext(config, null, new byte[32]).getCounters(EvidenceCounter.class),
            () -> recoveries.add("recovered"));
    Files.createFile(getRecording());
    queue.addRecord(createNote(RecordType.START, 0, 9));
    queue.addRecord(createAlert(1, "1-a-1", "dropped"));
    queue.flush(createNote(RecordType.HEARTBEAT, 500, 0));
    loop.take().run();
    Files.delete(getRecording());
    queue.addRecord(createAlert(600, "1-a-2", "kept"));
    queue.flush(createNote(RecordType.HEARTBEAT, 1000, 0));
    loop.take().run();
    queue.close(createNote(RecordType.STOP, 1100, 9));

    assertThat(recoveries).hasSize(1);
    assertThat(exportTimeline(ExportSelection.ALL))
        .contains("kept")
        .doesNotContain("dropped")
        .containsPattern("00:00:00.000Z.,.2027-01-01T00:00:01.000Z.,.gap.*not stored");
  }

  @Test
  void writerLeavesTheReserveFree() {
    SegmentWriter writer =
        new SegmentWriter(new RecorderSettings(getRecording(), 1, Long.MAX_VALUE));

    assertThatThrownBy(() -> writer.appendRecords(createVideo(0, 1)))
        .hasMessageContaining("record_reserve_mib");
    assertThat(getRecording()).isEmptyDirectory();
  }

  @Test
  void refusesMissingRecordingNewerFormatAndUsedOutput() throws IOException {
    assertThatThrownBy(() -> exportTimeline(ExportSelection.ALL))
        .hasMessageContaining("record = true");
    writeRun(0, List.of());
    assertThatThrownBy(() -> IncidentExport.export(directory, ExportSelection.ALL, directory))
        .hasMessageContaining("new or empty");
    Files.writeString(Segments.resolveSegment(getRecording(), 2), "GMEV\0\0\0\2");
    assertThatThrownBy(() -> exportTimeline(ExportSelection.ALL))
        .hasMessageContaining("format version 2");
  }

  @Test
  void readsTheVersion1Sample() throws IOException {
    Files.createDirectories(getRecording());
    try (InputStream sample = getClass().getResourceAsStream("version-1.gmev")) {
      Files.copy(sample, Segments.resolveSegment(getRecording(), 1));
    }

    assertThat(exportTimeline(ExportSelection.ALL))
        .contains("\"Ann\",\"1-a-1\",\"emergency | fight | Gate 4", "2 frames, vp8", "\"north\"")
        .doesNotContain("gap");
  }
}
