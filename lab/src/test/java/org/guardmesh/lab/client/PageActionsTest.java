package org.guardmesh.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** The actions that stand for the pages, among guards 1 to 6 and screen 7 on a lossless radio. */
class PageActionsTest {
  private static final int SCREEN = 7;
  private static final String SETTINGS =
      """
      warmup_s: 6
      radio: {base_loss: 0, edge_loss: 0, shadow_share: 0, one_way_share: 0}
      """;

  private final TestVenue venue = new TestVenue().addGuardGrid(3, 2, 4).addScreen(4, 10);

  @Test
  void pressIsSeenAndHeardUntilTheGuardCancelsIt() {
    TestRun run =
        simulate(
            """
            duration_s: 16
            events:
              - {at_s: 0, action: wall, devices: 7, duration_s: 16}
              - {at_s: 1, action: emergency, devices: 1, duration_s: 13}
            require:
              video_served_feed_share: {min: 1}
              voice_emergency_share: {min: 0.95}
            """);

    assertThat(run.getEvents(HistoryEvent.VoiceCapture.class))
        .hasSize(500)
        .allMatch(capture -> capture.talkgroup().equals("emergency-1"));
    assertThat(run.getEvents(HistoryEvent.SelectedVoicePlay.class))
        .extracting(HistoryEvent::device)
        .containsOnly(2, 3, 4, 5, 6, SCREEN);
    assertThat(run.getEvents(HistoryEvent.Unwatch.class))
        .singleElement()
        .matches(unwatch -> unwatch.timeMs() > 14_000 && unwatch.timeMs() < 15_000);
    assertThat(getSelection(run, 2, 16_000)).containsExactly("all");
  }

  @Test
  void handheldKeepsThreeOpenMicrophonesAndHearsItsOwn() {
    TestRun run =
        simulate(
            """
            duration_s: 13
            events:
              - {at_s: 0, action: emergency, devices: 1, duration_s: 20}
              - {at_s: 1, action: emergency, devices: 2, duration_s: 20}
              - {at_s: 2, action: emergency, devices: 3, duration_s: 20}
              - {at_s: 3, action: emergency, devices: 4, duration_s: 20}
              - {at_s: 12, action: emergency, devices: 5, duration_s: 20}
            """);

    assertThat(getSelection(run, 6, 6_000))
        .containsExactly("all", "emergency-1", "emergency-2", "emergency-3");
    assertThat(getSelection(run, 4, 6_000))
        .containsExactly("all", "emergency-1", "emergency-2", "emergency-3", "emergency-4");
    assertThat(getSelection(run, 6, 13_000))
        .containsExactly("all", "emergency-2", "emergency-3", "emergency-5");
  }

  @Test
  void restartResumesTheCameraTheWallAndTheChannelsButNotThePress() {
    TestRun run =
        simulate(
            """
            duration_s: 14
            events:
              - {at_s: 0, action: wall, devices: 7, duration_s: 14}
              - {at_s: 0, action: emergency, devices: 1, duration_s: 12}
              - {at_s: 2, action: crash, devices: '1,2', down_s: 1}
              - {at_s: 2, action: crash, devices: 7, down_s: 1, disk: empty}
            """);

    assertThat(run.getEvents(HistoryEvent.AlertSend.class)).hasSize(1);
    assertThat(run.getEvents(HistoryEvent.Talk.class)).hasSize(1);
    assertThat(run.getEvents(HistoryEvent.VideoShow.class))
        .anyMatch(show -> show.device() == SCREEN && show.timeMs() > 10_000);
    assertThat(run.getEvents(HistoryEvent.Listen.class))
        .filteredOn(listen -> listen.device() == 2)
        .extracting(listen -> listen.talkgroups().contains("emergency-1"))
        .containsExactly(true, true, false);
  }

  @Test
  void wallGivesATileToALaterIncidentThatItsNodeReports() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(4, 4, 2)
            .addGuard(500, 0)
            .addScreen(4, 10)
            .addScreen(505, 0)
            .simulate(
                SETTINGS
                    + """
                    duration_s: 8
                    events:
                      - {at_s: 0, action: wall, devices: 18, duration_s: 9}
                      - {at_s: 0, action: emergency, devices: 1-13, duration_s: 9}
                      - {at_s: 5, action: emergency, devices: 17, duration_s: 9}
                    """);

    assertThat(run.getEvents(HistoryEvent.Watch.class))
        .extracting(HistoryEvent.Watch::source)
        .contains(17);
    assertThat(run.getEvents(HistoryEvent.Watch.class))
        .hasSize(12 + run.getEvents(HistoryEvent.Unwatch.class).size());
  }

  @Test
  void watchOutlastsTheWallsTile() {
    TestRun run =
        simulate(
            """
            duration_s: 5
            events:
              - {at_s: 0, action: wall, devices: 7, duration_s: 2}
              - {at_s: 0, action: emergency, devices: 1, duration_s: 5}
              - {at_s: 1, action: watch, devices: 7, source: 1, duration_s: 3}
            """);

    assertThat(run.getEvents(HistoryEvent.Unwatch.class))
        .extracting(HistoryEvent::timeMs)
        .containsExactly(4000.0);
  }

  @Test
  void listenSelectsAndDeselectsATalkgroupForItsDuration() {
    TestRun run =
        simulate(
            """
            duration_s: 7
            events:
              - {at_s: 0, action: talk, devices: 1, talkgroup: gates, duration_s: 6}
              - {at_s: 2, action: listen, devices: 2, talkgroup: gates, duration_s: 2}
              - {at_s: 0, action: talk, devices: 4, talkgroup: all, duration_s: 6}
              - {at_s: 2, action: listen, devices: 3, talkgroup: all, duration_s: 2, enabled: false}
            require:
              voice_worst_talker_share: {min: 0.95}
            """);

    assertThat(run.getEvents(HistoryEvent.SelectedVoicePlay.class))
        .isNotEmpty()
        .allMatch(play -> play.device() == 2 && play.timeMs() >= 2000 && play.timeMs() <= 4000);
    assertThat(run.getEvents(HistoryEvent.VoicePlay.class))
        .filteredOn(play -> play.device() == 3)
        .noneMatch(play -> play.timeMs() > 2000 && play.timeMs() < 4000)
        .anyMatch(play -> play.timeMs() > 4000);
  }

  @Test
  void rejectsAnEmergencyChannelOfAnUnknownDevice() {
    String yaml =
        """
        duration_s: 1
        events: [{at_s: 0, action: listen, devices: 1, talkgroup: emergency-99, duration_s: 1}]
        """;

    assertThatThrownBy(() -> venue.parseScenario(yaml)).hasMessageContaining("emergency-ID");
  }

  private TestRun simulate(String yaml) {
    TestRun run = venue.simulate(SETTINGS + yaml);
    run.assertPassed();
    return run;
  }

  private static List<String> getSelection(TestRun run, int device, double timeMs) {
    return run.getEvents(HistoryEvent.Listen.class).stream()
        .filter(listen -> listen.device() == device && listen.timeMs() <= timeMs)
        .reduce((earlier, later) -> later)
        .orElseThrow()
        .talkgroups();
  }
}
