package org.guardmesh.lab.sim;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.SeedSweep.KnownMiss;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
  @ValueSource(strings = {"overload", "overload-no-signals"})
  void missesOnlyTheKnownLimitsUnderAJam(String name) {
    SeedSweep sweep = new SeedSweep(name);

    sweep.assertLimits(
        8,
        3,
        new KnownMiss("row-31", "video_base_share", 0.42, 1),
        new KnownMiss("row-31", "video_enhancement_share", 0.14, 1),
        new KnownMiss("row-32", "shed_inversion_s", 0, 8));
  }

  @Test
  void pinnedFeedMissesOnlyTheKnownLimits() {
    SeedSweep sweep = new SeedSweep("pinned");

    sweep.assertLimits(
        20,
        10,
        new KnownMiss("row-31", "video_screen_live_share", 0.75, 1),
        new KnownMiss("row-31", "video_screen_join_max_ms", 0, 3000));
  }
}
