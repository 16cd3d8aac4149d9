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
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.junit.jupiter.api.Test;

class IncidentExportTest extends RecordingTestBase {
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

    assertThat(exportTimeline(selectPeriod(1500, 2400)))
        .contains(
            "\"2027-01-01T00:00:01.000Z\",\"2027-01-01T00:00:02.400Z\",\"video\"", "15 frames");
  }

  @Test
  void emptySelectionIsAnErrorAndLeavesNoDirectory() throws IOException {
    writeRun(0, createVideo(0, 40));

    assertThatThrownBy(
            () -> exportTimeline(new ExportSelection(0, Long.MAX_VALUE, Set.of(2), null)))
        .hasMessageContaining("no video, voice or alert");
    assertThat(output).doesNotExist();
    assertThatThrownBy(() -> exportTimeline(selectPeriod(9000, 9999)))
        .hasMessageContaining("runs from 2027-01-01");
    assertThatThrownBy(() -> exportTimeline(ExportSelection.ofAlert("1-a-1")))
        .hasMessageContaining("no alert with the ID '1-a-1'");
  }

  @Test
  void outageIsMarkedInFullAlthoughTheFeedExpired() throws IOException {
    List<EvidenceRecord> records = createVideo(0, 11);
    records.add(createNote(RecordType.NO_VIDEO, 2500, 1, "unreachable"));
    records.add(createNote(RecordType.FEED_END, 14_000, 1));
    records.addAll(createVideo(220, 230));
    records.add(createNote(RecordType.NO_VIDEO, 23_100, 1, "not_publishing"));
    records.add(createNote(RecordType.FEED_END, 23_200, 1));
    records.add(createNote(RecordType.NO_VIDEO, 30_000, 1, "feed_limit"));
    records.add(createNote(RecordType.FEED_END, 40_000, 1));
    records.add(createAlert(50_000, "1-a-1", ""));
    writeRun(0, records);

    assertThat(listRows(exportTimeline(ExportSelection.ALL), "gap"))
        .containsExactly("1000-22000 no video: unreachable", "30000-40000 no video: feed_limit");
  }

  @Test
  void splitsTransmissionsAndMarksMissingVoice() throws IOException {
    writeRun(0, List.of(createVoice(0), createVoice(4), createVoice(500)));

    assertThat(exportTimeline(ExportSelection.ALL))
        .contains(
            "2 frames, opus", "1 frames, opus", "3 frames are missing", "495 frames are missing");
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
            new SegmentWriter(new RecorderSettings(getRecording(), 1, 0, directory)),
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
        new SegmentWriter(new RecorderSettings(getRecording(), 1, Long.MAX_VALUE, directory));

    assertThatThrownBy(() -> writer.appendRecords(createVideo(0, 1)))
        .hasMessageContaining("record_reserve_mib");
    assertThat(getRecording()).isEmptyDirectory();
  }

  @Test
  void refusesMissingRecordingNewerFormatAndUsedOutput() throws IOException {
    assertThatThrownBy(() -> exportTimeline(ExportSelection.ALL))
        .hasMessageContaining("record = true");
    writeRun(0, List.of());
    assertThatThrownBy(
            () -> new IncidentExport(directory).writeExport(ExportSelection.ALL, directory))
        .hasMessageContaining("new or empty");
    Files.writeString(Segments.resolveSegment(getRecording(), 2), "GMEV\0\0\0\4");
    assertThatThrownBy(() -> exportTimeline(ExportSelection.ALL))
        .hasMessageContaining("format version 4");
  }

  @Test
  void readsTheVersion1Sample() throws IOException {
    Files.createDirectories(getRecording());
    try (InputStream sample = getClass().getResourceAsStream("version-1.gmev")) {
      Files.copy(sample, Segments.resolveSegment(getRecording(), 1));
    }

    assertThat(exportTimeline(ExportSelection.ALL))
        .contains("\"Ann\",\"1-a-1\",\"emergency | fight | Gate 4", "2 frames, vp8", "\"north\"")
        .doesNotContain("gap", "pending");
  }
}
