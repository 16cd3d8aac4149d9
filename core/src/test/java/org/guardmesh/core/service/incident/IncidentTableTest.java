package org.guardmesh.core.service.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.incident.Incident.Responder;
import org.junit.jupiter.api.Test;

/** Every assertion also checks that 20 other orders of arrival give the same incidents. */
final class IncidentTableTest {
  private static final int SCREEN = 900;

  private final List<Entry> entries = new ArrayList<>();
  private long nowMs = 1_000_000;
  private long revision;

  @Test
  void groupsByDistanceLevelAndTime() {
    raiseEmergency(1, 0);
    raiseEmergency(2, 55);
    raiseEmergency(3, 28);
    raiseEmergency(4, 91);
    addEntry(5, new Position(0, 0, 1), new Draft(Kind.ALERT, "", true, "", "", null, 0));
    addRecord(6, Kind.ALERT, "spill", "", "");
    nowMs += 601_000;
    raiseEmergency(7, 0);
    raiseEmergency(7, 60);

    assertThat(listSenders())
        .containsExactly(List.of(1, 2, 3), List.of(4), List.of(5), List.of(7, 7));
  }

  @Test
  void doesNotChainAlongAConcourse() {
    for (int guard = 1; guard <= 10; guard++) {
      raiseEmergency(guard, 25.0 * guard);
    }

    assertThat(listSenders()).containsExactly(List.of(1, 2, 3, 4, 5), List.of(6, 7, 8, 9, 10));
  }

  @Test
  void staysOpenAndUnacknowledgedForAnEmergencyThatItsClosingDidNotCover() {
    String first = raiseEmergency(1, 0);
    String unseen = raiseEmergency(2, 5);
    addChange(IncidentAction.OUTCOME, first, "Dispersed");
    addRecord(SCREEN, Kind.ACKNOWLEDGE, "", first, "");
    addRecord(SCREEN, Kind.RESOLVE, "", first, "");

    Incident incident = listIncidents().get(0);
    assertThat(incident.isOpen()).isTrue();
    assertThat(incident.unacknowledgedIds()).containsExactly(unseen);
  }

  @Test
  void keepsOwnerAndNotesThroughAMergeAndTheSplitOfTheirSubject() {
    String first = raiseEmergency(1, 0);
    raiseEmergency(2, 5);
    String report = addRecord(3, Kind.ALERT, "crowd", "", "");
    addChange(IncidentAction.OWN, first, "day shift");
    addChange(IncidentAction.NOTE, report, "barrier is down");
    addChange(IncidentAction.MERGE, first, report);
    assertThat(listSenders()).containsExactly(List.of(1, 2, 3));

    nowMs -= 3_600_000;
    addChange(IncidentAction.OWN, first, "slow clock");
    addChange(IncidentAction.SPLIT, first, "");
    nowMs += 3_600_000;
    raiseEmergency(1, 0);

    assertThat(listSenders()).containsExactly(List.of(1, 1), List.of(2, 3));
    assertThat(listIncidents().get(0).owner()).isNull();
    Incident remainder = listIncidents().get(1);
    assertThat(remainder.owner().content().text()).isEqualTo("slow clock");
    assertThat(remainder.notes()).hasSize(1);
  }

  @Test
  void listsEachRespondersLastAnswerAndASecondDispatch() {
    String alert = raiseEmergency(1, 0);
    String dispatch = addRecord(SCREEN, Kind.ORDER, alert, "@2,3,4,6", "Go");
    addRecord(2, Kind.INCIDENT, "on_way", dispatch, "");
    nowMs -= 60_000;
    addRecord(2, Kind.INCIDENT, "on_scene", dispatch, "");
    addRecord(3, Kind.INCIDENT, "cannot_go", dispatch, "");
    addRecord(4, Kind.INCIDENT, "cannot_go", dispatch, "");
    addRecord(5, Kind.INCIDENT, "on_way", alert, "");
    addRecord(SCREEN, Kind.ORDER, alert, "@4", "Go anyway");

    assertThat(listIncidents().get(0).responders())
        .extracting(Responder::deviceId, Responder::answer)
        .containsExactlyInAnyOrder(
            tuple(2, IncidentAction.ON_SCENE),
            tuple(3, IncidentAction.CANNOT_GO),
            tuple(4, null),
            tuple(5, IncidentAction.ON_WAY),
            tuple(6, null));

    addRecord(SCREEN, Kind.RESOLVE, "", dispatch, "");
    assertThat(listIncidents().get(0).responders())
        .filteredOn(Responder::isActive)
        .extracting(Responder::deviceId)
        .containsExactlyInAnyOrder(4, 5);
  }

