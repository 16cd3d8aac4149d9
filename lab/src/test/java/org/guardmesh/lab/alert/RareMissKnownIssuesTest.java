package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Promise;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures of deadlines that are too rare to search for in each run. A change to the core
 * shifts the histories, and a row then needs another seed.
 */
class RareMissKnownIssuesTest {
  @ParameterizedTest
  @CsvSource({
    "row-1, chaos-941100, 5, ALERT_MISSED",
    "row-25, chaos-7004008, 7, ALERT_NOT_SAVED",
    "row-26, chaos-7002090, 32, ALERT_NOT_SAVED",
    "row-27, chaos-7002090, 32, ASSIGNMENT_DIVERGED"
  })
  void missesADeadline(String bugId, String name, int seed, Promise promise) {
    Scenario scenario = SeedSweep.readScenario("regressions/" + name).withSeed(seed);

    List<CheckResult.Violation> violations = AlertDeadlineKnownIssuesTest.listViolations(scenario);

    KnownIssues.expectIntermittentFailure(
        bugId, () -> assertThat(violations).noneMatch(each -> each.promise() == promise));
  }
}
