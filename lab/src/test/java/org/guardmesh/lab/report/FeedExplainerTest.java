package org.guardmesh.lab.report;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.check.TestHistory;
import org.guardmesh.lab.history.HistoryEvent.Components;
import org.guardmesh.lab.history.HistoryEvent.Pause;
import org.guardmesh.lab.history.HistoryEvent.Resume;
import org.guardmesh.lab.history.HistoryEvent.VideoRefused;
import org.guardmesh.lab.history.HistoryEvent.Watch;
import org.guardmesh.lab.report.Interruption.Cause;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.RecordedRun;
import org.guardmesh.lab.sim.Simulation;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

class FeedExplainerTest {
  /** Guards 2 and 3 lose the video from 0.975 s to 3 s. Screen 5 keeps it. */
  private static TestHistory createFreeze(String... yamlLines) {
    TestHistory history = new TestHistory(yamlLines).publishVideo();
    for (int guard : List.of(2, 3)) {
      history
          .add(new Watch(0, guard, 1))
          .showVideo(guard, 0, 40, 1, 0)
          .showVideo(guard, 120, 200, 1, 0);
    }
    return history.add(new Watch(0, 5, 1)).showVideo(5, 0, 200, 1, 0);
  }

  private static Interruption explainOnly(TestHistory history) {
    List<Interruption> interruptions =
        new FeedExplainer(history.scenario, new VenueSurvey())
            .listInterruptions(history.check().feeds().get(0));
    assertThat(interruptions).hasSize(1);
    return interruptions.get(0);
  }

  @Test
  void groupsViewersThatFreezeTogetherAndInventsNoCause() {
    Interruption interruption = explainOnly(createFreeze());

    assertThat(interruption.viewers()).containsExactly(2, 3);
    assertThat(interruption.atScreens()).isFalse();
    assertThat(interruption.startS()).isEqualTo(0.975);
    assertThat(interruption.durationS()).isEqualTo(2.025);
    assertThat(interruption.cause()).isEqualTo(Cause.UNKNOWN);
    assertThat(FeedTotals.sumFeeds(createFreeze().check().feeds()).formatLine())
        .isEqualTo("Feeds served: 0 of 1. Failed viewers: 2 of 3.");
  }

  @Test
  void waitExcludesTheViewersOwnPause() {
    TestHistory history = createFreeze();
    List.of(2, 3).forEach(guard -> history.add(new Pause(1000, guard), new Resume(2000, guard)));

    assertThat(explainOnly(history).durationS()).isEqualTo(1.025);
  }

  @Test
  void namesTheRefusalThatStoodLongest() {
    Interruption interruption =
        explainOnly(
            createFreeze()
                .add(
                    new VideoRefused(1200, 2, 1, "unreachable"),
                    new VideoRefused(1400, 2, 1, "no_airtime"),
                    new VideoRefused(2900, 2, 1, "waiting_for_keyframe")));

    assertThat(interruption.cause()).isEqualTo(Cause.REFUSED);
    assertThat(interruption.refusals()).isEqualTo(Map.of("no_airtime", 1));
  }

  @Test
  void blamesOnlyAJamThatCoversThePathAtTheTime() {
    String jam =
        "- {at_s: %d, action: jam, x_m: %d, y_m: 0, radius_m: 5, share: 0.8, duration_s: 2}";
    Interruption interruption =
        explainOnly(
            createFreeze(
                "events:", jam.formatted(1, 20), jam.formatted(1, 90), jam.formatted(2, 10)));

    assertThat(interruption.cause()).isEqualTo(Cause.FAULT);
    assertThat(interruption.faults()).containsExactly("1.0 s: 80% jam at (20, 0)");
  }

  @Test
  void blamesARestartBesideThePathButNotThatDevicesCrash() {
    TestHistory history = createFreeze("events: [{at_s: 0, action: crash, devices: 4, down_s: 1}]");

    assertThat(explainOnly(history).faults())
        .containsExactly("1.0 s: restart of device 4 at (30, 0)");
  }

  @Test
  void reportsAMissingPathAlthoughTheMetricsExcuseIt() {
    TestHistory history =
        createFreeze()
            .add(new Components(1000, List.of(List.of(2, 3))), new Components(2900, List.of()));

    assertThat(explainOnly(history).cause()).isEqualTo(Cause.DISCONNECTED);
  }

  @Test
  void isolatedCameraIsOfferedAndNotServed() {
    TestHistory history =
        new TestHistory()
            .publishVideo()
            .add(new Components(0, List.of(List.of(1))), new Watch(0, 5, 1));

    assertThat(FeedTotals.sumFeeds(history.check().feeds()).formatLine())
        .isEqualTo(
            "Feeds served: 0 of 1. Failed viewers: 0 of 0, and 1 more without a path to the camera.");
  }

  @Test
  void findsAJamOnAForwarderFarFromCameraAndViewer() {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(7, 1, 18)
            .parseScenario(
                """
                seed: 1
                warmup_s: 10
                duration_s: 10
                events:
                  - {at_s: 0, action: publish, devices: 1, duration_s: 10}
                  - {at_s: 0, action: watch, devices: 7, source: 1, duration_s: 10}
                  - {at_s: 5, action: jam, x_m: 54, y_m: 0, radius_m: 5, share: 1, duration_s: 2}
                """);
    Checker checker = new Checker(scenario);
    VenueSurvey survey = new VenueSurvey();
    Simulation simulation = new Simulation(scenario, MeshNode::new, checker);
    RecordedRun.scheduleSurvey(scenario, simulation, survey);
    simulation.run();
    CheckResult result = checker.finish();

    assertThat(new FeedExplainer(scenario, survey).listInterruptions(result.feeds().get(0)))
        .anySatisfy(
            interruption -> {
              assertThat(interruption.faults()).containsExactly("5.0 s: 100% jam at (54, 0)");
              assertThat(requireNonNull(interruption.busiestRadio()).busyShare()).isPositive();
            });
  }
}
