package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** Who may speak on a talkgroup, decided without an arbiter. */
class FloorControlTest {
  private static TestRun simulate(String events) {
    TestRun run =
        new TestVenue()
            .addGuardGrid(6, 2, 12)
            .addScreen(72, 6)
            .simulate("warmup_s: 6\nduration_s: 8\nevents:\n" + events);
    run.assertPassed();
    return run;
  }

  private static List<String> listRefusals(TestRun run) {
    return run.getEvents(HistoryEvent.TalkRefused.class).stream()
        .map(refusal -> refusal.device() + " " + refusal.reason())
        .toList();
  }

  private static List<Integer> listGrants(TestRun run) {
    return run.getEvents(HistoryEvent.TalkGrant.class).stream()
        .map(HistoryEvent.TalkGrant::device)
        .toList();
  }

  @Test
  void simultaneousClaimsHaveOneWinner() {
    TestRun run =
        simulate("- {at_s: 1, action: talk, devices: '2,6,12', talkgroup: all, duration_s: 3}");

    assertThat(listGrants(run)).containsExactly(2);
    assertThat(listRefusals(run)).containsExactlyInAnyOrder("6 busy", "12 busy");
  }

  @Test
  void heldButtonsAreGrantedInTheOrderOfWaiting() {
    TestRun run =
        simulate(
            """
        - {at_s: 0, action: talk, devices: 1, talkgroup: all, duration_s: 2}
        - {at_s: 0.5, action: talk, devices: 13, talkgroup: all, duration_s: 3}
        - {at_s: 1, action: talk, devices: 7, talkgroup: all, duration_s: 4}
        - {at_s: 1.5, action: talk, devices: 2, talkgroup: all, duration_s: 6}
        """);

    assertThat(listGrants(run)).containsExactly(1, 13, 7, 2);
  }

  @Test
  void longestWaitingButtonSucceedsADeadTalker() {
    TestRun run =
        simulate(
            """
        - {at_s: 0, action: talk, devices: 1, talkgroup: all, duration_s: 6}
        - {at_s: 0.5, action: talk, devices: 12, talkgroup: all, duration_s: 5}
        - {at_s: 1.1, action: talk, devices: 2, talkgroup: all, duration_s: 6}
        - {at_s: 2, action: crash, devices: 1}
        """);

    assertThat(listGrants(run)).containsExactly(1, 12, 2);
  }

  @Test
  void talkerThatPressesAgainAtOnceYieldsToADistantWaitingButton() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(24, 2, 12)
            .simulate(
                """
        warmup_s: 10
        duration_s: 6
        events:
        - {at_s: 0, action: talk, devices: 1, talkgroup: all, duration_s: 2}
        - {at_s: 1, action: talk, devices: 48, talkgroup: all, duration_s: 3}
        - {at_s: 2.001, action: talk, devices: 1, talkgroup: all, duration_s: 3}
        """);

    run.assertPassed();
    assertThat(listGrants(run)).containsExactly(1, 48, 1);
  }

  @Test
  void emergencyPreemptsAndTheHeldButtonGetsTheFloorBack() {
    TestRun run =
        simulate(
            """
        - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 6}
        - {at_s: 2, action: talk, devices: 12, talkgroup: all, duration_s: 2, emergency: true}
        """);

    assertThat(listGrants(run)).containsExactly(1, 12, 1);
    assertThat(listRefusals(run)).containsExactly("1 preempted");
  }

  @Test
  void commandsEmergencyCallPreemptsEveryTalkgroup() {
    TestRun run =
        simulate(
            """
        - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 3, emergency: true}
        - {at_s: 1, action: talk, devices: 8, talkgroup: medics, duration_s: 3}
        - {at_s: 2, action: talk, devices: 13, talkgroup: all, duration_s: 3, emergency: true}
        """);

    assertThat(listRefusals(run)).containsExactlyInAnyOrder("1 preempted", "8 preempted");
    assertThat(listGrants(run)).endsWith(13);
  }

  @Test
  void deadTalkerFreesTheFloorWithinTwoSeconds() {
    TestRun run =
        simulate(
            """
        - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 6}
        - {at_s: 2, action: talk, devices: 12, talkgroup: all, duration_s: 5}
        - {at_s: 3, action: crash, devices: 1}
        """);

    assertThat(run.getEvents(HistoryEvent.TalkGrant.class))
        .anyMatch(
            grant -> grant.device() == 12 && grant.timeMs() > 3_000 && grant.timeMs() < 5_000);
  }

  @Test
  void talkerThatResumesFromAPauseYieldsToItsSuccessor() {
    TestRun run =
        simulate(
            """
        - {at_s: 0, action: talk, devices: 1, talkgroup: all, duration_s: 7}
        - {at_s: 1, action: pause, devices: 1, duration_s: 4}
        - {at_s: 3, action: talk, devices: 12, talkgroup: all, duration_s: 4.5}
        """);

    assertThat(listGrants(run)).containsExactly(1, 12);
    assertThat(listRefusals(run)).containsExactly("1 busy");
  }

  @Test
  void talkerThatResumesFromAPauseRegainsAFreeFloorWithoutARefusal() {
    TestRun run =
        simulate(
            """
        - {at_s: 0, action: talk, devices: 1, talkgroup: all, duration_s: 7, emergency: true}
        - {at_s: 1, action: pause, devices: 1, duration_s: 3}
        """);

    assertThat(listRefusals(run)).isEmpty();
    assertThat(run.getEvents(HistoryEvent.VoicePlay.class)).anyMatch(play -> play.timeMs() > 6_000);
  }
}
