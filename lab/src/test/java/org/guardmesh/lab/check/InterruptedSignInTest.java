package org.guardmesh.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.Simulation;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** Expected failure: a full disk and a crash end a sign-in that other devices have. */
class InterruptedSignInTest {
  @Test
  void keepsASignInThatWasNotDurableAtACrash() {
    Scenario scenario = SeedSweep.readScenario("regressions/chaos-16000561");
    Checker checker = new Checker(scenario);
    new Simulation(scenario, MeshNode::new, checker).run();

    List<Promise> broken =
        checker.finish().violations().stream().map(CheckResult.Violation::promise).toList();

    assertThat(broken).isSubsetOf(Promise.ASSIGNMENT_UNDONE);
    KnownIssues.expectFailure("assignment-8", () -> assertThat(broken).isEmpty());
  }
}
