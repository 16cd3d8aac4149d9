package org.guardmesh.cli;

import java.nio.file.Path;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that runs scenario files on another profile. */
final class ProfileOption {
  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description =
          "ideal or field. A scenario of the other profile gets this one's default radio.")
  private @Nullable Profile profile;

  Scenario readScenario(Path file) {
    return applyProfile(ScenarioReader.readScenario(file));
  }

  Scenario applyProfile(Scenario scenario) {
    return profile == null || profile == scenario.getProfile()
        ? scenario
        : scenario.withRadio(profile.getDefaults());
  }
}
