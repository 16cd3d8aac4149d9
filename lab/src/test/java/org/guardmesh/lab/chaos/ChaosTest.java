package org.guardmesh.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.scenario.ScenarioWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChaosTest {
  @Test
  void fixedSeedsBreakNoPromise() throws IOException, InterruptedException {
    StringWriter output = new StringWriter();

    int threadCount = Math.min(16, Runtime.getRuntime().availableProcessors());
    boolean isPassed =
        new ChaosCampaign(null, null, threadCount, null, new PrintWriter(output)).runSeeds(1, 16);

    assertThat(isPassed).as(output.toString()).isTrue();
    assertThat(output.toString())
        .contains("alerts saved", "crashes with disk empty", "video frames shown")
        .contains(
            "staff replies: durable", "staff replies: not_durable", "flipped bits in assignments")
        .containsPattern("[1-9][0-9,]*  media: frames of footage audited");
  }

  /** In the campaign of all kinds, seed 10 is a crisis. */
  @Test
  void faultsOfSeedTenBreakNoPromise() throws IOException, InterruptedException {
    StringWriter output = new StringWriter();

    boolean isPassed =
        new ChaosCampaign(SeedKind.FAULTS, null, 1, null, new PrintWriter(output)).runSeeds(10, 1);

    assertThat(isPassed).as(output.toString()).isTrue();
  }

  @Test
  void generatedScenariosAreValidAndReadBackEqual(@TempDir Path directory) throws IOException {
    Set<Class<?>> actionTypes = new HashSet<>();
    for (long seed = 1; seed <= 200; seed++) {
      Profile profile = Profile.values()[(int) seed % 2];
      for (Scenario scenario :
          List.of(
              ChaosScenarios.generateScenario(seed, profile),
              ChaosScenarios.generateCrisis(seed, profile))) {
        scenario.events().forEach(action -> actionTypes.add(action.getClass()));

        assertThat(scenario.devices()).hasSizeBetween(20, 300);
        assertThat(ScenarioReader.readScenario(ScenarioWriter.writeScenario(scenario, directory)))
            .isEqualTo(scenario);
      }
    }

    assertThat(actionTypes)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(Action.class.getDeclaredClasses()).filter(Class::isRecord).toList());
  }
}