  @Test
  void keepsAResponderActiveWhenAnotherAlertThatTheyAnsweredIsResolved() {
    String alert = raiseEmergency(1, 0);
    String cancelled = raiseEmergency(2, 5);
    String dispatch = addRecord(SCREEN, Kind.ORDER, alert, "@3", "Go");
    addRecord(3, Kind.INCIDENT, "on_way", dispatch, "");
    addRecord(3, Kind.INCIDENT, "on_way", cancelled, "");

    addRecord(2, Kind.RESOLVE, "false_alarm", cancelled, "");

    assertThat(listIncidents().get(0).responders())
        .extracting(Responder::answer, Responder::isActive)
        .containsExactly(tuple(IncidentAction.ON_WAY, true));
  }

  @Test
  void suspendsAResponderDuringALaterEmergencyOfTheirOwn() {
    String alert = raiseEmergency(1, 0);
    raiseEmergency(4, 300);
    addRecord(SCREEN, Kind.ORDER, alert, "@3", "Go");
    addRecord(2, Kind.INCIDENT, "on_way", alert, "");
    addRecord(4, Kind.INCIDENT, "on_way", alert, "");

    String ownAlert = raiseEmergency(2, 100);
    raiseEmergency(3, 200);
    assertThat(listActiveResponderIds()).containsExactly(4);

    addRecord(2, Kind.RESOLVE, "false_alarm", ownAlert, "");
    assertThat(listActiveResponderIds()).containsExactlyInAnyOrder(2, 4);
  }

  private List<Integer> listActiveResponderIds() {
    return listIncidents().get(0).responders().stream()
        .filter(Responder::isActive)
        .map(Responder::deviceId)
        .toList();
  }

  private List<List<Integer>> listSenders() {
    return listIncidents().stream()
        .map(incident -> incident.alerts().stream().map(Entry::sender).toList())
        .toList();
  }

  private List<Incident> listIncidents() {
    List<Incident> expected = createTable(entries).listIncidents();
    for (int seed = 0; seed < 20; seed++) {
      List<Entry> shuffled = new ArrayList<>(entries);
      Collections.shuffle(shuffled, new Random(seed));
      assertThat(createTable(shuffled).listIncidents()).isEqualTo(expected);
    }
    return expected;
  }

  private static IncidentTable createTable(List<Entry> records) {
    IncidentTable table = new IncidentTable();
    for (Entry entry : records) {
      table.addEntry(entry);
      table.listIncidents();
    }
    return table;
  }

  private String raiseEmergency(int sender, double xM) {
    return addEntry(sender, new Position(xM, 0), new Draft(Kind.ALERT, "", true, "", "", null, 0));
  }

  private void addChange(IncidentAction action, String subject, String text) {
    addRecord(SCREEN, Kind.INCIDENT, action.formatType(++revision), subject, text);
  }

  private String addRecord(int sender, Kind kind, String type, String subject, String text) {
    return addEntry(
        sender, new Position(0, 0), new Draft(kind, type, false, text, subject, null, 0));
  }

  private String addEntry(int sender, Position post, Draft draft) {
    String id = sender + "-0000000000000001-" + (entries.size() + 1);
    nowMs += 100;
    entries.add(new Entry("", id, sender, nowMs, nowMs, post, draft, false, true, null, Map.of()));
    return id;
  }
}
