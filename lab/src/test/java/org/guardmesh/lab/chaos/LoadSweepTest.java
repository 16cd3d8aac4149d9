package org.guardmesh.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.guardmesh.lab.scenario.Limit;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.scenario.ScenarioWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadSweepTest {
  @Test
  void limitsEachStepByTheBestOfTheLighterOnes() {
    LoadSweep sweep = new LoadSweep(1, Profile.IDEAL);
    assertThat(sweep.createScenario(1).require()).isEmpty();
    sweep.addResult(Map.of("video_served_feed_count", 6.0, "voice_share", 0.95));
    sweep.addResult(Map.of("video_served_feed_count", 1.0, "voice_share", 0.5));

    Map<String, Limit> limits = sweep.createScenario(8).require();
    assertThat(limits.get("video_served_feed_count").min()).isEqualTo(4);
    assertThat(limits.get("voice_share").min()).isEqualTo(0.85);
  }

  @Test
  void generatesValidScenariosOfWhichSomeCheckTheLossOrder(@TempDir Path directory)
      throws IOException {
    int lossOrderCount = 0;
    for (int seed = 1; seed <= 50; seed++) {
      LoadSweep sweep = new LoadSweep(seed, Profile.values()[seed % 2]);
      sweep.addResult(Map.of("video_served_feed_count", 1.0, "voice_share", 1.0));
      Scenario scenario = sweep.createScenario(sweep.listFeedCounts().get(2));
      assertThat(ScenarioReader.readScenario(ScenarioWriter.writeScenario(scenario, directory)))
          .isEqualTo(scenario);
      lossOrderCount += scenario.require().containsKey("shed_inversion_s") ? 1 : 0;
    }
    assertThat(lossOrderCount).isBetween(10, 40);
  }
}
