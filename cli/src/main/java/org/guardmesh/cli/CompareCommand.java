package org.guardmesh.cli;

import java.nio.file.Path;
import java.util.List;
import org.guardmesh.lab.baseline.Protocols;
import org.guardmesh.lab.compare.Comparison;
import org.guardmesh.lab.compare.Experiment.Measure;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "compare",
    description = "Simulate guardmesh and the baselines on the same scenarios, and print a table.",
    subcommands = CompareDaemonCommand.class)
final class CompareCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Mixin private ProfileOption profileOption;

  @Option(
      names = "--protocol",
      paramLabel = "NAME",
      description =
          "A row, such as guardmesh or olsr:hello_ms=250. Repeatable; the default is all.")
  private List<String> protocols = Protocols.listNames();

  @Option(
      names = "--measure",
      paramLabel = "NAME",
      split = ",",
      description =
          "Some of join, incidents, feeds, served, surge, idle and alert; the default is all.")
  private List<Measure> measures = List.of(Measure.values());

  @Option(
      names = "--offered",
      paramLabel = "N",
      split = ",",
      description = "The numbers of cameras for the measure served (default: 4,12,24).")
  private List<Integer> offeredCounts = List.of(4, 12, 24);

  @Option(names = "--seed", paramLabel = "N", split = ",", description = "The seeds (default: 1).")
  private List<Long> seeds = List.of(1L);

  @Option(
      names = "--scenarios",
      paramLabel = "DIR",
      description = "The directory of the scenario files (default: ${DEFAULT-VALUE}).")
  private Path scenarioDirectory = Path.of("scenarios");

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "The simulations that run at once (default: ${DEFAULT-VALUE}).")
  private int jobCount = 2;

  @Override
  public void run() {
    OptionRanges.checkMinimum("--jobs", jobCount, 1);
    new Comparison(
            name -> profileOption.readScenario(scenarioDirectory.resolve(name)),
            protocols,
            measures,
            offeredCounts,
            seeds)
        .printTable(jobCount, spec.commandLine().getOut());
  }
}
