package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.EventAnalysis;
import org.guardmesh.node.evidence.export.EventSummary;
import org.guardmesh.node.evidence.export.EventSummary.PictureState;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** An export or a report names all that it may lack, and nothing else. */
class ExportCompletenessTest extends ScriptedRecordingTestBase {
  @Test
  void recorderThatCannotBeAskedLeavesAGapAndAPendingRow() throws IOException {
    addEmergency(1000, 1000);
    writeSegment(5000);

    IncidentExport.Summary summary =
        IncidentExport.openUpdated(directory, INCIDENT)
            .writeExport(INCIDENT, directory.resolve("export"));

    assertThat(summary.pendingCount()).isOne();
    assertThat(directory.resolve("export/timeline.csv"))
        .content()
        .contains("nothing later is recorded");
  }

  @Test
  void respondersPendingClipsMayHaveSpeechOfTheEmergency() throws IOException {
    addEmergency(1000, 1000);
    addBacklog(9000, 3, 0, createRange(9000, new ClipId(7, 0), 2, 2000));
    writeSegment(10_000);

    assertThat(exportRows(INCIDENT, "pending"))
        .singleElement()
        .asString()
        .startsWith("2000-8000 2 clips are still on the device");
  }

  @Test
  void unnamedDeviceThatFellSilentInThePeriodMayHoldFootage() throws IOException {
    addOutage(500, 4, -86_400_000);
    addEmergency(1000, 1000);
    addOutage(40_000, 3, 8000);
    writeSegment(50_000);

    assertThat(exportTimeline(INCIDENT)).contains("Holder 3").doesNotContain("Holder 4");
    assertThat(exportTimeline(ExportSelection.ALL)).contains("Holder 3").doesNotContain("Holder 4");
  }

  @Test
  void reportListsAGuardWhoReportedAndThenFellSilentInAnOpenEmergency() throws IOException {
    addEmergency(1000, 1000);
    addBacklog(50_000, 1, 0);
    addOutage(92_000, 1, 60_000);
    writeSegment(100_000);

    assertThat(exportRows(INCIDENT, "pending")).hasSize(1);
    assertThat(summarizeAll().missingFootage())
        .extracting(footage -> footage.isPending() + " " + (footage.startMs() - ORIGIN_MS))
        .containsExactly("true 50000");
  }

  @Test
  void reportListsTheSilentSpareOfAGuardWithAnOpenEmergency() throws IOException {
    addEmergency(1000, 1000);
    addHolder(20_000, 7);
    addOutage(92_000, 7, 60_000);
    writeSegment(100_000);

    assertThat(summarizeAll().missingFootage())
        .extracting(footage -> footage.device().id())
        .containsExactly(7);
  }

  @Test
  void reportOmitsAGuardWhoReportedAfterTheIncidentAndThenFellSilent() throws IOException {
    addEmergency(1000, 1000);
    addResolution(5000, 5000);
    addBacklog(50_000, 1, 0);
    addOutage(92_000, 1, 60_000);
    writeSegment(100_000);

    assertThat(summarizeAll().missingFootage()).isEmpty();
  }

  @Test
  void respondersSpeechOnAnotherTalkgroupIsNoGapInTheEmergency() throws IOException {
    addEmergency(1000, 1000);
    addLiveVideo(1000);
    addVoiceClip(20_000, 0, "emergency-1");
    addVoiceClip(20_000, 1, "north");
    addVoiceClip(20_000, 2, "emergency-1");
    addVoiceClip(20_000, 4, "emergency-1");
    writeSegment(21_000);

    assertThat(exportRows(INCIDENT, "gap"))
        .filteredOn(row -> row.contains("no voice"))
        .containsExactly("8980-12000 no voice: 150 frames are missing");
  }

  @Test
  void gapInUndatedVideoIsSelectedWithItsFrames() throws IOException {
    addClip(100_000, new ClipId(5, 0), 5000, 60_000);
    addClip(100_000, new ClipId(5, 1), 12_000, 60_000);
    writeSegment(101_000);

    assertThat(exportRows(selectPeriod(0, 40_000), "gap"))
        .containsExactly("67900-72000 no video: the camera delivered no frame");
  }

  @Test
  void speechOnAnotherTalkgroupIsNoGapInAPrivateCall() throws IOException {
    addLiveSpeech(1000, 3000, 0, "call-9");
    addLiveSpeech(6000, 10_000, 100, "north");
    addLiveSpeech(13_000, 15_000, 300, "call-9");
    addLiveSpeech(18_000, 22_000, 400, "north");
    addLiveSpeech(25_000, 27_000, 610, "call-9");
    writeSegment(28_000);

    assertThat(exportRows(ExportSelection.ALL, "gap"))
        .containsExactly("14980-25000 no voice: 10 frames are missing");
  }

