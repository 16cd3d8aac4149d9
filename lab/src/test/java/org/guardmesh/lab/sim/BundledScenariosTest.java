package org.guardmesh.lab.sim;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bundled scenarios that are small enough for the test suite. */
class BundledScenariosTest {
  @ParameterizedTest
  @ValueSource(strings = {"gate", "backlog"})
  void keepsThePromisesAndTheRequiredLimits(String name) {
    Scenario scenario = SeedSweep.readScenario(name);

    new TestRun(scenario, MeshNode::new).finish().assertPassed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pin-beside-emergency"})
  void meetsTheLimitsOfARegressionOnEverySeed(String name) {
    new SeedSweep("regressions/" + name).assertLimits(4, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "overload, 4, video_base_share video_enhancement_share shed_inversion_s talk_grant_share",
    "overload-no-signals, 6, video_base_share video_enhancement_share shed_inversion_s",
    "pinned, 4, video_screen_live_share video_screen_join_max_ms"
  })
  void missesOnlyTheKnownLimitsUnderAJam(String name, int maxMissCount, String metricNames) {
    SeedSweep sweep = new SeedSweep(name);
    String[] metrics = metricNames.split(" ", -1);

    sweep.assertLimits(8, maxMissCount, metrics);
    sweep.expectMiss("row-31", 50, metrics);
  }
}
