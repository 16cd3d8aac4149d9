package org.guardmesh.lab.alert;

import java.nio.file.Path;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scenarios, found by chaos, in which alerts were late: a choked cell, a capped relay, a jam and a
 * late suspension.
 */
class ChaosRegressionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"chaos-7499", "chaos-903101", "chaos-920579", "chaos-13000245"})
  void keepsEveryPromise(String name) {
    Scenario scenario =
        ScenarioReader.readScenario(Path.of("../scenarios/regressions", name + ".yaml"));

    new TestRun(scenario, MeshNode::new).finish().assertPassed();
  }
}
