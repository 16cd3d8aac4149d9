package org.guardmesh.core.service.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.util.List;
import java.util.Set;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Talkgroup names and membership changes, as a client's session sees them. */
final class TalkgroupTest {
  private final StaffedChain chain = new StaffedChain();
  private final SessionClient guard = chain.getClient(2);

  @BeforeEach
  void enrollZones() throws Exception {
    chain.enrollDevice(1, "first", "North Stand", "south");
    chain.enrollDevice(2, "second", "north stand", "ALL");
    chain.publishRoster();
  }

  @Test
  void playsTheNewTalkgroupAndNotTheOldAfterAPublishedChangeAndAfterARestart() throws Exception {
    chain.enrollDevice(2, "second", "south", "all");
    chain.publishRoster();
    assertThat(guard.getEvents())
        .last()
        .isEqualTo("roster " + chain.getAuthority().getRoster().getVersion());

    for (int bootIndex = 0; bootIndex < 2; bootIndex++) {
      guard.getSpeech().clear();
      chain.sendTalkSpurt(SCREEN_ID, "North Stand", "old");
      chain.sendTalkSpurt(SCREEN_ID, "south", "new");
      assertThat(guard.getSpeech()).hasSize(50).containsOnly("south: new");
      guard.restart();
      chain.runForMs(4000);
    }
  }

  @Test
  void ignoresLetterCaseAndAnswersInTheClientsSpelling() throws Exception {
    chain.getClient(3).getSession().setTalkgroups(List.of("NORTH stand"));

    chain.sendTalkSpurt(SCREEN_ID, "north STAND", "hello");

    assertThat(guard.getDirectory().getRoster().listTalkgroups())
        .containsExactly("all", "North Stand", "south");
    assertThat(chain.getClient(SCREEN_ID).getEvents()).contains("granted north STAND");
    assertThat(guard.getSpeech()).hasSize(50).containsOnly("North Stand: hello");
    assertThat(chain.getClient(3).getSpeech()).isEqualTo(guard.getSpeech());
  }

  @Test
  void appliesARestrictionToEverySpelling() throws Exception {
    chain.getAuthority().restrictTalking("SOUTH", Set.of(Role.SCREEN));
    chain.publishRoster();

    chain.sendTalkSpurt(2, "South", "hello");

    assertThat(guard.getEvents()).contains("forbidden South");
    assertThat(chain.getClient(1).getSpeech()).isEmpty();
  }

  @Test
  void refusesAnUnknownTalkgroup() {
    for (String name : List.of("west", "1", "emergency-99", "call-99", "call-01")) {
      assertRefused("unknown_talkgroup", () -> guard.getSession().pressTalk(name, false));
      assertRefused("unknown_talkgroup", () -> guard.getSession().setTalkgroups(List.of(name)));
    }
  }

  @Test
  void givesEachDeviceAnEmergencyChannel() throws Exception {
    chain.getClient(SCREEN_ID).getSession().setTalkgroups(List.of("emergency-2"));

    chain.sendTalkSpurt(2, "emergency-2", "help");

    assertThat(chain.getClient(SCREEN_ID).getSpeech()).hasSize(50);
  }

  @Test
  void dropsASelectedTalkgroupThatCeasesToExist() throws Exception {
    guard.getSession().setTalkgroups(List.of("south", "all"));

    chain.enrollDevice(1, "first", "North Stand");
    chain.publishRoster();

    assertThat(guard.getNode().getVoice().getTalkgroups()).containsExactly("all");
  }
}
