package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.ExportManifest;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.Test;

/** Which alerts and media belong to a selection, and the signature on the result. */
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

  @Test
  void verificationFindsEveryKindOfChange() throws IOException {
    VenueAuthority authority = VenueAuthority.create(new byte[32]);
    authority.enroll(
        List.of(new Member(SCREEN, "Control", Role.SCREEN, new Position(0, 0), List.of())));
    writeRun(0, createVideo(0, 5));
    exportTimeline(ExportSelection.ALL);
    assertThat(listProblems()).singleElement().asString().contains("SHA256SUMS.sig", "missing");

    Files.write(directory.resolve("credentials.bin"), authority.issueCredentials(SCREEN).encode());
    exportTimeline(ExportSelection.ALL);
    assertThat(ExportManifest.verifyExport(output))
        .isEqualTo(
            new ExportManifest.Verification(
                authority.getRoster().findMember(SCREEN),
                authority.getRoster().getVenueId(),
                2,
                List.of()));

    Files.writeString(output.resolve("timeline.csv"), "edited");
    Files.move(output.resolve("0001-20270101T000000Z-video-1.webm"), output.resolve("other.webm"));
    assertThat(listProblems())
        .containsExactly(
            "other.webm is not in the manifest",
            "timeline.csv was changed",
            "0001-20270101T000000Z-video-1.webm is missing");

    exportTimeline(ExportSelection.ALL);
    Files.delete(output.resolve("timeline.csv"));
    Files.write(
        output.resolve("SHA256SUMS"),
        Files.readAllLines(output.resolve("SHA256SUMS")).subList(0, 1));
    assertThat(listProblems()).singleElement().asString().endsWith("SHA256SUMS was changed");
  }

  private List<String> listProblems() throws IOException {
    return ExportManifest.verifyExport(output).problems();
  }
}
