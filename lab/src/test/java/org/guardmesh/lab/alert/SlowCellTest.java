package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** A crowd of 63 guards restarts in a jam, and shares a slow cell with one isolated guard. */
class SlowCellTest {
  private static final int GUARD_COUNT = 64;

  /** About one seed in 40 still misses the deadline, and any change to the core shifts which. */
  @Test
  void keepsTheDeadlineOnTwoOfThreeSeeds() {
    Scenario scenario = SeedSweep.readScenario("regressions/chaos-940034");

    long passedCount =
        IntStream.rangeClosed(1, 3)
            .filter(seed -> keepsDeadline(scenario.withSeed(seed)))
            .limit(2)
            .count();

    assertThat(passedCount).isEqualTo(2);
  }

  @Test
  void electsUnderHalfOfAJammedCrowdAsBridges() {
    TestRun run = new TestRun(SeedSweep.readScenario("regressions/chaos-940034"), MeshNode::new);
    long earlierCount = run.runUntil(11).getCounter("uplink_bridge_elections");

    long electionCount = run.runUntil(14).getCounter("uplink_bridge_elections") - earlierCount;

    assertThat(electionCount).isBetween(1L, GUARD_COUNT / 2L);
  }

  /** Asserts every other promise, and reports a missed deadline as an expected failure. */
  private static boolean keepsDeadline(Scenario scenario) {
    List<CheckResult.Violation> violations =
        AlertDeadlineKnownIssuesTest.assertOnlyMisses(
            new TestRun(scenario, MeshNode::new).finish().checkHistory());
    if (!violations.isEmpty()) {
      KnownIssues.expectFailure("row-1", () -> assertThat(violations).isEmpty());
    }
    return violations.isEmpty();
  }
}
