package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.node.evidence.export.EventSummary;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports and reports while the recorder's or a device's wall clock is wrong. */
class EvidenceDatingTest extends ScriptedRecordingTestBase {
  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 45_000, 3_600_000})
  void footageOfAnUndatedBootIsSelectedWhereverItMayLie(long errorMs) throws IOException {
    addBacklog(100_000, 1, 0);
    addEmergency(200_000, 200_000);
    addResolution(204_000, 204_000);
    addBacklog(300_000, 1, 0, createRange(300_000, new ClipId(5, 0), 1, 201_000 + errorMs));
    addClip(301_000, new ClipId(5, 0), 201_000, errorMs);
    writeSegment(302_000);

    assertThat(exportTimeline(INCIDENT)).contains("30 frames, vp8", "inexact_time");
    assertThatThrownBy(() -> exportTimeline(selectPeriod(0, 90_000)))
        .hasMessageContaining("no video");
  }

  @Test
  void oneExactClipDatesItsWholeBoot() throws IOException {
    addClip(10_000, new ClipId(5, 0), 1000, 0);
    addClip(2_000_000, new ClipId(5, 1), 1_000_000, 3_600_000);
    writeSegment(2_001_000);

    assertThat(exportRows(selectPeriod(999_000, 1_010_000), "video"))
        .containsExactly("1000000-1002900 30 frames, vp8");
  }

  @ParameterizedTest
  @ValueSource(longs = {-120_000, 120_000})
  void recordersClockStepChangesNoSelectionOrDuration(long errorMs) throws IOException {
    wallErrorMs = errorMs;
    addEmergency(10_000, 10_000);
    addLiveVideo(11_000);
    addBacklog(14_000, 1, 0);
    wallErrorMs = 0;
    addLiveVideo(14_000);
    addResolution(20_000, 20_000);
    writeSegment(21_000);

    assertThat(exportTimeline(INCIDENT)).contains("60 frames, vp8", "clock_step");
    assertThat(exportTimeline(selectPeriod(10_000, 20_000))).contains("60 frames, vp8");
    assertThat(summarizeAll().liveVideoMs()).isEqualTo(5900);
    assertThat(summarizeAll().incidents())
        .extracting(
            incident -> incident.raisedMs() - ORIGIN_MS,
            EventSummary.Incident::pictureAfterMs,
            incident -> incident.resolution().afterMs())
        .containsExactly(tuple(10_000L, 1000L, 10_000L));
  }

  @ParameterizedTest
  @CsvSource({"3000, true", "3600000, true", "-3600000, true", "3000, false", "120000, false"})
  void clockChangeAcrossARestartRepeatsNoFrame(long errorMs, boolean isMeasured)
      throws IOException {
    addLiveVideo(1000);
    addLiveVideo(4000);
    if (isMeasured) {
      addClip(7000, new ClipId(5, 0), 1000, 0);
    }
    writeSegment(7000);
    wallErrorMs = errorMs;
    startRun(10_000);
    addLiveVideo(10_000);
    for (int index = 0; index < 4; index++) {
      addClip(15_000, new ClipId(5, index), 1000 + 3000 * index, 0);
    }
    writeSegment(16_000);

    assertThat(exportRows(ExportSelection.ALL, "video"))
        .singleElement()
        .asString()
        .endsWith(" 120 frames, vp8");
    assertThat(exportRows(ExportSelection.ALL, "clock_step")).hasSize(isMeasured ? 1 : 0);
  }

  @Test
  void missingStartRecordMisdatesNoEarlierRun() throws IOException {
    addLiveVideo(10_000);
    writeSegment(20_000);
    monotonicErrorMs = -60_000;
    startRun(60_000);
    writeSegment(62_000);
    writeSegment(90_000);
    Files.delete(Segments.resolveSegment(getRecording(), 2));

    assertThat(exportRows(ExportSelection.ALL, "video"))
        .containsExactly("10000-12900 30 frames, vp8");
    assertThat(exportRows(ExportSelection.ALL, "clock_step")).isEmpty();
  }

  @Test
  void replyDuringTheRecordersDowntimeIsAnUpperBound() throws IOException {
    addEmergency(1000, 1000);
    writeSegment(2000);
    startRun(30_000);
    addResolution(3000, 31_000);
    writeSegment(32_000);

    EventSummary.Incident incident = summarizeAll().incidents().get(0);
    assertThat(incident.resolution().afterMs()).isEqualTo(30_000);
    assertThat(incident.uncertaintyMs()).isEqualTo(30_000);
  }

  @Test
  void footageCountsForAnIncidentUntilTheLatestTimeOfTheNext() throws IOException {
    addBacklog(5000, 1, -100_000);
    addOutage(42_000, 1, 10_000);
    addEmergency(12_000 - 100_000, 70_000);
    addSecondEmergency(17_000 - 100_000, 70_001);
    addBacklog(71_000, 1, -150_000);
    addClip(71_500, new ClipId(5, 0), 13_000, 0);
    writeSegment(72_000);

    assertThat(summarizeAll().incidents())
        .extracting(EventSummary.Incident::picture)
        .containsOnly(EventSummary.PictureState.FOOTAGE_ONLY);
  }

  @ParameterizedTest
  @CsvSource({"0, 12000, 0", "-50000, 10000, 60000"})
  void alertIsExactOnlyBetweenTwoEqualMeasurements(long stepMs, long raisedMs, long uncertaintyMs)
      throws IOException {
    addBacklog(5000, 1, -100_000);
    addOutage(42_000, 1, 10_000);
    addEmergency(12_000 - 100_000, 70_000);
    addBacklog(71_000, 1, stepMs - 100_000);
    writeSegment(72_000);

    assertThat(summarizeAll().incidents())
        .extracting(EventSummary.Incident::raisedMs, EventSummary.Incident::uncertaintyMs)
        .containsExactly(tuple(ORIGIN_MS + raisedMs, uncertaintyMs));
  }

  @Test
  void alertOfAFastClockMayHaveBeenDelayedWithoutAnOutage() throws IOException {
    addEmergency(3_650_000, 68_000);
    writeSegment(70_000);

    assertThat(exportRows(selectPeriod(45_000, 55_000), "alert")).hasSize(1);
  }

  @Test
  void alertOfADeviceThatWasNeverHeardMayBeAsOldAsTheRecording() throws IOException {
    addEmergency(3_610_000, 200_000);
    addFirstContact(203_000, 1);
    writeSegment(204_000);

    assertThat(exportRows(selectPeriod(5000, 15_000), "alert")).hasSize(1);
    assertThat(summarizeAll().outages()).isEmpty();
  }

  @Test
  void newRecorderDatesTheAlertOfAnEarlierDay() throws IOException {
    addEmergency(-90_000_000, 2000);
    writeSegment(3000);

    assertThat(summarizeAll().incidents().get(0).raisedMs()).isEqualTo(ORIGIN_MS - 90_000_000);
  }

  @Test
  void oneEqualFrameOfALaterFeedDatesNoClip() throws IOException {
    addLiveFrame(29_900, createVideo(10, 11).get(0));
    addLiveVideo(30_000);
    addClip(40_000, new ClipId(5, 0), 1000, 100);
    writeSegment(41_000);

    assertThat(exportRows(selectPeriod(0, 10_000), "video"))
        .containsExactly("1100-4000 30 frames, vp8");
  }

  @Test
  void speechIsExportedOnceAfterARestartWithAnotherClock() throws IOException {
    addSpeech(5000, 1, "north");
    addSpeechClip(20_000, 7000);
    writeSegment(21_000);

    assertThat(exportRows(ExportSelection.ALL, "voice"))
        .containsExactly("5000-5000 1 frames, opus");
  }

  @Test
  void earlierBootThatIsUploadedLaterBoundsNoOther() throws IOException {
    addClip(5000, new ClipId(5, 0), 1000, 0);
    addClip(30_000, new ClipId(6, 0), 20_000, 100);
    addClip(31_000, new ClipId(5, 1), 4000, 100);
    writeSegment(32_000);

    assertThat(exportRows(ExportSelection.ALL, "video"))
        .containsExactly("1000-6900 60 frames, vp8", "20100-23000 30 frames, vp8");
  }

  @ParameterizedTest
  @ValueSource(longs = {ALERT_BOOT_ID, ALERT_BOOT_ID + 1})
  void incidentOfAnEarlierDayHasNoVideoOfTheDayOfItsArrival(long resolverBootId)
      throws IOException {
    addEmergency(-90_000_000, 2000);
    addResolution(-89_990_000, 2000);
    addLiveVideo(3000);
    addClockReport(6500, 8, resolverBootId, 0, 0);
    writeSegment(7000);

    assertThat(exportRows(INCIDENT, "video")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000, 45_000})
  void delayedIncidentHasNoVideoOfItsSendersNextEmergency(long errorMs) throws IOException {
    addEmergency(50_000 + errorMs, 72_000);
    addResolution(53_000, 72_000);
    addSecondEmergency(61_000 + errorMs, 72_000);
    addClockReport(73_000, 1, ALERT_BOOT_ID, errorMs, 0);
    addClockReport(73_000, 8, ALERT_BOOT_ID, 0, 0);
    addClip(74_000, new ClipId(5, 0), 50_000, 0);
    addClip(74_000, new ClipId(6, 0), 61_000, 0);
    writeSegment(75_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly("50000-52900 30 frames, vp8");
    assertThat(exportRows(ExportSelection.ofAlert(SECOND_ALERT_ID), "video"))
        .containsExactly("61000-63900 30 frames, vp8");
  }

  @ParameterizedTest
  @ValueSource(longs = {-50_000, 50_000})
  void reportedClockStepCutsNoVideo(long stepMs) throws IOException {
    addOutage(42_000, 1, 10_000);
    addEmergency(12_000, 170_000);
    addResolution(15_000, 170_000);
    addClockReport(171_000, 1, ALERT_BOOT_ID, stepMs, Math.abs(stepMs));
    addClockReport(171_000, 8, ALERT_BOOT_ID, stepMs, Math.abs(stepMs));
    addClip(172_000, new ClipId(5, 0), 12_000, 0);
    writeSegment(173_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly("12000-14900 30 frames, vp8");
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void recordersClockChangeAcrossARestartMovesNoEarlierAlert(long errorMs) throws IOException {
    addOutage(42_000, 1, 10_000);
    addEmergency(12_000, 70_000);
    addResolution(15_000, 70_000);
    addClip(72_000, new ClipId(5, 0), 12_000, 0);
    writeSegment(73_000);
    wallErrorMs = errorMs;
    startRun(400_000);
    addClockReport(401_000, 1, ALERT_BOOT_ID, 0, 0);
    addClockReport(401_000, 8, ALERT_BOOT_ID, 0, 0);
    writeSegment(402_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly("12000-14900 30 frames, vp8");
  }

  @Test
  void resolutionInAnUnmeasuredDowntimeCutsNoEarlierVideo() throws IOException {
    addEmergency(1000, 1000);
    addLiveVideo(60_000);
    writeSegment(70_000);
    wallErrorMs = -3_600_000;
    startRun(400_000);
    addResolution(80_000, 401_000);
    addClockReport(402_000, 8, ALERT_BOOT_ID, 0, 0);
    writeSegment(403_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly("60000-62900 30 frames, vp8");
  }

  @Test
  void resolversRestartKeepsTheMargin() throws IOException {
    addEmergency(1000, 1000);
    addLiveVideo(70_000);
    addLiveVideo(85_000);
    addResolution(50_000, 100_000);
    addClockReport(101_000, 8, ALERT_BOOT_ID + 1, 0, new Backlog.ClockReport(46_000, 0));
    writeSegment(102_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly("70000-72900 30 frames, vp8");
  }

  @Test
  void resolversClockStepKeepsTheMargin() throws IOException {
    addEmergency(1000, 1000);
    addLiveVideo(70_000);
    addResolution(50_000 - 40_000, 100_000);
    addClockReport(101_000, 8, ALERT_BOOT_ID, 0, 40_000);
    writeSegment(102_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly("70000-72900 30 frames, vp8");
  }

  @Test
  void incidentOfAnEarlierDayHasNoLaterVideoIfItsResolverIsUnreachable() throws IOException {
    addEmergency(-90_000_000, 2000);
    addResolution(-89_990_000, 2000);
    addLiveVideo(3000);
    writeSegment(7000);

    assertThat(exportRows(INCIDENT, "video")).isEmpty();
    assertThat(exportRows(INCIDENT, "omitted")).singleElement().asString().startsWith("3000-5900");
  }
}
