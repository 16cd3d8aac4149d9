package org.guardmesh.lab.alert;

import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Promise;
import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Expected failures: an alert or its receipts take over 5 s. */
class AlertDeadlineKnownIssuesTest {
  @ParameterizedTest
  @CsvSource({"row-1, chaos-940034, 20", "row-21, chaos-2003830, 5", "row-24, chaos-2001667, 20"})
  void missesTheDeadlineOnSomeSeed(String bugId, String name, int seedCount) {
    new SeedSweep("regressions/" + name)
        .expectFailure(bugId, seedCount, AlertDeadlineKnownIssuesTest::missesDeadline);
  }

  private static boolean missesDeadline(CheckResult result) {
    return result.violations().stream()
        .map(CheckResult.Violation::promise)
        .anyMatch(promise -> promise == Promise.ALERT_MISSED || promise == Promise.ALERT_NOT_SAVED);
  }
}
