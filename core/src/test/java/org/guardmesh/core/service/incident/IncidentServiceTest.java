package org.guardmesh.core.service.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.Test;

final class IncidentServiceTest {
  private final StaffedChain chain = new StaffedChain();
  private IncidentService service = createService(SCREEN_ID);

  @Test
  void endsADispatchOnceWhenItsReportIsCancelled() throws Exception {
    String report = submit(1, Kind.ALERT, "medical", "", "");
    submit(2, Kind.ALERT, "spill", "", "");
    assertThat(service.listIncidents()).isEmpty();
    String dispatch = submit(SCREEN_ID, Kind.ORDER, report, "@2", "Go");
    assertThat(service.listIncidents().get(0).openIds()).containsExactly(report, dispatch);

    submit(1, Kind.RESOLVE, "false_alarm", report, "");
    chain.runForMs(60_000);

    assertThat(getNode(2).getAlerts().readAlerts("", 100))
        .filteredOn(entry -> entry.content().subject().equals(dispatch))
        .extracting(entry -> entry.content().kind())
        .containsExactly(Kind.RESOLVE);
  }

  @Test
  void endsADispatchToAReportThatWasAlreadyResolved() throws Exception {
    String report = submit(1, Kind.ALERT, "medical", "", "");
    submit(1, Kind.RESOLVE, "false_alarm", report, "");

    submit(SCREEN_ID, Kind.ORDER, report, "@2", "Go");

    assertThat(service.listIncidents().get(0).openIds()).isEmpty();
  }

  @Test
  void appliesAChangeAfterARestartWithAnEarlierClockAndStoresARetryOnce() throws Exception {
    String alert = submit(1, Kind.ALERT, IncidentTable.OPENING_TYPE, "", "");
    Draft draft = new Draft(Kind.INCIDENT, "own", false, "first", alert, null, 7);
    String id = getNode(SCREEN_ID).getAlerts().submitAlert(service.prepareDraft(draft));
    chain.runForMs(2000);
    chain.getClient(SCREEN_ID).getDevice().stepWallClock(-3_600_000);
    chain.getClient(SCREEN_ID).restart();
    service = createService(SCREEN_ID);

    assertThat(getNode(SCREEN_ID).getAlerts().submitAlert(service.prepareDraft(draft)))
        .isEqualTo(id);
    submit(SCREEN_ID, Kind.INCIDENT, "own", alert, "second");

    assertThat(service.listIncidents().get(0).owner().content().text()).isEqualTo("second");
  }

  @Test
  void turnsAnOutcomeIntoANoteWhenAnEmergencyReopensItsIncident() throws Exception {
    String first = getNode(1).getAlerts().submitAlert(Draft.ofText("", true));
    chain.runForMs(10_000);
    Draft outcome =
        new Draft(Kind.INCIDENT, "outcome", false, "Pressed by accident", first, null, 7);
    String outcomeId = getNode(SCREEN_ID).getAlerts().submitAlert(service.prepareDraft(outcome));
    submit(SCREEN_ID, Kind.RESOLVE, "", first, "");
    assertThat(service.listIncidents().get(0).outcome().id()).isEqualTo(outcomeId);

    String second = getNode(1).getAlerts().submitAlert(Draft.ofText("knife", true));
    chain.runForMs(10_000);
    submit(SCREEN_ID, Kind.RESOLVE, "", second, "");

    assertThat(getNode(SCREEN_ID).getAlerts().submitAlert(service.prepareDraft(outcome)))
        .isEqualTo(outcomeId);
    assertThat(service.listIncidents().get(0).outcome()).isNull();
    submit(SCREEN_ID, Kind.INCIDENT, "outcome", first, "Arrest");
    Incident incident = service.listIncidents().get(0);
    assertThat(incident.outcome().content().text()).isEqualTo("Arrest");
    assertThat(incident.notes()).extracting(note -> note.id()).containsExactly(outcomeId);
  }

  @Test
  void carriesAnAnswerWithoutCommandAndRefusesWhatARoleMayNotWrite() throws Exception {
    chain.setLinkAfter(4, false);
    String alert = submit(1, Kind.ALERT, "", "", "");

    String answer = submit(3, Kind.INCIDENT, "on_way", alert, "");

    assertThat(getNode(1).getAlerts().readAlerts("", 100))
        .anyMatch(entry -> entry.id().equals(answer));
    assertRefused("forbidden", () -> submit(3, Kind.INCIDENT, "split", alert, ""));
    assertRefused("forbidden", () -> submit(SCREEN_ID, Kind.INCIDENT, "on_way", alert, ""));
    assertRefused("invalid", () -> submit(SCREEN_ID, Kind.INCIDENT, "own/9", alert, ""));
    assertRefused("invalid", () -> submit(SCREEN_ID, Kind.INCIDENT, "merge", alert, "gate 4"));
    assertRefused("invalid", () -> submit(SCREEN_ID, Kind.INCIDENT, "note", alert, " "));
    assertRefused("invalid", () -> submit(SCREEN_ID, Kind.INCIDENT, "note", "gate 4", "text"));
  }

  @Test
  void givesAGuardTheScreensTalkgroupAlsoAfterAMerge() throws Exception {
    String older = submit(SCREEN_ID, Kind.ALERT, IncidentTable.OPENING_TYPE, "", "");
    String newer = submit(1, Kind.ALERT, "medical", "", "");
    submit(SCREEN_ID, Kind.ORDER, newer, "@2", "Go");
    IncidentService guardService = createService(2);
    String talkgroup = guardService.listIncidents().get(1).getTalkgroup();
    assertThat(getNode(2).getKeyring().getDirectory().resolveTalkgroup(talkgroup))
        .isEqualTo(service.listIncidents().get(1).getTalkgroup());

    submit(SCREEN_ID, Kind.INCIDENT, "merge", newer, older);

    assertThat(guardService.listIncidents())
        .extracting(Incident::getTalkgroup)
        .containsExactly(service.listIncidents().get(0).getTalkgroup())
        .doesNotContain(talkgroup);
  }

  private String submit(int deviceId, Kind kind, String type, String subject, String text)
      throws RefusedException {
    IncidentService incidents = deviceId == SCREEN_ID ? service : createService(deviceId);
    Draft draft = incidents.prepareDraft(new Draft(kind, type, false, text, subject, null, 0));
    String id = getNode(deviceId).getAlerts().submitAlert(draft);
    chain.runForMs(10_000);
    return id;
  }

  private IncidentService createService(int deviceId) {
    return new IncidentService(getNode(deviceId).getContext(), getNode(deviceId).getAlerts());
  }

  private MeshNode getNode(int deviceId) {
    return chain.getClient(deviceId).getNode();
  }
}
