package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Video between guards: the tree, its repair, and what a viewer is told. */
class FanOutTest {
  private static final String PUBLISH =
      """
      warmup_s: 6
      duration_s: 8
      events:
        - {at_s: 0, action: publish, devices: 1, duration_s: 8}
      """;

  @Test
  void airtimeFollowsTheAreaAndNotTheViewerCount() {
    TestVenue venue = new TestVenue().addGuardGrid(7, 7, 5);

    TestRun few =
        venue.simulate(
            PUBLISH
                + "  - {at_s: 0, action: watch, devices: '7,25,43,49', source: 1, duration_s: 8}");
    TestRun many =
        venue.simulate(
            PUBLISH + "  - {at_s: 0, action: watch, devices: 2-49, source: 1, duration_s: 8}");

    assertThat(many.assertPassed().metrics().get("video_base_share")).isGreaterThan(0.99);
    assertThat(many.getCounter("media_symbols_forwarded"))
        .isLessThan(2 * few.getCounter("media_symbols_forwarded"));
  }

  @Test
  void keyframesForJoiningViewersDoNotWithholdEnhancement() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(8, 1, 15)
            .simulate(
                PUBLISH
                    + "  - {at_s: 0, action: watch, devices: 2, source: 1, duration_s: 8}\n"
                    + "  - {at_s: 2, action: watch, devices: 4, source: 1, duration_s: 6}\n"
                    + "  - {at_s: 3.7, action: watch, devices: 6, source: 1, duration_s: 4}\n"
                    + "  - {at_s: 5.4, action: watch, devices: 8, source: 1, duration_s: 2}");

    assertThat(run.getCounter("media_keyframes_published")).isGreaterThanOrEqualTo(4);
    // A pause of 1 s for each of the three joins would cost over a third of the frames.
    assertThat(run.assertPassed().metrics().get("video_enhancement_share")).isGreaterThan(0.75);
  }

  @Test
  void forwardingStopsAfterTheLastViewerLeaves() {
    TestRun run =
        new TestRun(
            new TestVenue()
                .addGuardGrid(5, 1, 15)
                .parseScenario(
                    PUBLISH
                        + "  - {at_s: 0, action: watch, devices: 5, source: 1, duration_s: 0.5}"),
            MeshNode::new);

    long sentCount = run.runUntil(6).getCounter("media_symbols_forwarded");

    assertThat(sentCount).isPositive();
    assertThat(run.finish().getCounter("media_symbols_forwarded")).isEqualTo(sentCount);
  }

  @Test
  void viewerThatJoinsMidStreamGetsALivePictureWithinASecond() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(8, 2, 12)
            .simulate(
                PUBLISH + "  - {at_s: 4, action: watch, devices: 16, source: 1, duration_s: 4}");

    assertThat(run.assertPassed().metrics().get("video_join_max_ms")).isLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ideal", "field"})
  void distantViewerJoinsAlongRoutesWithoutAFlood(String profile) {
    // The first announcement's gradient expires at 2 s, and the next one follows after 3.75 s.
    TestRun run =
        new TestRun(
            new TestVenue()
                .addGuardGrid(30, 2, 10)
                .parseScenario(
                    "profile: "
                        + profile
                        + "\n"
                        + PUBLISH
                        + "  - {at_s: 2.5, action: watch, devices: 60, source: 1, duration_s: 2}"),
            MeshNode::new);

    long floodCount = run.runUntil(2.4).getNode(1).getCounters().get("flood_originated");

    assertThat(run.runUntil(3.5).getNode(1).getCounters())
        .containsEntry("flood_originated", floodCount);
    assertThat(run.finish().assertPassed().metrics().get("video_join_max_ms")).isLessThan(600);
  }

  @Test
  void largeKeyframesArriveWhole() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(4, 2, 12)
            .simulate(
                PUBLISH.replace("devices: 1,", "devices: 1, keyframe_scale: 9,")
                    + "  - {at_s: 0, action: watch, devices: 8, source: 1, duration_s: 8}");

    assertThat(run.assertPassed().metrics().get("video_base_share")).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2-6", "9-13", "16-20"})
  void treeSurvivesTheLossOfARowOfForwarders(String row) {
    TestRun run =
        new TestVenue()
            .addGuardGrid(7, 3, 10)
            .simulate(
                PUBLISH
                    + """
          - {at_s: 0, action: watch, devices: '7,21', source: 1, duration_s: 8}
          - {at_s: 3, action: crash, devices: ROW}
        """
                        .replace("ROW", row));

    assertThat(run.assertPassed().metrics().get("video_freeze_max_ms")).isLessThan(1000);
  }

  @Test
  void viewerFollowsACameraThroughItsRestart() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(4, 1, 12)
            .simulate(
                PUBLISH
                    + """
          - {at_s: 0, action: watch, devices: 4, source: 1, duration_s: 8}
          - {at_s: 3, action: crash, devices: 1, down_s: 0.3}
        """);

    run.assertPassed();
    assertThat(run.getEvents(HistoryEvent.VideoShow.class)).anyMatch(show -> show.timeMs() > 7_000);
  }

  /** On a few seeds, the flood that announces the new stream misses the viewer. */
  @Test
  void viewerThatMissesTheAnnouncementAfterARestartLearnsItFromAProbe() {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(4, 1, 12)
            .parseScenario(
                PUBLISH
                    + """
          - {at_s: 0, action: watch, devices: 4, source: 1, duration_s: 8}
          - {at_s: 3, action: crash, devices: 1, down_s: 0.3}
        radio: {one_way_share: 0}
        require:
          video_freeze_max_ms: {max: 3000}
        """);

    new SeedSweep(scenario, MeshNode::new).assertLimits(40, 0);
  }

  @Test
  void refusalNamesItsCause() {
    TestRun run =
        new TestVenue()
            .addGuardGrid(3, 1, 12)
            .addGuard(500, 0)
            .simulate(
                PUBLISH
                    + """
          - {at_s: 0, action: watch, devices: 3, source: 2, duration_s: 8}
          - {at_s: 0, action: watch, devices: 4, source: 1, duration_s: 8}
        """);

    run.assertPassed();
    assertThat(
            run.getEvents(HistoryEvent.VideoRefused.class).stream()
                .map(refusal -> refusal.device() + " " + refusal.reason()))
        .containsOnly("3 not_publishing", "4 unreachable");
  }
}
