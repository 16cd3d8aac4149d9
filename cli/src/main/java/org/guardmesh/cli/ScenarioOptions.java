package org.guardmesh.cli;

import java.nio.file.Path;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that {@code sim} and {@code run} share. */
final class ScenarioOptions {
  @Parameters(paramLabel = "SCENARIO", description = "The scenario's YAML file.")
  private Path scenarioFile;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      required = true,
      description = "The directory for the history, the counters and the report.")
  private Path outputDirectory;

  @Option(names = "--seed", paramLabel = "N", description = "Replaces the scenario's seed.")
  private @Nullable Long seed;

  @Mixin private ProfileOption profileOption;

  Scenario readScenario() {
    Scenario scenario = profileOption.readScenario(scenarioFile);
    return seed == null ? scenario : scenario.withSeed(seed);
  }

  Path getOutputDirectory() {
    return outputDirectory;
  }
}
