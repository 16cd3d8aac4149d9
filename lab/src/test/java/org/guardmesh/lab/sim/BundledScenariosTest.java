package org.guardmesh.lab.sim;

import java.nio.file.Path;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bundled scenarios that are small enough for the test suite. */
class BundledScenariosTest {
  @ParameterizedTest
  @ValueSource(strings = {"gate", "backlog", "overload", "overload-no-signals", "pinned"})
  void keepsThePromisesAndTheRequiredLimits(String name) {
    Scenario scenario = ScenarioReader.readScenario(Path.of("../scenarios", name + ".yaml"));

    new TestRun(scenario, MeshNode::new).finish().assertPassed();
  }
}
