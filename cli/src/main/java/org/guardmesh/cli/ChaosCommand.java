package org.guardmesh.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.guardmesh.lab.chaos.ChaosCampaign;
import org.guardmesh.lab.chaos.SeedKind;
import org.guardmesh.lab.scenario.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "chaos",
    description = "Simulate random venues, workloads and faults, and check every promise.")
final class ChaosCommand implements Callable<Integer> {
  private static final int MAX_THREADS = 1024;

  @Spec private CommandSpec spec;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: 1).")
  private long firstSeed = 1;

  @Option(names = "--seeds", paramLabel = "COUNT", description = "How many seeds (default: 100).")
  private int seedCount = 100;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "How many seeds run at once (default: the number of cores).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Write each seed's scenario and history to DIR/seed-N.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = "ideal or field (default: each seed draws one).")
  private @Nullable Profile profile;

  @Option(
      names = "--kind",
      paramLabel = "NAME",
      description =
          "faults; crisis, for mass emergencies beside faults; or load, for a sweep that checks the loss order and the absence of collapse (default: one crisis and one load in 20 seeds).")
  private @Nullable SeedKind kind;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OptionRanges.checkMinimum("--seeds", seedCount, 1);
    OptionRanges.checkRange("--threads", threadCount, 1, MAX_THREADS);
    ChaosCampaign campaign =
        new ChaosCampaign(kind, profile, threadCount, outputDirectory, spec.commandLine().getOut());
    return campaign.runSeeds(firstSeed, seedCount) ? 0 : Main.EXIT_FAILED;
  }
}
