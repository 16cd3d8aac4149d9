package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.EventAnalysis;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.Test;

/**
 * Device 1 captures ten frames a second, in clips of 30. Its clocks are far from the recorder's.
 */
class UploadMergeTest extends RecordingTestBase {
  private static final long SOURCE_OFFSET_US = 777_000_000;
  private static final long SOURCE_WALL_ERROR_MS = -3_600_000;
  private static final long TRANSIT_MS = 300;
  private static final Identity ANN = new Identity("Ann", "north", "S1");

  private final List<EvidenceRecord> records = new ArrayList<>();
  private final Set<Long> liveNumbers = new HashSet<>();
  private int runCount;

  private void addRecord(
      RecordType type, long timeMs, long number, long reference, byte[] payload) {
    records.add(
        new EvidenceRecord(
            type, ORIGIN_MS + timeMs, timeMs * 1000, 1, number, reference, List.of(), payload));
  }

  private void addLiveVideo(int firstNumber, int endNumber) {
    WireWriter holder = new WireWriter();
    ANN.encode(holder);
    addRecord(RecordType.HOLDER, firstNumber * 100L, 0, 0, holder.toByteArray());
    records.addAll(createVideo(firstNumber, endNumber));
    LongStream.range(firstNumber, endNumber).forEach(liveNumbers::add);
  }

  private void addBacklog(long timeMs, int firstIndex, int endIndex) {
    ClipId first = new ClipId(5, firstIndex);
    Backlog.Range range =
        new Backlog.Range(
            first,
            endIndex - firstIndex,
            (timeMs - 3000L * firstIndex) * 1000,
            (timeMs - 3000L * endIndex) * 1000);
    WireWriter payload = new WireWriter();
    new Backlog(
            ORIGIN_MS + timeMs + SOURCE_WALL_ERROR_MS,
            false,
            List.of(range),
            new Backlog.Offer(first, 0, true, false, false))
        .encode(payload);
    addRecord(RecordType.BACKLOG, timeMs, 0, 0, payload.toByteArray());
  }

  private void addClip(long timeMs, int index) {
    addClip(timeMs, index, TRANSIT_MS, ANN);
  }

  /** A time error beyond the transit time is that of a clip from an earlier boot. */
  private void addClip(long timeMs, int index, long timeErrorMs, Identity holder) {
    List<ClipFrame> frames = new ArrayList<>();
    for (EvidenceRecord frame : createVideo(30 * index, 30 * index + 30)) {
      frames.add(
          describeFrame(
              frame.number() == 0 ? ClipFrame.Kind.FIRST_VIDEO : ClipFrame.Kind.VIDEO,
              frame,
              SOURCE_OFFSET_US));
      if (!liveNumbers.contains(frame.number())) {
        addRecord(RecordType.FRAME, timeMs, frame.number(), 0, frame.payload());
      }
    }
    ClipManifest manifest =
        new ClipManifest(new ClipId(5, index), frames.get(0).captureUs(), holder, false, frames);
    addRecord(
        RecordType.CLIP,
        timeMs,
        (timeMs - 3000L * index - timeErrorMs) * 1000,
        timeErrorMs == TRANSIT_MS ? 1 : 0,
        manifest.encode());
  }

  private String exportRecords(ExportSelection selection) throws IOException {
    if (runCount > 0) {
      Files.delete(Segments.resolveSegment(getRecording(), 1));
      Files.delete(getRecording().resolve("last-segment"));
    }
    runCount++;
    writeRun(0, records);
    return exportTimeline(selection);
  }

  @Test
  void uploadsCloseTheGapsAndArePendingUntilThen() throws IOException {
    addLiveVideo(20, 35);
    records.add(createNote(RecordType.NO_VIDEO, 5000, 1, "unreachable"));
    records.add(createNote(RecordType.FEED_END, 6000, 1));
    addLiveVideo(80, 88);
    records.add(createNote(RecordType.FEED_END, 9100, 1));
    assertThat(listRows(exportRecords(ExportSelection.ALL), "pending")).hasSize(2);

    addBacklog(20_000, 0, 3);
    addClip(21_000, 0);
    String partial = exportRecords(ExportSelection.ALL);
    assertThat(listRows(partial, "video")).containsExactly("0-8700 43 frames, vp8");
    assertThat(listRows(partial, "gap")).containsExactly("3400-8000 no video: unreachable");
    assertThat(listRows(partial, "pending"))
        .containsExactly("3200-9000 2 clips are still on the device");
    assertThat(listMissingFootage()).containsExactly("Ann true 2 clips are still on the device");

    addClip(22_000, 2);
    addClip(23_000, 1);
    addClip(24_000, 1);
    String complete = exportRecords(ExportSelection.ALL);
    assertThat(listRows(complete, "video")).containsExactly("0-8900 90 frames, vp8");
    assertThat(complete).doesNotContain("gap", "pending");
    assertThat(listMissingFootage()).isEmpty();
  }

  /** Returns the event report's rows, which must agree with the export's. */
  private List<String> listMissingFootage() throws IOException {
    return EventAnalysis.summarizeRecording(directory, Long.MIN_VALUE, Long.MAX_VALUE)
        .missingFootage()
        .stream()
        .map(
            footage ->
                footage.device().holder().name()
                    + " "
                    + footage.isPending()
                    + " "
                    + footage.detail())
        .toList();
  }

  @Test
  void clipThatTheSourceNoLongerHoldsIsGap() throws IOException {
    addClip(20_000, 0);
    addBacklog(21_000, 2, 3);
    addClip(22_000, 2);

    assertThat(exportRecords(ExportSelection.ALL))
        .contains("1 clips were not uploaded")
        .doesNotContain("pending");
  }

  @Test
  void liveFrameCorrectsWallClockThatSteppedAcrossRestart() throws IOException {
    addLiveVideo(0, 5);
    addClip(20_000, 0, 86_400_000, ANN);
    assertThat(listRows(exportRecords(selectPeriod(0, 10_000)), "video"))
        .containsExactly("0-2900 30 frames, vp8");

    records.clear();
    addClip(20_000, 1, 86_400_000, ANN);
    assertThat(exportRecords(ExportSelection.ALL)).contains("inexact_time");
  }

  @Test
  void eachHolderIsNamedOnTheirOwnFile() throws IOException {
    addLiveVideo(0, 60);
    addClip(20_000, 0);
    addClip(21_000, 1, TRANSIT_MS, new Identity("Bo", "south", "S2"));

    assertThat(exportRecords(ExportSelection.ALL))
        .containsPattern("02.900Z.,.video.,.1.,.Ann.*S1.,.north")
        .containsPattern("05.900Z.,.video.,.1.,.Bo.*S2.,.south");
  }

  @Test
  void alertThatPartitionDelayedStillSelectsItsFootage() throws IOException {
    records.add(
        EvidenceRecord.createNote(
            RecordType.ALERT,
            ORIGIN_MS + 900_000,
            900_000_000,
            1,
            ORIGIN_MS + 500 + SOURCE_WALL_ERROR_MS,
            "1-a-1",
            "alert",
            "emergency",
            "",
            "photo:" + "0".repeat(32),
            ""));
    addBacklog(901_000, 0, 1);
    addClip(902_000, 0);

    String timeline = exportRecords(ExportSelection.ofAlert("1-a-1"));
    assertThat(listRows(timeline, "video")).containsExactly("300-3200 30 frames, vp8");
    assertThat(listRows(timeline, "pending"))
        .containsExactly("500-900000 the photo of alert 1-a-1 has not been uploaded");
  }
}
