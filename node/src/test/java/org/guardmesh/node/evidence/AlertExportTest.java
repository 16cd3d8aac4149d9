package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.Test;

/** Which alerts and media belong to a selection. */
class AlertExportTest extends RecordingTestBase {
  private static final int SCREEN = 9;

  private static EvidenceRecord createEmergency(long timeMs, int sender, String id) {
    return createNote(
        RecordType.ALERT, timeMs, sender, id, "alert", "emergency", "", "", "text of " + id);
  }

  private static EvidenceRecord createReply(long timeMs, String kind, String subject) {
    return createNote(RecordType.ALERT, timeMs, SCREEN, "9-a-" + timeMs, kind, "", "", subject, "");
  }

  private static EvidenceRecord createMedia(
      RecordType type, long timeMs, int device, String label) {
    return new EvidenceRecord(
        type, ORIGIN_MS + timeMs, timeMs * 1000, device, 0, -1, List.of(label), VP8_KEYFRAME);
  }

  @Test
  void incidentHasItsRepliesAndChannelButNoOtherIncident() throws IOException {
    List<EvidenceRecord> records = createVideo(10, 30);
    records.addAll(createVideo(200, 230));
    records.addAll(
        List.of(
            createEmergency(1000, 1, "1-a-1"),
            createEmergency(1100, 2, "2-a-1"),
            createMedia(RecordType.VIDEO, 1200, 2, "vp8"),
            createMedia(RecordType.VOICE, 1300, SCREEN, "emergency-1"),
            createMedia(RecordType.VOICE, 1400, SCREEN, "emergency-2"),
            createReply(2000, "acknowledge", "1-a-1"),
            createReply(2100, "acknowledge", "2-a-1"),
            createReply(3000, "resolve", "1-a-1"),
            createEmergency(20_000, 1, "1-a-2")));
    records.sort(Comparator.comparingLong(EvidenceRecord::clockUs));
    writeRun(0, records);

    String timeline = exportTimeline(ExportSelection.ofAlert(" 1-A-1"));
    assertThat(listRows(timeline, "video")).containsExactly("1000-2900 20 frames, vp8");
    assertThat(timeline)
        .contains("text of 1-a-1", "acknowledge", "resolve", "emergency-1")
        .doesNotContain("2-a-1", "1-a-2", "emergency-2");
    assertThat(exportTimeline(new ExportSelection(0, Long.MAX_VALUE, Set.of(2), null)))
        .contains("9-a-2100")
        .doesNotContain("1-a-1");
  }

  @Test
  void emergencyRaisedWhileTheRecorderWasDownIsInThatPeriod() throws IOException {
    writeRun(0, List.of(createNote(RecordType.STOP, 1000, SCREEN)));
    writeRun(
        60_000, List.of(createEmergency(61_000, 1, "1-a-1"), createEmergency(90_000, 1, "1-a-2")));

    assertThat(exportTimeline(selectPeriod(10_000, 20_000)))
        .contains(
            "text of 1-a-1", "the recorder was stopped", "no video or voice of this emergency")
        .doesNotContain("1-a-2");
  }

  /** Device 2 raises an alert at 10 s, on a clock that is {@code clockErrorMs} fast. */
  private static EvidenceRecord createDelayedAlert(long receivedMs, long clockErrorMs) {
    return EvidenceRecord.createNote(
        RecordType.ALERT,
        ORIGIN_MS + receivedMs,
        receivedMs * 1000,
        2,
        ORIGIN_MS + 10_000 + clockErrorMs,
        "2-a-1",
        "alert",
        "",
        "",
        "",
        "delayed");
  }

  private static ExportSelection selectAlertAndCamera(int camera) {
    return new ExportSelection(Long.MIN_VALUE, Long.MAX_VALUE, Set.of(camera), "2-a-1");
  }

  @Test
  void delayedAlertSelectsAnotherCameraFromWhenItWasRaised() throws IOException {
    List<EvidenceRecord> records = createVideo(100, 200);
    records.add(createDelayedAlert(60_000, 0));
    writeRun(0, records);

    assertThat(listRows(exportTimeline(selectAlertAndCamera(1)), "video"))
        .containsExactly("10000-19900 100 frames, vp8");
    assertThat(listRows(exportTimeline(selectAlertAndCamera(3)), "gap"))
        .singleElement()
        .asString()
        .endsWith("the recording has no video or voice of this device in this period");
  }

  @Test
  void rollCallDatesADelayedAlertWhoseSendersClockIsFast() throws IOException {
    List<EvidenceRecord> records = createVideo(100, 200);
    records.addAll(
        List.of(
            createOutage(38_000, 2, 8000, 0),
            createDelayedAlert(60_000, 53_000),
            createOutage(63_000, 2, 8000, 62_000)));
    writeRun(0, records);

    assertThat(listRows(exportTimeline(selectAlertAndCamera(1)), "video"))
        .containsExactly("10000-19900 100 frames, vp8");
  }

  @Test
  void senderMayHoldFootageUntilItHasHadTimeToReport() throws IOException {
    ExportSelection selection = ExportSelection.ofAlert("2-a-1");
    writeRun(0, List.of(createDelayedAlert(10_000, 0), createOutage(42_000, 2, 12_000, 0)));
    assertThat(exportTimeline(selection)).contains("may hold footage", "contact since");

    writeRun(
        50_000,
        List.of(createOutage(52_000, 2, 12_000, 0), createOutage(80_000, 2, 12_000, 79_000)));
    assertThat(exportTimeline(selection)).contains("may hold footage", "contact until");

    // It is switched off long after the incident.
    writeRun(200_000, List.of(createOutage(2_000_000, 2, 1_970_000, 0)));
    assertThat(exportTimeline(selection)).doesNotContain("may hold footage");
  }
}
