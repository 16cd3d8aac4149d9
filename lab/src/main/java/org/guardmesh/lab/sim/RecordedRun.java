package org.guardmesh.lab.sim;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.emulator.RadioModel;
import org.guardmesh.lab.airtime.AirtimeProbe;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.client.HarnessClock;
import org.guardmesh.lab.history.BackgroundSink;
import org.guardmesh.lab.history.HistoryWriter;
import org.guardmesh.lab.report.RunReport;
import org.guardmesh.lab.report.VenueSurvey;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioWriter;
import org.jspecify.annotations.Nullable;

/** A simulation that shows its progress and writes its results into an output directory. */
public final class RecordedRun {
  private static final long PROGRESS_CHECK_PERIOD_US = 100_000;
  private static final long SURVEY_PERIOD_US = 1_000_000;
  private static final long PROGRESS_INTERVAL_NS = 5_000_000_000L;

  /** The settings that are not part of a scenario. */
  public record Options(
      ProcessingDelay processingDelay,
      int threadCount,
      boolean hasDeviceCounters,
      RadioModel.@Nullable Factory<byte[]> radioFactory) {}

  private final Scenario scenario;
  private final PrintWriter progress;
  private final long startNs = System.nanoTime();
  private long lastProgressNs = startNs;

  private RecordedRun(Scenario scenario, PrintWriter progress) {
    this.scenario = scenario;
    this.progress = progress;
  }

  /** Runs and checks {@code scenario}; writes its plain form, history, counters and report. */
  public static CheckResult execute(
      Scenario scenario,
      Protocol.Factory factory,
      Path outputDirectory,
      Options options,
      PrintWriter progress,
      PrintWriter out)
      throws IOException {
    RecordedRun run = new RecordedRun(scenario, progress);
    ScenarioWriter.writeScenario(scenario, outputDirectory.resolve("resolved"));
    Checker checker = new Checker(scenario);
    VenueSurvey survey = new VenueSurvey();
    Simulation simulation;
    try (HistoryWriter writer =
            new HistoryWriter(outputDirectory.resolve(HistoryWriter.FILE_NAME));
        BackgroundSink history = new BackgroundSink(writer.andThen(checker))) {
      simulation =
          new Simulation(
              scenario,
              factory,
              history,
              options.processingDelay(),
              options.threadCount(),
              options.radioFactory());
      HarnessClock clock = simulation.getClock();
      clock.schedulePeriodically(
          scenario.getStartUs(), PROGRESS_CHECK_PERIOD_US, () -> run.printProgressIfDue(clock));
      scheduleSurvey(scenario, simulation, survey);
      AirtimeProbe probe = simulation.startAirtimeProbe();
      simulation.run();
      survey.setAirtimeSplit(probe.getSplit());
    }
    run.printProgress(simulation.getClock());
    writeJson(outputDirectory.resolve("counters.json"), simulation.getTotalCounters());
    if (options.hasDeviceCounters()) {
      Map<Integer, Map<String, Long>> countersById = new TreeMap<>();
      scenario
          .devices()
          .forEach(each -> countersById.put(each.id(), simulation.getCounters(each.id())));
      writeJson(outputDirectory.resolve("device-counters.json"), countersById);
    }
    CheckResult result = checker.finish();
    RunReport.publish(scenario, result, survey, outputDirectory, out);
    return result;
  }

  /** Makes {@code survey} sample the load and the forwarders each second. */
  public static void scheduleSurvey(Scenario scenario, Simulation simulation, VenueSurvey survey) {
    simulation
        .getClock()
        .schedulePeriodically(
            0,
            SURVEY_PERIOD_US,
            () -> {
              survey.sampleLoad(scenario, simulation.getNetwork());
              for (Device device : scenario.devices()) {
                Protocol node = simulation.findNode(device.id());
                if (node != null) {
                  survey.sampleFeeds(device.id(), node.getVideo().getFeeds());
                }
              }
            });
  }

  private static void writeJson(Path file, Object value) throws IOException {
    new ObjectMapper().writerWithDefaultPrettyPrinter().writeValue(file.toFile(), value);
  }

  private void printProgressIfDue(HarnessClock clock) {
    if (System.nanoTime() - lastProgressNs >= PROGRESS_INTERVAL_NS) {
      printProgress(clock);
    }
  }

  private void printProgress(HarnessClock clock) {
    lastProgressNs = System.nanoTime();
    progress.printf(
        Locale.ROOT,
        "%s: %d devices, simulated time %.1f of %.1f s%s, wall time %.1f s%n",
        scenario.name(),
        scenario.devices().size(),
        clock.getTimeUs() / 1e6,
        scenario.durationS(),
        clock.getTimeUs() < 0 ? " (warm-up)" : "",
        (lastProgressNs - startNs) / 1e9);
    progress.flush();
  }
}
