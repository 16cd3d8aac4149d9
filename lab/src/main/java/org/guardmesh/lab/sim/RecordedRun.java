package org.guardmesh.lab.sim;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.emulator.RadioModel;
import org.guardmesh.lab.airtime.AirtimeProbe;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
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
  private static final long SURVEY_PERIOD_US = 1_000_000;

  /** The settings that are not part of a scenario. */
  public record Options(
      ProcessingDelay processingDelay,
      int threadCount,
      boolean hasDeviceCounters,
      RadioModel.@Nullable Factory<byte[]> radioFactory) {}

  private RecordedRun() {}

  /** Runs and checks {@code scenario}; writes its plain form, history, counters and report. */
  public static CheckResult execute(
      Scenario scenario,
      Protocol.Factory factory,
      Path outputDirectory,
      Options options,
      PrintWriter progress,
      PrintWriter out)
      throws IOException {
    RunProgress runProgress = new RunProgress(scenario, scenario.name(), progress);
    ScenarioWriter.writeScenario(scenario, outputDirectory.resolve("resolved"));
    Checker checker = new Checker(scenario);
    VenueSurvey survey = new VenueSurvey();
    Simulation simulation;
    try (HistoryWriter writer =
            new HistoryWriter(outputDirectory.resolve(HistoryWriter.FILE_NAME));
        BackgroundSink history = new BackgroundSink(writer.andThen(checker))) {
      LocationProbe locations = new LocationProbe(scenario, history);
      simulation =
          new Simulation(
              scenario,
              factory,
              locations,
              options.processingDelay(),
              options.threadCount(),
              options.radioFactory());
      runProgress.start(simulation.getClock());
      scheduleSurvey(scenario, simulation, survey);
      locations.start(simulation);
      AirtimeProbe probe = simulation.startAirtimeProbe();
      simulation.run();
      survey.setAirtimeSplit(probe.getSplit());
    }
    runProgress.printLine(simulation.getClock());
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
}
