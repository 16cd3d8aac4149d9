package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.guardmesh.core.platform.Position;
import org.guardmesh.node.evidence.export.EventSummary.IncidentEvent;
import org.guardmesh.node.evidence.export.EventSummary.IncidentGroup;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An incident's grouping, dispatch, notes and outcome reach the export and the event report. */
class IncidentEvidenceTest extends ScriptedRecordingTestBase {
  private int recordCount;
  private String firstId;
  private String secondId;

  @BeforeEach
  void recordIncident() throws IOException {
    firstId = addRecordAt(1, 0, "alert", "emergency", "", "", "");
    holder = BO;
    secondId = addRecordAt(7, -12.5, "alert", "emergency", "", "", "crush");
    addRecordAt(9, 400, "alert", "emergency", "", "", "elsewhere");
    String dispatchId = addRecordAt(8, 0, "order", "emergency", firstId, "@5", "Go to Ann");
    addRecordAt(5, 0, "incident", "", "on_scene", dispatchId, "");
    addRecordAt(8, 0, "incident", "", "own/1", secondId, "Supervisor");
    addRecordAt(8, 0, "incident", "", "outcome/2", secondId, "Gate opened");
    addRecordAt(8, 0, "resolve", "", "incident_closed", dispatchId, "");
    addSpeech(9000, 7, "tunnel");
    addSpeech(9500, 8, "emergency-7");
    addSpeech(9700, 5, "incident-7-0500-2");
    addSpeech(9900, 6, "incident-9-0500-3");
    writeSegment(11_000);
  }

  @Test
  void alertHasItsDispatchButNotItsNeighborsMedia() throws IOException {
    assertThat(exportTimeline(ExportSelection.ofAlert(firstId)))
        .contains("Go to Ann", "on_scene", "incident_closed", "outcome | " + secondId)
        .doesNotContain("crush", "tunnel", "elsewhere");
  }

  @Test
  void alertHasTheSpeechOfItsRespondersUnderAnEarlierNameOfTheirTalkgroup() throws IOException {
    assertThat(exportTimeline(ExportSelection.ofAlert(firstId)))
        .contains("incident-7-0500-2")
        .doesNotContain("incident-9-0500-3");
  }

  @Test
  void wholeIncidentHasEveryMembersAlertAndMedia() throws IOException {
    assertThat(exportTimeline(ExportSelection.ofIncident(firstId)))
        .contains("crush", "tunnel", "emergency-7", "Go to Ann", "Gate opened")
        .doesNotContain("elsewhere", "omitted");
  }

  @Test
  void answerOfTheSenderDoesNotEndTheExportOfTheirEmergency() throws IOException {
    recordCount = 12;
    holder = ANN;
    startRun(12_000);
    addRecordAt(1, 0, "incident", "emergency", "on_way", secondId, "");
    addSpeech(20_000, 1, "stairs");
    writeSegment(21_000);

    assertThat(exportRows(ExportSelection.ofAlert(firstId), "voice"))
        .anyMatch(row -> row.startsWith("20000-"));
  }

  @Test
  void summaryGroupsAsTheWallDoes() throws IOException {
    assertThat(summarizeAll().incidentGroups()).hasSize(2);
    IncidentGroup group = summarizeAll().incidentGroups().get(0);
    assertThat(group.alertIds()).containsExactly(firstId, secondId);
    assertThat(group.owner()).isEqualTo("Supervisor");
    assertThat(group.outcome()).isEqualTo("Gate opened");
    assertThat(group.events())
        .extracting(IncidentEvent::type)
        .containsExactly("dispatch", "on_scene", "own", "outcome");
  }

  @Test
  void summaryHasTheStartAndTheEndOfAShare() throws IOException {
    recordCount = 12;
    startRun(12_000);
    addRecordAt(8, 0, "incident", "", "share/20", firstId, "Supervisor");
    addRecordAt(8, 0, "incident", "", "unshare/21", firstId, "The incident was closed.");
    writeSegment(21_000);

    assertThat(summarizeAll().incidentGroups().get(0).events())
        .extracting(event -> event.type() + ": " + event.text())
        .endsWith("share: Supervisor", "unshare: The incident was closed.");
  }

  private String addRecordAt(
      int sender,
      double xM,
      String kind,
      String urgency,
      String type,
      String subject,
      String text) {
    String id = sender + "-0000000000000500-" + ++recordCount;
    long timeMs = 1000L * recordCount;
    String position = RecordedAlert.formatPosition(null, new Position(xM, 0));
    addLocatedEntry(timeMs, timeMs, sender, position, id, kind, urgency, type, subject, text);
    return id;
  }
}
