package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Set;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.node.evidence.export.EventSummary.PictureState;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.Test;

/** Whose media an incident has, and whom its rows name. */
class EvidenceAttributionTest extends ScriptedRecordingTestBase {
  @Test
  void incidentOmitsItsSendersPrivateCallAndSaysSo() throws IOException {
    addEmergency(1000, 1000);
    addLiveVideo(1000);
    addSpeech(3900, 1, "call-9");
    writeSegment(5000);

    assertThat(exportTimeline(INCIDENT)).contains("omitted").doesNotContain("opus", "with sound");
  }

  @Test
  void incidentFollowsItsAuthorToAnotherDevice() throws IOException {
    addEmergency(1000, 1000);
    holder = BO;
    addSpeech(2000, 7, "before-the-swap");
    addSpeech(9000, 1, "food-court");
    holder = ANN;
    addSpeech(10_000, 7, "tunnel");
    writeSegment(11_000);

    assertThat(exportTimeline(INCIDENT))
        .contains("tunnel", "omitted")
        .doesNotContain("food-court", "before-the-swap");
    assertThat(
            exportTimeline(
                new ExportSelection(Long.MIN_VALUE, Long.MAX_VALUE, Set.of(1), ALERT_ID)))
        .contains("food-court");
  }

  @Test
  void emergencyHasThePictureOfItsAuthorsSpare() throws IOException {
    addEmergency(1000, 1000);
    addSpareVideo(6000, 7);
    writeSegment(10_000);

    assertThat(summarizeAll().incidents().get(0).pictureAfterMs()).isEqualTo(5000);
    assertThat(exportRows(INCIDENT, "gap")).noneMatch(row -> row.contains("no video or voice"));
  }

  @Test
  void emergencyHasNoPictureOfTheSparesNextHolder() throws IOException {
    addEmergency(1000, 1000);
    addHolder(2000, 7);
    holder = BO;
    addSpareVideo(6000, 7);
    writeSegment(10_000);

    assertThat(summarizeAll().incidents().get(0).pictureAfterMs()).isNull();
    assertThat(exportRows(INCIDENT, "gap")).anyMatch(row -> row.contains("no video or voice"));
  }

  @Test
  void missingFootageNamesTheHolderOfTheClipsBeforeIt() throws IOException {
    addSpeech(1000, 1, "north");
    holder = BO;
    addBacklog(30_000, 1, 0, createRange(30_000, new ClipId(5, 0), 3, 10_000));
    addClip(31_000, new ClipId(5, 0), 10_000, 0);
    writeSegment(32_000);

    assertThat(summarizeAll().missingFootage())
        .extracting(footage -> footage.device().holder())
        .containsExactly(BO);
  }

  @Test
  void framesBetweenAHandoverAndItsKeyframeNameTheNewHolder() throws IOException {
    addLiveVideo(500);
    holder = BO;
    addLiveVideo(3500);
    writeSegment(7000);

    assertThat(exportTimeline(ExportSelection.ALL))
        .containsPattern("03.500Z.*03.900Z.,.handover.,.1.,.Bo.*5 frames");
  }

  @Test
  void moveToAnotherZoneIsNoHandover() throws IOException {
    addLiveVideo(500);
    addSpeech(3000, 1, "all");
    holder = new Identity(ANN.name(), "south", ANN.staffId());
    addLiveVideo(3500);
    addSpeech(4000, 1, "all");
    writeSegment(7000);

    assertThat(exportRows(ExportSelection.ALL, "handover")).isEmpty();
    assertThat(exportRows(ExportSelection.ALL, "video")).hasSize(1);
    assertThat(exportRows(ExportSelection.ALL, "voice")).hasSize(1);
  }

  @Test
  void nextHoldersEmergencyDoesNotEndAnIncident() throws IOException {
    addEmergency(1000, 1000);
    holder = BO;
    addSecondEmergency(5000, 5000);
    holder = ANN;
    addSpeech(10_000, 7, "tunnel");
    writeSegment(11_000);

    assertThat(exportTimeline(INCIDENT)).contains("tunnel");
  }

  @Test
  void incidentHasItsAuthorsUndatedVideoFromAnotherDevice() throws IOException {
    addSpareEmergency(1000, 1000);
    addClip(100_000, new ClipId(5, 0), 5000, 60_000);
    writeSegment(101_000);
    ExportSelection incident =
        new ExportSelection(ORIGIN_MS, ORIGIN_MS + 40_000, Set.of(), "7-0000000000000500-1");

    assertThat(exportRows(incident, "video")).containsExactly("65000-67900 30 frames, vp8");
    assertThat(exportRows(incident, "inexact_time")).hasSize(1);
  }

  @Test
  void undatedVideoFromAHandoverToItsKeyframeHasAnOmittedRow() throws IOException {
    addSpareEmergency(1000, 1000);
    holder = BO;
    addClip(100_000, new ClipId(5, 0), 5500, 60_000);
    holder = ANN;
    addClip(100_000, new ClipId(5, 1), 8500, 60_000);
    writeSegment(101_000);
    ExportSelection incident =
        new ExportSelection(ORIGIN_MS, ORIGIN_MS + 40_000, Set.of(), "7-0000000000000500-1");

    assertThat(exportRows(incident, "video")).containsExactly("69000-71400 25 frames, vp8");
    assertThat(exportRows(incident, "omitted"))
        .singleElement()
        .asString()
        .startsWith("68500-68900");
  }

