package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.EventSummary.MissingFootage;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Device 1 may have filmed its emergency, which ends at 10 s, without reporting the footage. */
class UnreportedFootageTest extends ScriptedRecordingTestBase {
  private static final long OUTAGE_START_MS = 5000;

  @BeforeEach
  void addIncident() {
    addEmergency(1000, 1000);
    addClip(4500, new ClipId(5, 0), 1000, 0);
    addResolution(10_000, 10_000);
  }

  @Test
  void warnsAfterABriefReturn() throws IOException {
    writeReturn(8000);

    assertWarningCount(1);
  }

  @Test
  void doesNotWarnAfterFiveMinutesOfContact() throws IOException {
    writeReturn(301_000);

    assertWarningCount(0);
  }

  private void writeReturn(long durationMs) throws IOException {
    addOutage(35_000, 1, OUTAGE_START_MS);
    addReturn(400_000, 1, OUTAGE_START_MS);
    addOutage(430_000 + durationMs, 1, 400_000 + durationMs);
    writeSegment(500_000 + durationMs);
  }

  @Test
  void warnsAfterContactWithARecorderThatCouldNotStore() throws IOException {
    addOutage(35_000, 1, OUTAGE_START_MS);
    addLoss(365_000, 50_000);
    addOutage(395_000, 1, 365_000);
    writeSegment(500_000);

    assertWarningCount(1);
  }

  @Test
  void warnsOfAnOutageThatARestartedRecorderDoesNotRepeat() throws IOException {
    stopDuringOutage();
    startRun(60_000);
    writeSegment(200_000);

    assertWarningCount(1);
  }

  @Test
  void doesNotWarnOnceARestartedRecorderHasHeardTheDevice() throws IOException {
    stopDuringOutage();
    startRun(60_000);
    addFirstContact(70_000, 1);
    writeSegment(200_000);

    assertWarningCount(0);
  }

  @Test
  void doesNotWarnOfADeviceThatReturnedWhileRecordsWereDropped() throws IOException {
    addOutage(35_000, 1, OUTAGE_START_MS);
    addLoss(60_000, 50_000);
    writeSegment(200_000);

    assertWarningCount(0);
  }

  @Test
  void reportListsASenderThatStayedInRollCallAndNeverSentABacklog() throws IOException {
    addOutage(92_000, 1, 59_000);
    writeSegment(100_000);

    assertWarningCount(1);
  }

  @Test
  void marksAnUploadThatAMissingSegmentMayHaveHeld() throws IOException {
    stopDuringOutage();
    writeUpload();
    writeLastRun();
    Files.delete(Segments.resolveSegment(getRecording(), 2));

    assertThat(exportRows(INCIDENT, "gap")).anyMatch(row -> row.contains("2 to 2 are missing"));
    assertThat(summarizeAll().missingFootage())
        .extracting(MissingFootage::isPending)
        .containsExactly(false);
  }

  @Test
  void reportListsPendingFootageBesideAMissingSegment() throws IOException {
    deleteSegmentDuringOutage();

    assertThat(summarizeAll().missingFootage()).filteredOn(MissingFootage::isPending).hasSize(1);
  }

  @Test
  void ignoresAMissingSegmentThatLiesWithinTheDevicesOutage() throws IOException {
    deleteSegmentDuringOutage();

    List<MissingFootage> missing = summarizeAll().missingFootage();

    KnownIssues.expectFailure(
        "report-22", () -> assertThat(missing).allMatch(MissingFootage::isPending));
  }

  private void deleteSegmentDuringOutage() throws IOException {
    stopDuringOutage();
    startRun(55_000);
    writeSegment(70_000);
    startRun(80_000);
    addOutage(81_000, 1, OUTAGE_START_MS);
    writeSegment(200_000);
    Files.delete(Segments.resolveSegment(getRecording(), 2));
  }

  @Test
  void reportListsPendingFootageOfAnIncidentAfterAMissingSegment() throws IOException {
    stopDuringOutage();
    writeUpload();
    writeLastRun();
    addSecondEmergency(210_000, 210_000);
    addOutage(245_000, 1, 215_000);
    writeSegment(300_000);
    Files.delete(Segments.resolveSegment(getRecording(), 2));

    assertThat(summarizeAll().missingFootage())
        .extracting(MissingFootage::isPending)
        .containsExactly(false, true);
  }

  @Test
  void ignoresAMissingSegmentAfterTheDevicesReport() throws IOException {
    stopDuringOutage();
    writeUpload();
    writeSegment(75_000);
    writeLastRun();
    Files.delete(Segments.resolveSegment(getRecording(), 3));

    assertThat(exportRows(INCIDENT, "gap")).noneMatch(row -> row.contains("are missing"));
    assertThat(summarizeAll().missingFootage()).isEmpty();
  }

  /** The recording equals that of a plain restart, and of a device that filmed nothing. */
  @Test
  void marksAnUploadThatARestoredBackupLacks() throws IOException {
    stopDuringOutage();
    writeUpload();
    Files.delete(Segments.resolveSegment(getRecording(), 2));
    Files.delete(getRecording().resolve("last-segment"));
    writeLastRun();

    List<String> gapRows = exportRows(INCIDENT, "gap");

    KnownIssues.expectFailure("report-20", () -> assertThat(gapRows).isNotEmpty());
  }

  private void stopDuringOutage() throws IOException {
    addOutage(35_000, 1, OUTAGE_START_MS);
    addNote(RecordType.STOP, 50_000, 9);
    writeSegment(50_000);
  }

  private void writeUpload() throws IOException {
    startRun(55_000);
    addReturn(60_000, 1, OUTAGE_START_MS);
    addBacklog(61_000, 1, 0, createRange(61_000, new ClipId(5, 1), 1, 4000));
    addClip(62_000, new ClipId(5, 1), 4000, 0);
    writeSegment(70_000);
  }

  private void writeLastRun() throws IOException {
    startRun(80_000);
    addBacklog(90_000, 1, 0);
    writeSegment(200_000);
  }

  private void assertWarningCount(int expectedCount) throws IOException {
    assertThat(exportRows(INCIDENT, "pending")).hasSize(expectedCount);
    assertThat(summarizeAll().missingFootage()).hasSize(expectedCount);
  }
}
