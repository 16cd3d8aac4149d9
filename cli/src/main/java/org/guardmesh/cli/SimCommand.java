package org.guardmesh.cli;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.OperatingSystemMXBean;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.guardmesh.emulator.RadioModel;
import org.guardmesh.lab.baseline.Protocols;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.ProcessingDelay;
import org.guardmesh.lab.sim.RecordedRun;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "sim",
    description = "Run a scenario with every node in this JVM, in virtual time, and check it.")
public final class SimCommand implements Callable<Integer> {
  private static final double MAX_DELAY_MS = 1000;
  private static final int MAX_THREADS = 64;
  private static final int MAX_DEFAULT_THREADS = 16;
  private static final int MIN_DEVICES_PER_THREAD = 150;

  @Spec private CommandSpec spec;

  @Mixin private ScenarioOptions scenarioOptions;

  @Option(
      names = "--protocol",
      paramLabel = "NAME",
      description = "guardmesh (the default), or a baseline: flood, olsr, batman or smf.")
  private String protocolName = "guardmesh";

  @Option(names = "--device-counters", description = "Also write each device's counters.")
  private boolean hasDeviceCounters;

  @Option(
      names = "--processing-delay-ms",
      paramLabel = "MS",
      description =
          "From a datagram's arrival until the node sees it (default: 0.2, or 0.5 on the field profile).")
  private @Nullable Double processingDelayMs;

  @Option(
      names = "--processing-jitter-ms",
      paramLabel = "MS",
      description =
          "The mean of an exponential time that is added to that delay (default: 0, or 1 on the field profile).")
  private @Nullable Double processingJitterMs;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description =
          "Threads that run nodes; the history is the same for any count (default: by venue size and idle cores).")
  private @Nullable Integer threadCount;

  private final @Nullable Function<Scenario, RadioModel.Factory<byte[]>> radioSelector;

  SimCommand() {
    radioSelector = null;
  }

  /** Creates a command that runs each scenario on the radio model from {@code radioSelector}. */
  public SimCommand(Function<Scenario, RadioModel.Factory<byte[]>> radioSelector) {
    this.radioSelector = radioSelector;
  }

  @Override
  public Integer call() throws IOException {
    Scenario scenario = scenarioOptions.readScenario();
    CheckResult result =
        HeapLimit.runWithinHeap(
            scenario,
            () ->
                RecordedRun.execute(
                    scenario,
                    Protocols.getFactory(protocolName),
                    scenarioOptions.getOutputDirectory(),
                    createOptions(scenario),
                    spec.commandLine().getErr(),
                    spec.commandLine().getOut()));
    return result.isPassed() ? 0 : Main.EXIT_FAILED;
  }

  private RecordedRun.Options createOptions(Scenario scenario) {
    ProcessingDelay defaults = ProcessingDelay.of(scenario.getProfile());
    double delayMs = processingDelayMs == null ? defaults.fixedUs() / 1000.0 : processingDelayMs;
    double jitterMs =
        processingJitterMs == null ? defaults.jitterUs() / 1000.0 : processingJitterMs;
    OptionRanges.checkRange(
        "--processing-delay-ms", delayMs, ProcessingDelay.MIN_FIXED_US / 1000.0, MAX_DELAY_MS);
    OptionRanges.checkRange("--processing-jitter-ms", jitterMs, 0.0, MAX_DELAY_MS);
    int threads = threadCount == null ? chooseThreadCount(scenario) : threadCount;
    OptionRanges.checkRange("--threads", threads, 1, MAX_THREADS);
    return new RecordedRun.Options(
        new ProcessingDelay(Math.round(delayMs * 1000), Math.round(jitterMs * 1000)),
        threads,
        hasDeviceCounters,
        radioSelector == null ? null : radioSelector.apply(scenario));
  }

  /** A thread gains time only if it has an idle core and enough devices. */
  static int chooseThreadCount(Scenario scenario) {
    OperatingSystemMXBean system = ManagementFactory.getOperatingSystemMXBean();
    int idleCoreCount =
        (int) (system.getAvailableProcessors() - Math.max(system.getSystemLoadAverage(), 0));
    int usefulCount =
        Math.min(scenario.devices().size() / MIN_DEVICES_PER_THREAD, MAX_DEFAULT_THREADS);
    return Math.max(1, Math.min(usefulCount, idleCoreCount / 2));
  }
}