  @Test
  void emergencyHasTheUndatedFootageOfItsSender() throws IOException {
    addEmergency(1000, 1000);
    addResolution(10_000, 10_000);
    addClip(100_000, new ClipId(5, 0), 5000, 60_000);
    writeSegment(101_000);

    assertThat(summarizeAll().incidents().get(0).picture()).isEqualTo(PictureState.FOOTAGE_ONLY);
  }

  @Test
  void emergencyHasTheUndatedFootageOfItsAuthorsSpareAfterAHandover() throws IOException {
    holder = BO;
    addHolder(20_000, 1);
    holder = ANN;
    addSpareEmergency(50_000, 50_000);
    addClip(100_000, new ClipId(5, 0), 55_000, -50_000);
    writeSegment(101_000);

    assertThat(summarizeAll().incidents().get(0).picture()).isEqualTo(PictureState.FOOTAGE_ONLY);
  }

  @Test
  void emergencyHasNoUndatedFootageFromAfterALaterBacklog() throws IOException {
    addEmergency(1000, 1000);
    addResolution(10_000, 10_000);
    addBacklog(20_000, 1, 0);
    addBacklog(99_000, 1, 0, createRange(99_000, new ClipId(5, 0), 1, 85_000));
    addClip(100_000, new ClipId(5, 0), 25_000, 60_000);
    writeSegment(101_000);

    assertThat(summarizeAll().incidents().get(0).picture()).isEqualTo(PictureState.NONE);
  }

  @Test
  void incidentOmitsTheNextHoldersVideo() throws IOException {
    addEmergency(1000, 1000);
    addHolder(2000, 7);
    holder = BO;
    addLiveVideo(9000);
    writeSegment(13_000);

    assertThat(exportRows(INCIDENT, "video")).isEmpty();
    assertThat(exportRows(INCIDENT, "omitted")).singleElement().asString().startsWith("9000-11900");
    ExportSelection withDevice =
        new ExportSelection(Long.MIN_VALUE, Long.MAX_VALUE, Set.of(1), ALERT_ID);
    assertThat(exportRows(withDevice, "video")).containsExactly("9000-11900 30 frames, vp8");
  }

  @Test
  void incidentHasNoOtherHoldersFramesAsReferencesOfItsOwn() throws IOException {
    holder = BO;
    addHolder(1000, 1);
    createVideo(10, 38).forEach(frame -> addLiveFrame(100 * frame.number(), frame));
    holder = ANN;
    addEmergency(3800, 3800);
    addHolder(3800, 1);
    createVideo(38, 52).forEach(frame -> addLiveFrame(100 * frame.number(), frame));
    holder = BO;
    addHolder(5200, 1);
    createVideo(52, 55).forEach(frame -> addLiveFrame(100 * frame.number(), frame));
    holder = ANN;
    addHolder(5500, 1);
    createVideo(55, 70).forEach(frame -> addLiveFrame(100 * frame.number(), frame));
    writeSegment(8000);

    assertThat(exportRows(INCIDENT, "video"))
        .containsExactly("4000-5100 12 frames, vp8", "6000-6900 10 frames, vp8");
    assertThat(exportRows(INCIDENT, "omitted"))
        .extracting(row -> row.substring(0, row.indexOf(' ')))
        .containsExactly("1000-3700", "3800-3900", "5200-5400", "5500-5900");
  }

  @Test
  void incidentOmitsEachOtherHoldersPartOfARunningCamera() throws IOException {
    holder = BO;
    addLiveVideo(1000);
    holder = ANN;
    addEmergency(4000, 4000);
    addLiveVideo(4000);
    holder = BO;
    addLiveVideo(7000);
    holder = ANN;
    addLiveVideo(10_000);
    writeSegment(14_000);

    assertThat(exportRows(INCIDENT, "video"))
        .containsExactly("4000-6900 30 frames, vp8", "10000-12900 30 frames, vp8");
    assertThat(exportRows(INCIDENT, "omitted"))
        .extracting(row -> row.substring(0, row.indexOf(' ')))
        .containsExactly("1000-3900", "7000-9900");
  }

  @Test
  void incidentOmitsTheMediaOfTheNextHoldersEmergency() throws IOException {
    addEmergency(1000, 1000);
    holder = new Identity("Handheld 1", "north", "");
    addSpeech(2000, 6, "emergency-1");
    addSecondEmergency(5000, 5000);
    addLiveVideo(6000);
    addSpeech(9000, 6, "emergency-1");
    holder = ANN;
    addSpeech(10_000, 7, "emergency-1");
    writeSegment(11_000);

    assertThat(exportRows(INCIDENT, "video")).isEmpty();
    assertThat(exportRows(INCIDENT, "voice"))
        .extracting(row -> row.substring(0, row.indexOf('-')))
        .containsExactly("2000", "10000");
    assertThat(exportRows(INCIDENT, "omitted")).hasSize(2);
  }

  @Test
  void authorsNextEmergencyOnASpareEndsAnIncident() throws IOException {
    addEmergency(1000, 1000);
    addSpareVideo(2000, 7);
    addSpareEmergency(6000, 6000);
    addSpareVideo(7000, 7);
    writeSegment(11_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly("2000-4900 30 frames, vp8");
  }

  @Test
  void authorsDelayedEarlierEmergencyOnAnotherDeviceEndsNoIncident() throws IOException {
    addEmergency(10_000, 10_000);
    addSpareEmergency(1000, 12_000);
    addLiveVideo(13_000);
    writeSegment(17_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly("13000-15900 30 frames, vp8");
  }
}
