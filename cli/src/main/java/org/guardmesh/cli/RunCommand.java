package org.guardmesh.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.guardmesh.lab.run.Hosts;
import org.guardmesh.lab.run.ProcessRun;
import org.guardmesh.lab.run.RunOptions;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description = "Run a scenario with one process for each device, in real time, and check it.")
final class RunCommand implements Callable<Integer> {

  @Spec private CommandSpec spec;

  @Mixin private ScenarioOptions scenarioOptions;

  @Option(
      names = "--keep-disks",
      description =
          "Boot from the disks that an earlier run left in DIR. Devices, seed, hosts and watch events must be the same.")
  private boolean keepsDisks;

  @Option(
      names = "--hosts",
      paramLabel = "NAME",
      split = ",",
      description =
          "Spread the devices over these hosts. Run the same command on each; the first writes the results.")
  private List<String> hostNames = List.of();

  @Option(names = "--host", paramLabel = "NAME", description = "This machine's name in --hosts.")
  private @Nullable String hostName;

  @Option(
      names = "--port",
      paramLabel = "N",
      description =
          "The first host's TCP port (default: ${DEFAULT-VALUE}). The hosts also use the following ports, one each.")
  private int port = 8600;

  @Option(names = "--dedicated-arbiter", description = "Run no devices on the first host.")
  private boolean isArbiterDedicated;

  @Override
  public Integer call() throws IOException {
    Scenario scenario = scenarioOptions.readScenario();
    if (scenario.events().stream().anyMatch(Action.Simulated.class::isInstance)) {
      throw new InputException(
          "the staff actions, flip_bit, fill_disk and trace_routes work only in guardmesh sim");
    }
    RunOptions options = new RunOptions(parseHosts(), keepsDisks, Map.of(), false);
    boolean isPassed =
        ProcessRun.execute(
            scenario,
            scenarioOptions.getOutputDirectory(),
            options,
            spec.commandLine().getErr(),
            spec.commandLine().getOut());
    return isPassed ? 0 : Main.EXIT_FAILED;
  }

  private Hosts parseHosts() {
    if (hostNames.isEmpty() && hostName == null && !isArbiterDedicated) {
      return Hosts.LOCAL;
    } else if (hostNames.size() < 2) {
      throw new InputException("--hosts must list at least two hosts");
    } else if (Set.copyOf(hostNames).size() < hostNames.size()) {
      throw new InputException("--hosts lists a host twice: " + String.join(",", hostNames));
    } else if (hostName == null || !hostNames.contains(hostName)) {
      throw new InputException(
          "--host must be this machine's name in --hosts: one of " + String.join(", ", hostNames));
    }
    OptionRanges.checkRange("--port", port, 1, OptionRanges.MAX_PORT - hostNames.size() + 1);
    return new Hosts(hostNames, hostNames.indexOf(hostName), port, isArbiterDedicated);
  }
}
