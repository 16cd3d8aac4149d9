package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;

/** 280 guards in one room restart in a jam, and then know the status of few neighbors. */
class BootingCrowdTest {
  private static final int GUARD_COUNT = 280;

  @Test
  void agreesOnAssignmentsAndFloodsWithFewCopies() {
    Scenario scenario = SeedSweep.readScenario("regressions/chaos-7002090");
    TestRun run = new TestRun(scenario, MeshNode::new).runUntil(13);
    long earlierFloodCount = run.getCounter("flood_originated");
    long earlierCopyCount = countCopies(run);

    List<CheckResult.Violation> misses =
        AlertDeadlineKnownIssuesTest.assertOnlyMisses(run.finish().checkHistory());

    long floodCount = run.getCounter("flood_originated") - earlierFloodCount;
    assertThat((countCopies(run) - earlierCopyCount) / floodCount).isLessThan(GUARD_COUNT / 2);
    assertThat(misses).isEmpty();
  }

  private static long countCopies(TestRun run) {
    return run.getCounter("flood_forwarded") + run.getCounter("flood_backup_sent");
  }
}
