package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.check.Promise;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.Simulation;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Expected failures: an alert or its receipts take over 5 s. */
class AlertDeadlineKnownIssuesTest {
  /** Each row has enough seeds to find a miss at half of its measured rate. */
  @ParameterizedTest
  @CsvSource({
    "known-16, large-alert-load-gate, 3, 1",
    "row-21, chaos-2003830, 5, 1",
    "row-21, chaos-13001015, 5, 1",
    "row-21, chaos-13001086, 5, 1",
    "row-23, chaos-2004024, 30, 3",
    "row-25, chaos-7004008, 100, 4",
    "save-1, chaos-16000411, 30, 2",
    "row-1, chaos-8001312, 40, 2",
    "row-1, chaos-13000415, 8, 2",
    "row-1 and row-24, chaos-2001667, 60, 4"
  })
  void missesTheDeadlineOnSomeSeed(String bugId, String name, int seedCount, int threadCount) {
    Scenario scenario = SeedSweep.readScenario("regressions/" + name);

    List<CheckResult.Violation> misses = findFirstMisses(scenario, seedCount, threadCount);

    KnownIssues.expectFailure(bugId, () -> assertThat(misses).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"chaos-18000594", "chaos-18000675"})
  void missesTheDeadlineAfterAPowerLoss(String name) {
    List<CheckResult.Violation> misses = listMisses(SeedSweep.readScenario("regressions/" + name));

    KnownIssues.expectFailure("outage-1", () -> assertThat(misses).isEmpty());
  }

  private static List<CheckResult.Violation> findFirstMisses(
      Scenario scenario, int seedCount, int threadCount) {
    List<CheckResult.Violation> misses = List.of();
    for (int first = 1; first <= seedCount && misses.isEmpty(); first += threadCount) {
      misses =
          IntStream.range(first, first + threadCount)
              .parallel()
              .mapToObj(seed -> listMisses(scenario.withSeed(seed)))
              .flatMap(List::stream)
              .toList();
    }
    return misses;
  }

  private static List<CheckResult.Violation> listMisses(Scenario scenario) {
    Checker checker = new Checker(scenario);
    new Simulation(scenario, MeshNode::new, checker).run();
    return assertOnlyMisses(checker.finish());
  }

  /** Asserts every promise but the deadline, and returns the misses of the deadline. */
  static List<CheckResult.Violation> assertOnlyMisses(CheckResult result) {
    assertThat(result.violations())
        .extracting(CheckResult.Violation::promise)
        .isSubsetOf(Promise.ALERT_MISSED, Promise.ALERT_NOT_SAVED);
    return result.violations();
  }
}
