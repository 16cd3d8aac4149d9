package org.guardmesh.core.service.voice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Held talk buttons and selections of several clients, on one device and across the mesh. */
final class SeveralTalkersTest {
  private final StaffedChain chain = new StaffedChain();

  private final class Client implements SessionListener {
    final List<String> events = new ArrayList<>();
    final List<String> frameTalkgroups = new ArrayList<>();
    final int deviceId;
    final ClientSession session;
    boolean isGateway;
    long nextNumber;

    Client(int deviceId) {
      this.deviceId = deviceId;
      session = chain.getClient(deviceId).getSessions().open(this);
      session.setListening(true);
    }

    void pressTalk(String talkgroup, boolean isEmergency) throws Exception {
      session.pressTalk(talkgroup, isEmergency);
      chain.runForMs(600);
    }

    void releaseTalk(String talkgroup) {
      session.releaseTalk(talkgroup);
      chain.runForMs(1000);
    }

    void sendFrame(String talkgroup) throws Exception {
      long nowUs = chain.getClient(deviceId).getDevice().getTimeUs();
      session.sendVoice(talkgroup, new VoiceFrame(nextNumber++, nowUs, new byte[80]));
    }

    void sendSpeech(String talkgroup) throws Exception {
      for (int index = 0; index < 50; index++) {
        sendFrame(talkgroup);
        chain.runForMs(20);
      }
      chain.runForMs(400);
    }

    @Override
    public boolean isInteractive() {
      return !isGateway;
    }

    @Override
    public void onTalkGranted(String talkgroup) {
      events.add("granted");
    }

    @Override
    public void onTalkRefused(String talkgroup, String reason) {
      events.add(reason);
    }

    @Override
    public void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {
      frameTalkgroups.add(talkgroup);
    }
  }

  @BeforeEach
  void enrollZones() throws Exception {
    chain.enrollDevice(3, "third", "north", "south");
    chain.enrollDevice(4, "fourth", "north");
    chain.publishRoster();
  }

  @Test
  void playsEveryFrameOfTwoStreamsFromOneDevice() throws Exception {
    Client listener = new Client(3);
    Client first = new Client(4);
    Client second = new Client(4);
    first.pressTalk("north", false);
    second.pressTalk("south", true);

    for (int index = 0; index < 100; index++) {
      first.sendFrame("north");
      chain.runForMs(20);
      second.sendFrame("south");
    }
    chain.runForMs(400);

    assertThat(Collections.frequency(listener.frameTalkgroups, "north")).isEqualTo(100);
    assertThat(Collections.frequency(listener.frameTalkgroups, "south")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allCallPreemptsATalkerOnAScreen(boolean isEmergency) throws Exception {
    Client talker = new Client(SCREEN_ID);
    Client command = new Client(SCREEN_ID);
    talker.pressTalk("north", isEmergency);

    command.pressTalk("all", true);
    assertThat(talker.events).containsExactly("granted", "preempted");
    command.releaseTalk("all");

    assertThat(command.events).containsExactly("granted");
    assertThat(talker.events).containsExactly("granted", "preempted", "granted");
  }

  @Test
  void playsAnAllCallToTheOtherClientsOfItsScreen() throws Exception {
    Client listener = new Client(SCREEN_ID);
    Client command = new Client(SCREEN_ID);
    listener.session.setTalkgroups(List.of("north"));

    command.pressTalk("all", true);
    command.sendSpeech("all");

    assertThat(listener.frameTalkgroups).hasSize(50);
    assertThat(command.frameTalkgroups).isEmpty();
  }

  @Test
  void passesLocalSpeechBetweenTheGatewayAndThePagesWithoutAnEcho() throws Exception {
    Client page = new Client(4);
    Client secondPage = new Client(4);
    Client input = new Client(4);
    Client output = new Client(4);
    input.isGateway = true;
    output.isGateway = true;

    page.pressTalk("north", false);
    page.sendSpeech("north");
    page.releaseTalk("north");
    assertThat(output.frameTalkgroups).hasSize(50);
    assertThat(secondPage.frameTalkgroups).isEmpty();
    input.pressTalk("north", false);
    input.sendSpeech("north");

    assertThat(output.frameTalkgroups).hasSize(50);
    assertThat(secondPage.frameTalkgroups).hasSize(50);
  }

  @Test
  void countsOnlyTimeWithTheFloorTowardsTheLimit() throws Exception {
    Client talker = new Client(4);
    Client command = new Client(SCREEN_ID);
    talker.pressTalk("emergency-4", true);
    chain.runForMs(20_000);
    for (int index = 0; index < 2; index++) {
      command.pressTalk("all", true);
      chain.runForMs(31_000);
    }

    command.releaseTalk("all");
    chain.runForMs(35_000);
    assertThat(talker.events).containsExactly("granted", "preempted", "granted");
    chain.runForMs(10_000);

    assertThat(talker.events).containsExactly("granted", "preempted", "granted", "time_limit");
  }

  @Test
  void grantsAHeldButtonAgainAfterALocalEmergencyButNotAReleasedOne() throws Exception {
    Client talker = new Client(4);
    Client other = new Client(4);
    talker.pressTalk("north", false);

    other.pressTalk("north", true);
    other.releaseTalk("north");
    other.pressTalk("north", true);
    talker.releaseTalk("north");
    other.releaseTalk("north");

    assertThat(talker.events).containsExactly("granted", "preempted", "granted", "preempted");
  }

  @Test
  void grantsAHeldButtonAgainAfterAReinstatement() throws Exception {
    Client talker = new Client(4);
    talker.pressTalk("north", false);

    for (boolean isSuspended : new boolean[] {true, false}) {
      chain.getClient(SCREEN_ID).getStaff().setSuspended(4, isSuspended);
      chain.runForMs(2000);
    }

    assertThat(talker.events).containsExactly("granted", "forbidden", "granted");
  }

  @Test
  void heldButtonGainsEncryptionButNeverLosesIt() throws Exception {
    Client talker = new Client(4);
    Client listener = new Client(3);
    talker.pressTalk("north", false);

    for (boolean isPrivate : new boolean[] {true, false}) {
      chain.getAuthority().declareTalkgroup("north", isPrivate);
      chain.publishRoster();
      talker.sendSpeech("north");
      assertThat(listener.frameTalkgroups).hasSize(50);
    }

    assertThat(talker.events).containsExactly("granted", "granted", "forbidden");
  }

  @Test
  void playsRoutineSpeechOnAllOnlyToClientsThatSelectedIt() throws Exception {
    Client selected = new Client(3);
    Client unselected = new Client(3);
    selected.session.setTalkgroups(List.of("all"));
    unselected.session.setTalkgroups(List.of("north"));

    chain.sendTalkSpurt(SCREEN_ID, "all", "routine");

    assertThat(selected.frameTalkgroups).hasSize(50);
    assertThat(unselected.frameTalkgroups).isEmpty();
  }

  @Test
  void keepsAnExplicitSelectionWhenTheDeviceChangesZone() throws Exception {
    Client listener = new Client(4);
    listener.session.setTalkgroups(List.of("north"));
    chain.enrollDevice(4, "fourth", "south");
    chain.publishRoster();

    chain.sendTalkSpurt(SCREEN_ID, "north", "selected");
    chain.sendTalkSpurt(SCREEN_ID, "south", "unselected");

    assertThat(listener.frameTalkgroups).hasSize(50).containsOnly("north");
  }
}
