package org.guardmesh.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.Simulation;
import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;

/** A handheld with a full disk crashes while it amends a sign-in that other devices have. */
class InterruptedSignInTest {
  @Test
  void keepsASignInThatWasNotDurableAtACrash() {
    Scenario scenario = SeedSweep.readScenario("regressions/chaos-16000561");
    Checker checker = new Checker(scenario);
    new Simulation(scenario, MeshNode::new, checker).run();

    assertThat(checker.finish().violations()).isEmpty();
  }
}
