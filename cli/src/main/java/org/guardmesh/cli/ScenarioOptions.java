package org.guardmesh.cli;

import java.nio.file.Path;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.node.input.InputException;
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

  @Option(
      names = "--recorder",
      paramLabel = "ID",
      description = "Makes this screen the scenario's recorder.")
  private @Nullable Integer recorder;

  @Option(
      names = "--devices",
      paramLabel = "FILE",
      description = "Replaces the scenario's device file, such as with the one that plan writes.")
  private @Nullable Path devicesFile;

  Scenario readScenario() {
    Scenario scenario =
        profileOption.applyProfile(ScenarioReader.readScenario(scenarioFile, devicesFile));
    if (recorder != null) {
      int recorderId = recorder;
      if (scenario.devices().stream()
          .noneMatch(device -> device.id() == recorderId && device.role() == Role.SCREEN)) {
        throw new InputException(
            "--recorder: device " + recorderId + " is not a screen of the scenario");
      }
      scenario = scenario.withRecorders(DeviceIds.of(recorderId));
    }
    return seed == null ? scenario : scenario.withSeed(seed);
  }

  Path getOutputDirectory() {
    return outputDirectory;
  }
}