  @Test
  void framesOfAnotherCounterDoNotHideAGapInAPrivateCall() throws IOException {
    addLiveSpeech(1000, 3000, 0, "call-9");
    addLiveSpeech(3000, 5000, 50, "north");
    addLiveSpeech(5000, 7000, 200, "call-9");
    writeSegment(8000);

    assertThat(exportRows(ExportSelection.ALL, "gap"))
        .containsExactly("2980-5000 no voice: 100 frames are missing");
  }

  private void writeResolvedEmergency(long outageStartMs) throws IOException {
    addEmergency(1000, 1000);
    addBacklog(4000, 1, 0);
    addResolution(10_000, 10_000);
    addOutage(92_000, 1, outageStartMs);
    writeSegment(100_000);
  }

  @Test
  void reportOmitsAGuardWhoHadTimeToOfferAllEmergencyFootage() throws IOException {
    writeResolvedEmergency(59_000);

    assertThat(summarizeAll().missingFootage()).isEmpty();
  }

  @Test
  void reportListsAGuardWhoFellSilentSoonAfterTheResolution() throws IOException {
    writeResolvedEmergency(45_000);

    assertThat(summarizeAll().missingFootage()).hasSize(1);
  }

  @Test
  void thirdRecordersReportListsASilentGuardWhoseOffersItCannotGet() throws IOException {
    addEmergency(1000, 1000);
    addResolution(10_000, 10_000);
    addUploadExclusion(20_000);
    addOutage(92_000, 1, 59_000);
    writeSegment(100_000);

    assertThat(summarizeAll().missingFootage()).hasSize(1);
  }

  @Test
  void reportListsASilentGuardWhoseEmergencyBeganBeforeThePeriod() throws IOException {
    addEmergency(1000, 1000);
    addOutage(92_000, 1, 60_000);
    writeSegment(100_000);

    EventSummary summary =
        EventAnalysis.summarizeRecording(directory, ORIGIN_MS + 50_000, Long.MAX_VALUE);

    assertThat(summary.incidents()).isEmpty();
    assertThat(summary.missingFootage()).hasSize(1);
  }

  @Test
  void reportOmitsASilentGuardWhoseIncidentEndedBeforeThePeriod() throws IOException {
    writeResolvedEmergency(45_000);

    assertThat(
            EventAnalysis.summarizeRecording(directory, ORIGIN_MS + 50_000, Long.MAX_VALUE)
                .missingFootage())
        .isEmpty();
  }

  @Test
  void pictureOfAnEmergencyFromBeforeTheRecordingIsUnknown() throws IOException {
    addEmergency(-100_000, 1000);
    addResolution(-90_000, 1000);
    writeSegment(10_000);

    EventSummary summary = summarizeAll();

    assertThat(summary.incidents().get(0).picture()).isEqualTo(PictureState.UNKNOWN);
    assertThat(summary.recorderGaps()).singleElement().asString().contains("before the recording");
  }

  @Test
  void thirdRecorderReportsTheFootageThatItHasAndNoOtherVerdict() throws IOException {
    addEmergency(1000, 1000);
    addClip(8000, new ClipId(5, 0), 2000, 0);
    addResolution(10_000, 10_000);
    addUploadExclusion(55_000);
    addSecondEmergency(60_000, 60_000);
    addUploadExclusion(70_000);
    writeSegment(70_000);

    assertThat(summarizeAll().incidents())
        .extracting(EventSummary.Incident::picture)
        .containsExactly(PictureState.FOOTAGE_ONLY, PictureState.UNKNOWN);
  }

  @Test
  void incidentThatWasUploadedBeforeTwoMoreRecordersStartedHasNoGap() throws IOException {
    addEmergency(1000, 1000);
    addClip(8000, new ClipId(5, 0), 2000, 0);
    addResolution(10_000, 10_000);
    addUploadExclusion(55_000);
    writeSegment(56_000);

    List<String> gapRows = exportRows(INCIDENT, "gap");

    KnownIssues.expectFailure("report-15", () -> assertThat(gapRows).isEmpty());
  }

