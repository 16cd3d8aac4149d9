package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** What a viewer gets while it is refused. */
class RefusalKnownIssuesTest {

  @Test
  void endsTheReasonNoAirtimeAfterTheCameraCrashes() {
    Scenario scenario = SeedSweep.readScenario("regressions/stale-refusal");

    OptionalInt failingSeed =
        findSeed(scenario, (run, source) -> isRefused(run, 6, source, 10_000, 15_000));

    assertThat(failingSeed).isEmpty();
  }

  @Test
  void showsNoPreviewDuringALongRefusal() {
    Scenario scenario = SeedSweep.readScenario("regressions/distant-previews");

    OptionalInt failingSeed =
        findSeed(
            scenario,
            (run, source) ->
                isRefused(run, 1001, source, 9_000, 15_000)
                    && run.getEvents(HistoryEvent.PreviewShow.class).stream()
                        .noneMatch(
                            show ->
                                show.device() == 1001
                                    && show.source() == source
                                    && show.timeMs() > 9_000));

    KnownIssues.expectFailure("row-41", () -> assertThat(failingSeed).isEmpty());
  }

  /** Returns the first of 30 seeds on which {@code showsBug} holds for some camera's ID. */
  private static OptionalInt findSeed(Scenario scenario, BiPredicate<TestRun, Integer> showsBug) {
    return IntStream.rangeClosed(1, 30)
        .filter(
            seed -> {
              TestRun run = new TestRun(scenario.withSeed(seed), MeshNode::new).finish();
              return run.getEvents(HistoryEvent.Publish.class).stream()
                  .anyMatch(publish -> showsBug.test(run, publish.device()));
            })
        .findFirst();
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
