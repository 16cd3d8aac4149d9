package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.evidence.export.EventAnalysis;
import org.guardmesh.node.evidence.export.EventSummary;
import org.guardmesh.node.evidence.export.EventSummary.Incident;
import org.guardmesh.node.evidence.export.EventSummary.PictureState;
import org.guardmesh.node.evidence.export.EventSummary.Reply;
import org.guardmesh.node.input.InputException;
import org.junit.jupiter.api.Test;

/** Device 1 has the camera, whose frame N is captured at 100 N ms. Device 9 records. */
class EventAnalysisTest extends RecordingTestBase {
  private final List<EvidenceRecord> records = new ArrayList<>();

  private void addEntry(long createdMs, long receivedMs, int sender, String... texts) {
    records.add(
        EvidenceRecord.createNote(
            RecordType.ALERT,
            ORIGIN_MS + receivedMs,
            1000 * receivedMs,
            sender,
            ORIGIN_MS + createdMs,
            texts));
  }

  private void addEmergency(long timeMs, int sender, String id) {
    addEntry(timeMs, timeMs + 50, sender, id, "alert", "emergency", "", "", "");
  }

  private void addReply(long timeMs, String kind, String subject) {
    addEntry(timeMs, timeMs, 9, "9-a-" + timeMs, kind, "", "", subject, "");
  }

  private void addNote(RecordType type, long timeMs, String... texts) {
    records.add(createNote(type, timeMs, 1, texts));
  }

  /** Writes the records that were added as one run of the recorder, with its heartbeats. */
  private void writeRecords(long startMs, long endMs) throws IOException {
    for (long timeMs = startMs; timeMs <= endMs; timeMs += 500) {
      records.add(createNote(RecordType.HEARTBEAT, timeMs, 0));
    }
    records.sort(Comparator.comparingLong(EvidenceRecord::clockUs));
    writeRun(startMs, records);
    records.clear();
  }

  private static String formatPeriod(
      long startMs, boolean isStartKnown, long endMs, boolean isEndKnown) {
    return (isStartKnown ? "" : "?")
        + (startMs - ORIGIN_MS)
        + "-"
        + (endMs - ORIGIN_MS)
        + (isEndKnown ? "" : "?");
  }

  private static List<String> listWaits(EventSummary summary) {
    return summary.videoWaits().stream()
        .map(
            wait ->
                String.join(
                    " ",
                    wait.kind().name().toLowerCase(Locale.ROOT),
                    formatPeriod(wait.startMs(), true, wait.endMs(), wait.isEndKnown()),
                    wait.reasons().toString()))
        .toList();
  }

  private static List<String> listOutages(EventSummary summary) {
    return summary.outages().stream()
        .map(
            outage ->
                outage.device().id()
                    + " "
                    + formatPeriod(
                        outage.startMs(),
                        outage.isStartKnown(),
                        outage.endMs(),
                        outage.isEndKnown()))
        .toList();
  }

  @Test
  void incidentIsTimedToTheArrivalOfItsPictureAndItsFirstReplies() throws IOException {
    addEmergency(1000, 1, "1-a-1");
    addNote(RecordType.WATCH, 1200);
    addNote(RecordType.NO_VIDEO, 2000, "no_airtime");
    addReply(2500, "acknowledge", "1-a-1");
    addReply(2600, "acknowledge", "1-a-1");
    addReply(9000, "resolve", "1-a-1");
    addNote(RecordType.PICTURE, 3250);
    records.addAll(createVideo(33, 50));
    records.addAll(createVideo(60, 80));
    addNote(RecordType.FEED_END, 9500);
    writeRecords(0, 10_000);

    EventSummary summary = summarizeAll();
    Incident incident = summary.incidents().get(0);
    assertThat(incident.pictureAfterMs()).isEqualTo(2250);
    assertThat(incident.frozenMs()).isEqualTo(1100);
    assertThat(List.of(incident.acknowledgement(), incident.resolution()))
        .extracting(Reply::afterMs)
        .containsExactly(1500L, 8000L);
    assertThat(listWaits(summary))
        .containsExactly("join 1200-3250 [no_airtime]", "freeze 4900-6000 []");
    assertThat(summary.liveVideoMs()).isEqualTo(1650 + 1900);
  }

  @Test
  void incidentWithoutAPictureSaysWhyAndNeverBorrowsALaterOne() throws IOException {
    addEntry(500, 500, 1, "1-a-1", "alert", "", "", "", "Spill");
    addEmergency(1000, 1, "1-a-2");
    addNote(RecordType.NO_VIDEO, 1500, Recorder.FEED_LIMIT_REASON);
    addReply(4000, "resolve", "1-a-2");
    addEmergency(5000, 1, "1-a-3");
    addNote(RecordType.WATCH, 5100);
    addNote(RecordType.NO_VIDEO, 6000, "no_airtime");
    addEmergency(8000, 1, "1-a-4");
    records.addAll(createVideo(90, 120));
    addEmergency(10_000, 1, "1-a-5");
    addEmergency(11_000, 2, "2-a-1");
    writeRecords(0, 12_000);
    writeRecords(20_000, 21_000);

    assertThat(summarizeAll().incidents())
        .extracting(Incident::picture, Incident::pictureAfterMs)
        .containsExactly(
            tuple(PictureState.NONE, null),
            tuple(PictureState.NOT_WATCHED, null),
            tuple(PictureState.NOT_DELIVERED, null),
            tuple(PictureState.SHOWN, 1000L),
            tuple(PictureState.SHOWN, 0L),
            tuple(PictureState.UNKNOWN, null));
  }

