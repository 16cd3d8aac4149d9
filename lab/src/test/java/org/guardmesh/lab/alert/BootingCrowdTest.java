package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;

/** 280 guards in one room restart in a jam, and then know the status of few neighbors. */
class BootingCrowdTest {
  private static final int GUARD_COUNT = 280;

  /** A flood takes 57 to 208 copies, and over 140 on three seeds in ten. */
  @Test
  void agreesOnAssignmentsAndFloodsWithFewCopies() {
    Scenario scenario = SeedSweep.readScenario("regressions/chaos-7002090");

    List<Long> copiesPerFlood =
        SeedSweep.mapSeeds(4, seed -> measureCopiesPerFlood(scenario.withSeed(seed)));

    assertThat(copiesPerFlood)
        .allMatch(count -> count < GUARD_COUNT)
        .anyMatch(count -> count < GUARD_COUNT / 2);
  }

  /** Asserts every promise, and returns the mean count of copies of a flood after the jam. */
  private static long measureCopiesPerFlood(Scenario scenario) {
    TestRun run = new TestRun(scenario, MeshNode::new).runUntil(13);
    long earlierFloodCount = run.getCounter("flood_originated");
    long earlierCopyCount = countCopies(run);

    assertThat(run.finish().checkHistory().violations()).isEmpty();

    long floodCount = run.getCounter("flood_originated") - earlierFloodCount;
    return (countCopies(run) - earlierCopyCount) / floodCount;
  }

  private static long countCopies(TestRun run) {
    return run.getCounter("flood_forwarded") + run.getCounter("flood_backup_sent");
  }
}
