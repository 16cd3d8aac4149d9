package org.guardmesh.gateway.headset;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.gateway.connector.StateDirectory;
import org.guardmesh.gateway.headset.Transmitter.Target;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The alarms and the talk key of device 1, whose post is at the origin. */
class SituationTest {
  private final Situation situation = new Situation();
  private final List<Cue> cues = new ArrayList<>();
  private final Alarms alarms = new Alarms(situation, cues::add);
  @TempDir Path directory;
  private StateDirectory state;
  private TalkChoice choice;

  @BeforeEach
  void signIn() throws IOException {
    state = new StateDirectory(directory);
    choice = new TalkChoice(situation, state);
    setAssignment("s1", "north", "supervisors");
  }

  @AfterEach
  void closeState() {
    state.close();
  }

  @Test
  void soundsOnceForAnEmergencyInTheZoneOrWithin75Metres() throws IOException {
    openEmergency(2, "south", 76, 0);
    assertThat(takeCues(0)).isEmpty();
    openEmergency(3, "south", 75, 0);
    assertThat(takeCues(0)).containsExactly(Cue.EMERGENCY);
    openEmergency(4, "north", 500, 0);
    assertThat(takeCues(0)).containsExactly(Cue.EMERGENCY);
    assertThat(takeCues(60)).isEmpty();
  }

  @Test
  void hearsThreeNearbyChannelsAndKeepsOneWhoseMicrophoneIsOpen() throws IOException {
    for (int sender = 2; sender <= 5; sender++) {
      openEmergency(sender, "north", 0, sender);
    }
    assertThat(situation.listEmergencyChannels())
        .containsExactly("emergency-2", "emergency-3", "emergency-4");
    openEmergency(6, "north", 0, 12);
    assertThat(situation.listEmergencyChannels())
        .containsExactly("emergency-3", "emergency-4", "emergency-6");
  }

  @Test
  void repeatsAnOrderToTheHolderUntilItIsConfirmedAndAnnouncesItsEnd() throws IOException {
    openItem(
        "{'id': 'other', 'kind': 'order', 'subject': '@1', 'guards': [{'id': 1, 'staff_id': 's2'}]}");
    assertThat(takeCues(0)).isEmpty();
    openItem(
        "{'id': 'o', 'kind': 'order', 'subject': '@7', 'guards': [{'id': 7, 'staff_id': 's1'}]}");
    assertThat(takeCues(1)).containsExactly(Cue.ORDER);
    assertThat(takeCues(15)).isEmpty();
    assertThat(takeCues(16)).containsExactly(Cue.ORDER);

    alarms.setAnsweredOrders(parse("['o']"));
    assertThat(takeCues(40)).isEmpty();
    alarms.setAnsweredOrders(parse("[]"));
    addRecord("{'kind': 'confirmed', 'subject': 'o', 'guards': [{'id': 1, 'staff_id': 's1'}]}");
    assertThat(takeCues(80)).isEmpty();
    addRecord("{'kind': 'resolve', 'subject': 'o'}");
    assertThat(takeCues(80)).containsExactly(Cue.ORDER_ENDED);
  }

  @Test
  void theTalkKeyFollowsAMoveButNotAZoneThatBecomesPrivate() throws IOException {
    setAssignment("s1", "south", "supervisors");
    assertThat(takeTalkgroup()).isEqualTo("south");
    setAssignment("s1", "all", "south");
    assertThat(takeTalkgroup()).isEqualTo("south");
  }

  @Test
  void aPrivateChoiceOutlastsARestartAndIsNeverUsedInPublic() throws IOException {
    choice.onPageUpdate(parse("{'talkgroup': 'supervisors', 'private': true}"));
    choice.updateChoice();
    state.close();
    state = new StateDirectory(directory);
    choice = new TalkChoice(situation, state);
    assertThat(takeTalkgroup()).isEqualTo("supervisors");

    setAssignment("s1", "north", "none");
    assertThat(choice.takeTarget()).isNull();
    setAssignment("s2", "north", "none");
    assertThat(takeTalkgroup()).isEqualTo("north");
  }

  @Test
  void theFirstPressIsRefusedAfterACallHasEndedDuringARestart() throws IOException {
    situation.setStatus(
        parse("{'id': 1, 'staff_id': 's1', 'private_call': {'state': 'connected'}}"));
    choice.updateChoice();
    state.close();
    state = new StateDirectory(directory);
    choice = new TalkChoice(situation, state);
    setAssignment("s1", "north", "supervisors");

    assertThat(choice.takeTarget()).isNull();
    assertThat(takeTalkgroup()).isEqualTo("north");
  }

  @Test
  void theTalkKeyUsesTheRespondersTalkgroupThroughAMergeUntilTheResponseEnds() throws IOException {
    String incidents =
        "{'incidents': [{'talkgroup': '%s', 'responders': [{'id': 1, 'staff_id': 's1', 'status': 'on_way', 'active': %s}]}]}";
    choice.onPageUpdate(parse("{'talkgroup': 'incident-2-00ff-1'}"));
    situation.setIncidents(parse(incidents.formatted("incident-3-00aa-1", true)));
    assertThat(takeTalkgroup()).isEqualTo("incident-3-00aa-1");
    situation.setIncidents(parse(incidents.formatted("incident-3-00aa-1", false)));
    assertThat(takeTalkgroup()).isEqualTo("north");
  }

  private String takeTalkgroup() {
    Target target = choice.takeTarget();
    assertThat(target).isNotNull();
    return target.talkgroup();
  }

  private List<Cue> takeCues(long timeS) {
    alarms.updateAlarms(timeS * 1_000_000);
    List<Cue> played = List.copyOf(cues);
    cues.clear();
    return played;
  }

  private void setAssignment(String staffId, String zone, String privateTalkgroup)
      throws IOException {
    situation.setStatus(
        parse(
            "{'id': 1, 'staff_id': '%s', 'zone': '%s', 'post': {'x_m': 0, 'y_m': 0}}"
                .formatted(staffId, zone)));
    List<String> talkgroups = new ArrayList<>();
    for (String name : List.of("north", "south", "supervisors")) {
      talkgroups.add(
          "{'name': '%s', 'may_listen': true, 'private': %s}"
              .formatted(name, name.equals(privateTalkgroup)));
    }
    situation.setRoster(
        parse(
            "{'devices': [{'id': 1, 'talkgroups': ['%s']}], 'talkgroups': %s}"
                .formatted(zone, talkgroups)));
    choice.updateChoice();
  }

  private void openEmergency(int sender, String zone, int xM, int timeS) throws IOException {
    openItem(
        "{'id': '%d-1', 'kind': 'alert', 'sender': %d, 'sender_zone': '%s', 'post': {'x_m': %d}, 'created_at_ms': %d}"
            .formatted(sender, sender, zone, xM, timeS * 1_000));
  }

  private void openItem(String entry) throws IOException {
    situation.getRecords().onUrgentAlerts(parse("{'alerts': [" + entry + "]}"));
  }

  private void addRecord(String entry) throws IOException {
    situation.getRecords().onAlerts(parse("{'alerts': [" + entry + "]}")).forEach(alarms::onClosed);
  }

  private static JsonNode parse(String json) throws IOException {
    return new ObjectMapper().readTree(json.replace('\'', '"'));
  }
}