  @Test
  void delayedAlertIsTimedFromWhenItMayHaveBeenRaised() throws IOException {
    addEntry(10_000, 60_000, 2, "2-a-1", "alert", "emergency", "", "", "");
    addReply(62_000, "acknowledge", "2-a-1");
    writeRecords(0, 63_000);

    Incident incident = summarizeAll().incidents().get(0);
    assertThat(incident.acknowledgement().afterMs()).isEqualTo(52_000);
    assertThat(incident.uncertaintyMs()).isEqualTo(50_000);
  }

  @Test
  void freezeOutlastsTheFeedsExpiryIfTheCameraRanOn() throws IOException {
    records.addAll(createVideo(0, 20));
    addNote(RecordType.NO_VIDEO, 3000, "unreachable");
    addNote(RecordType.FEED_END, 15_000);
    addNote(RecordType.WATCH, 40_000);
    addNote(RecordType.NO_VIDEO, 41_000, "waiting_for_keyframe");
    records.addAll(createVideo(420, 430));
    addNote(RecordType.NO_VIDEO, 44_000, "unreachable");
    addNote(RecordType.FEED_END, 56_000);
    records.add(createOutage(31_000, 1, 500, 0));
    records.add(createOutage(42_000, 1, 500, 41_000));
    writeRecords(0, 60_000);

    EventSummary summary = summarizeAll();
    assertThat(listWaits(summary))
        .containsExactly(
            "freeze 1900-42000 [unreachable, waiting_for_keyframe]",
            "freeze 42900-56000? [unreachable]");
    assertThat(summary.videoWaits())
        .extracting(EventSummary.VideoWait::wasOutOfContact)
        .containsExactly(true, false);
  }

  @Test
  void stopOfTheCameraOrTheRecorderIsNoFreeze() throws IOException {
    records.addAll(createVideo(0, 20));
    addNote(RecordType.NO_VIDEO, 3000, "not_publishing");
    records.addAll(createVideo(80, 100));
    writeRecords(0, 10_000);
    records.addAll(createVideo(200, 210));
    writeRecords(20_000, 23_000);

    EventSummary summary = summarizeAll();
    assertThat(summary.videoWaits()).isEmpty();
    assertThat(summary.recorderGaps())
        .containsExactly(
            new EventSummary.RecorderGap(
                ORIGIN_MS + 10_000, ORIGIN_MS + 20_000, "the recorder crashed"));
  }

  @Test
  void recordersDowntimeIsNobodysOutage() throws IOException {
    records.add(createOutage(2000, 4, -86_400_000, 0));
    records.add(createOutage(36_000, 1, 5000, 0));
    records.add(createOutage(46_000, 1, 5000, 45_000));
    records.add(createOutage(50_000, 4, -86_400_000, 49_000));
    records.add(createOutage(52_000, 2, 20_000, 0));
    writeRecords(0, 60_000);
    records.add(createOutage(202_000, 1, 58_000, 0));
    records.add(createOutage(202_000, 2, 20_000, 0));
    records.add(createOutage(206_000, 1, 58_000, 205_000));
    writeRecords(200_000, 250_000);

    assertThat(listOutages(summarizeAll()))
        .containsExactly("4 ?0-49000", "1 5000-45000", "2 20000-60000?", "2 ?200000-250000?");
    assertThat(
            listOutages(
                EventAnalysis.summarizeRecording(
                    directory, ORIGIN_MS + 47_000, ORIGIN_MS + 55_000)))
        .containsExactly("2 ?47000-55000?", "4 ?47000-49000");
  }

  @Test
  void outageLastsToThePeriodsEndDespiteTheWallClocksJitter() throws IOException {
    records.add(createOutage(36_000, 1, 5000, 0));
    records.add(EvidenceRecord.createNote(RecordType.STOP, ORIGIN_MS + 40_102, 40_100_000, 9, 0));
    writeRecords(0, 40_000);

    EventSummary summary = summarizeAll();
    assertThat(summary.outages().get(0).endMs()).isEqualTo(summary.toMs());
  }

  @Test
  void liveOnlyVideoPhotosAndSilentSendersAreMissingFootage() throws IOException {
    records.addAll(createVideo(10, 30));
    addEntry(5000, 5000, 2, "2-a-1", "alert", "emergency", "", "photo:" + "0".repeat(32), "");
    records.add(createOutage(37_000, 2, 6000, 0));
    writeRecords(0, 40_000);

    assertThat(summarizeAll().missingFootage())
        .allMatch(EventSummary.MissingFootage::isPending)
        .extracting(footage -> footage.device().id() + " " + footage.detail().substring(0, 18))
        .containsExactly("1 only the live copy", "2 the photo of alert", "2 the device may hol");
  }

  @Test
  void periodSelectsIncidentsAndMustTouchTheRecording() throws IOException {
    addEmergency(1000, 1, "1-a-1");
    addEmergency(5000, 2, "2-a-1");
    addReply(9000, "acknowledge", "2-a-1");
    writeRecords(0, 10_000);

    assertThat(
            EventAnalysis.summarizeRecording(directory, ORIGIN_MS + 4000, ORIGIN_MS + 6000)
                .incidents())
        .extracting(Incident::id, incident -> incident.acknowledgement().afterMs())
        .containsExactly(tuple("2-a-1", 4000L));
    assertThatThrownBy(
            () -> EventAnalysis.summarizeRecording(directory, ORIGIN_MS + 11_000, Long.MAX_VALUE))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("runs from 2027-01-01T00:00:00.000Z to 2027-01-01T00:00:10.000Z");
    Files.writeString(Segments.resolveSegment(getRecording(), 1), "not a segment");
    assertThatThrownBy(this::summarizeAll).hasMessageContaining("no readable record");
  }
}
