package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.check.Promise;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.Simulation;
import org.guardmesh.lab.testing.FailureRate;
import org.guardmesh.lab.testing.SeedSearch;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Scenarios in which an alert or its receipts can take over 5 s. */
class AlertDeadlineKnownIssuesTest {
  static Stream<Arguments> listScenarios() {
    return Stream.of(
        arguments("known-16", "large-alert-load-gate"),
        arguments("outage-1", "chaos-18000594"),
        arguments("outage-1", "chaos-18000675"),
        arguments("row-1", "chaos-8001312"),
        arguments("row-1", "chaos-13000415"),
        arguments("row-1 and row-24", "chaos-2001667"),
        arguments("row-21", "chaos-2003830"),
        arguments("row-21", "chaos-13001015"),
        arguments("row-21", "chaos-13001086"),
        arguments("row-23", "chaos-2004024"),
        arguments("row-25", "chaos-7004008"),
        arguments("save-1", "chaos-16000411"));
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void keepsEveryOtherPromise(String bugId, String name) {
    List<CheckResult.Violation> misses = listMisses(SeedSweep.readScenario("regressions/" + name));

    KnownIssues.expectIntermittentFailure(bugId, () -> assertThat(misses).isEmpty());
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  @SeedSearch
  void measureMissedDeadlines(String bugId, String name) {
    Scenario scenario = SeedSweep.readScenario("regressions/" + name);

    FailureRate.printRate(
        bugId, "late alert in " + name, 30, seed -> !listMisses(scenario.withSeed(seed)).isEmpty());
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