  @Test
  void incidentFromBeforeTheRecordingHasAGap() throws IOException {
    addEmergency(-100_000, 1000);
    addLiveVideo(2000);
    addRoutineAlert(6000, 3);
    writeSegment(10_000);

    assertThat(exportRows(INCIDENT, "gap")).anyMatch(row -> row.endsWith("0 before the recording"));
    assertThat(exportRows(selectPeriod(-5000, 4000), "gap"))
        .containsExactly("-5000-0 before the recording");
    assertThat(exportRows(ExportSelection.ofAlert("3-0000000000000500-1"), "gap"))
        .noneMatch(row -> row.contains("before the recording"));
  }

  @Test
  void reportedClipsThatVanishAreLost() throws IOException {
    addEmergency(1000, 1000);
    addBacklog(20_000, 1, 0, createRange(20_000, new ClipId(5, 0), 4, 2000));
    addClip(21_000, new ClipId(5, 0), 2000, 0);
    addBacklog(30_000, 1, 0);
    writeSegment(31_000);

    assertThat(exportRows(INCIDENT, "gap"))
        .singleElement()
        .asString()
        .startsWith("4900-14000 3 clips were not uploaded");
    assertThat(summarizeAll().missingFootage())
        .extracting(EventSummary.MissingFootage::isPending)
        .containsExactly(false);
  }

  @Test
  void clipsOfAnArchivedSegmentAreNotLost() throws IOException {
    addClip(6000, new ClipId(5, 0), 1000, 0);
    writeSegment(10_000);
    addEmergency(50_000, 50_000);
    addBacklog(56_000, 1, 0, createRange(56_000, new ClipId(5, 1), 1, 51_000));
    addClip(57_000, new ClipId(5, 1), 51_000, 0);
    writeSegment(60_000);
    Files.delete(Segments.resolveSegment(getRecording(), 1));

    assertThat(exportRows(INCIDENT, "gap")).isEmpty();
    assertThat(summarizeAll().missingFootage()).isEmpty();
    assertThat(exportRows(selectPeriod(0, 60_000), "gap"))
        .containsExactly("0-10000 the recording's earlier segments were moved or deleted");
  }

  private void writeTwoClips(ClipId secondId) throws IOException {
    addLiveVideo(1000);
    addNote(RecordType.NO_VIDEO, 6000, 1, "not_publishing");
    addLiveVideo(10_000);
    addClip(15_000, new ClipId(5, 0), 1000, 0);
    addClip(16_000, secondId, 10_000, 0);
    writeSegment(17_000);
  }

  @Test
  void stalledCameraIsAGapAndAFreeze() throws IOException {
    writeTwoClips(new ClipId(5, 1));

    assertThat(exportRows(ExportSelection.ALL, "gap"))
        .containsExactly("3900-10000 no video: the camera delivered no frame");
    assertThat(summarizeAll().videoWaits())
        .extracting(wait -> wait.endMs() - wait.startMs())
        .containsExactly(6100L);
  }

  @Test
  void devicesRestartBetweenTwoFilesIsAGap() throws IOException {
    writeTwoClips(new ClipId(6, 0));

    assertThat(exportRows(ExportSelection.ALL, "gap"))
        .containsExactly("3900-10000 no video: the device restarted");
    assertThat(summarizeAll().videoWaits()).isEmpty();
  }

  @Test
  void damagedVersionFieldCostsNoRecord() throws IOException {
    addLiveVideo(1000);
    writeSegment(5000);
    Path segment = Segments.resolveSegment(getRecording(), 1);
    byte[] bytes = Files.readAllBytes(segment);
    bytes[7] ^= 4;
    Files.write(segment, bytes);

    assertThat(exportTimeline(ExportSelection.ALL)).contains("30 frames, vp8", "format version 7");
  }

  @Test
  void refusalOfAnEarlierUploadedFeedIsNoGap() throws IOException {
    addLiveVideo(1000);
    addNote(RecordType.NO_VIDEO, 5000, 1, "unreachable");
    addClip(20_000, new ClipId(5, 0), 1000, 0);
    addBacklog(21_000, 1, 0);
    addEmergency(400_000, 400_000);
    addLiveVideo(401_000);
    writeSegment(404_000);

    assertThat(exportRows(INCIDENT, "gap")).isEmpty();
  }

  @Test
  void unreadableSegmentIsAGap() throws IOException {
    Files.createDirectories(Segments.resolveSegment(getRecording(), 1));
    addLiveVideo(1000);
    writeSegment(4000);

    assertThat(exportTimeline(ExportSelection.ALL))
        .contains("30 frames, vp8", "00000001.gmev is unreadable");
  }
}
