package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiPredicate;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.FailureRate;
import org.guardmesh.lab.testing.SeedSearch;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;

/** What a viewer gets while it is refused. */
class RefusalKnownIssuesTest {

  private static final int SEED_COUNT = 30;

  @Test
  void endsTheReasonNoAirtimeAfterTheCameraCrashes() {
    Scenario scenario = SeedSweep.readScenario("regressions/stale-refusal");

    List<Boolean> isRefusalStale =
        SeedSweep.mapSeeds(
            SEED_COUNT,
            seed ->
                holdsForSomeCamera(
                    scenario.withSeed(seed),
                    (run, source) -> isRefused(run, 6, source, 10_000, 15_000)));

    assertThat(isRefusalStale).containsOnly(false);
  }

  @Test
  @SeedSearch
  void measureLongRefusalsWithoutAPreview() {
    Scenario scenario = SeedSweep.readScenario("regressions/distant-previews");

    FailureRate.printRate(
        "row-41",
        "no preview in distant-previews",
        SEED_COUNT,
        seed ->
            holdsForSomeCamera(
                scenario.withSeed(seed), RefusalKnownIssuesTest::isRefusedWithoutPreview));
  }

  private static boolean isRefusedWithoutPreview(TestRun run, int source) {
    return isRefused(run, 1001, source, 9_000, 15_000)
        && run.getEvents(HistoryEvent.PreviewShow.class).stream()
            .noneMatch(
                show -> show.device() == 1001 && show.source() == source && show.timeMs() > 9_000);
  }

  /** Runs {@code scenario}, and returns whether {@code showsBug} holds for some camera's ID. */
  private static boolean holdsForSomeCamera(
      Scenario scenario, BiPredicate<TestRun, Integer> showsBug) {
    TestRun run = new TestRun(scenario, MeshNode::new).finish();
    return run.getEvents(HistoryEvent.Publish.class).stream()
        .anyMatch(publish -> showsBug.test(run, publish.device()));
  }

  /** Returns whether {@code no_airtime} stands from {@code startMs} to {@code endMs}. */
  private static boolean isRefused(TestRun run, int viewer, int source, int startMs, int endMs) {
    boolean isRefused = false;
    for (HistoryEvent event : run.getHistory()) {
      if (event.timeMs() > endMs) {
        break;
      }
      if (event instanceof HistoryEvent.VideoRefused refusal
          && refusal.device() == viewer
          && refusal.source() == source) {
        isRefused = refusal.reason().equals("no_airtime") && refusal.timeMs() <= startMs;
      } else if (event instanceof HistoryEvent.VideoShow show
          && show.device() == viewer
          && show.source() == source) {
        isRefused = false;
      }
    }
    return isRefused;
  }
}
