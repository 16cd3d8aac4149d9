package org.guardmesh.lab.run;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.history.HistoryReader;
import org.guardmesh.lab.history.HistoryWriter;
import org.guardmesh.lab.report.RunReport;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioWriter;

/** A real-process run that shows its progress, and writes and checks its results. */
public final class ProcessRun {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final int WARNING_POLLS_PER_INTERVAL = 20;
  private static final String LOST_HOSTS_DIRECTORY = "with-lost-hosts";

  private ProcessRun() {}

  /**
   * Runs this host's part of {@code scenario}.
   *
   * @return whether the promises and the required limits hold, and the emulator lost no frame; on
   *     another host than the first, which does the checking, always true
   */
  public static boolean execute(
      Scenario scenario,
      Path outputDirectory,
      RunOptions options,
      PrintWriter progress,
      PrintWriter out)
      throws IOException {
    if (!options.hosts().isFirstLocal()) {
      progress.println(
          "Starting this host's nodes. The results appear on "
              + options.hosts().names().get(0)
              + ".");
      try (Cluster cluster = Cluster.launch(scenario, outputDirectory, options, event -> {})) {
        while (!cluster.waitForEnd(PROGRESS_INTERVAL)) {}
      }
      return true;
    }
    ScenarioWriter.writeScenario(scenario, outputDirectory.resolve("resolved"));
    Path historyFile = outputDirectory.resolve(HistoryWriter.FILE_NAME);
    RunResult result;
    List<OverloadWarning> warnings;
    printProgress(scenario, Double.NEGATIVE_INFINITY, options.hosts().names(), progress);
    try (HistoryWriter history = new HistoryWriter(historyFile);
        Cluster cluster = Cluster.launch(scenario, outputDirectory, options, history)) {
      warnings = followRun(scenario, cluster, progress);
      result = cluster.getResult();
    }
    // The check follows the run, because its state would lengthen the arbiter's garbage
    // collections.
    Checker checker = new Checker(scenario);
    HistoryReader.readHistory(historyFile, checker);
    CheckResult check = checker.finish();
    writeMeasurements(result, warnings, outputDirectory);
    RunReport.publish(scenario, check, result.survey(), outputDirectory, out);
    printMeasurements(result, out);
    reportHostLosses(scenario, result.hostLosses(), outputDirectory, out);
    boolean hasDrops = warnings.stream().anyMatch(OverloadWarning::hasLostFrames);
    if (hasDrops) {
      out.println("The emulator's sockets dropped datagrams: this run's results are not valid.");
    }
    return check.isPassed() && !hasDrops && result.brokenLinks().isEmpty();
  }

  /** Prints the progress and each warning until the run ends, and returns the warnings. */
  private static List<OverloadWarning> followRun(
      Scenario scenario, Cluster cluster, PrintWriter progress) throws IOException {
    List<OverloadWarning> warnings = new ArrayList<>();
    for (int pollCount = 1; ; pollCount++) {
      boolean hasEnded =
          cluster.waitForEnd(PROGRESS_INTERVAL.dividedBy(WARNING_POLLS_PER_INTERVAL));
      for (OverloadWarning warning : cluster.takeWarnings()) {
        progress.println("Warning: " + warning.text());
        warnings.add(warning);
      }
      if (hasEnded) {
        return warnings;
      }
      if (pollCount % WARNING_POLLS_PER_INTERVAL == 0) {
        printProgress(scenario, cluster.getTimeS(), cluster.listPendingHosts(), progress);
      }
    }
  }

  /** Prints the lag and the nodes' usage, and says so if the timings are not valid. */
  private static void printMeasurements(RunResult result, PrintWriter out) {
    if (result.usages().isEmpty()) {
      return; // Every host was lost, with its measurements.
    }
    out.println("Emulator lag, p50 / p99 / max: " + formatLag(result.lag()));
    if (result.clockErrorMs() > 0) {
      out.println("Transit between the hosts: " + formatLag(result.transit()));
      // A lost host takes its count with it.
      if (result.hostLosses().isEmpty()) {
        out.println(
            String.format(
                Locale.ROOT,
                "Radio receptions: %,d, against %,d in one model of all frames",
                result.receptionCount(),
                result.replayedReceptionCount()));
      }
      out.println(
          String.format(
              Locale.ROOT,
              "History clock: every host within %.2f ms of the first",
              result.clockErrorMs()));
    }
    DoubleSummaryStatistics cpu =
        result.usages().stream().mapToDouble(ProcessUsage::cpuShare).summaryStatistics();
    DoubleSummaryStatistics memory =
        result.usages().stream().mapToDouble(ProcessUsage::memoryMb).summaryStatistics();

    out.println(
        String.format(
            Locale.ROOT,
            "Each node, mean / max: %.1f%% / %.1f%% of a core, %.0f / %.0f MB",
            100 * cpu.getAverage(),
            100 * cpu.getMax(),
            memory.getAverage(),
            memory.getMax()));
    if (result.modelLag().maxMs() > OverloadMonitor.MAX_STALL_MS) {
      out.println(
          String.format(
              Locale.ROOT,
              "The emulator stalled for %.0f ms, which can break a promise that has a time limit.",
              result.modelLag().maxMs()));
    }
    List<String> throttledHosts = listHosts(result, RunResult.HostLoad::isThrottled);
    if (!throttledHosts.isEmpty()) {
      out.println(
          "A hypervisor withheld half of a second's CPU time from "
              + String.join(", ", throttledHosts)
              + ", which can freeze their viewers: replace these hosts.");
    }
    List<String> saturatedHosts = listHosts(result, RunResult.HostLoad::isSaturated);
    if (!saturatedHosts.isEmpty()) {
      out.println(
          "The cores of "
              + String.join(", ", saturatedHosts)
              + " were saturated for at least a second, which delays the nodes: use more hosts.");
    }
    if (!result.brokenLinks().isEmpty()) {
      out.println(
          "Frames were lost with the connection from "
              + String.join(", ", result.brokenLinks())
              + ": this run's results are not valid.");
    }
    if (result.lastStartS() > 0) {
      out.println(
          String.format(
              Locale.ROOT,
              "The last node started %.1f s after time 0: raise warmup_s, or use larger hosts.",
              result.lastStartS()));
    }
    if (!result.hasKeptRealTime()) {
      out.println(
          String.format(
              Locale.ROOT,
              "The p99 lag is over %.0f ms: the hosts are too small or too busy, and this run's timings are not valid.",
              RunResult.MAX_P99_LAG_MS));
    }
  }

  private static List<String> listHosts(RunResult result, Predicate<RunResult.HostLoad> filter) {
    return result.loadsByHost().entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static void printProgress(
      Scenario scenario, double timeS, List<String> pendingHosts, PrintWriter progress) {
    String state =
        Double.isInfinite(timeS)
            ? "starting on " + String.join(", ", pendingHosts)
            : String.format(
                Locale.ROOT,
                "time %.0f of %.0f s%s",
                Math.min(timeS, scenario.durationS()),
                scenario.durationS(),
                timeS < 0 ? " (warm-up)" : "");
    progress.println(
        String.format(
            Locale.ROOT,
            "%s: %d processes, %s",
            scenario.name(),
            scenario.devices().size(),
            state));
  }

  private static void writeMeasurements(
      RunResult result, List<OverloadWarning> warnings, Path outputDirectory) throws IOException {
    Map<String, Object> harness = new LinkedHashMap<>();
    harness.put("kept_real_time", result.hasKeptRealTime());
    harness.put("lag", result.lag());
    harness.put("model_lag", result.modelLag());
    harness.put("lag_by_host", result.lagsByHost());
    harness.put("load_by_host", result.loadsByHost());
    harness.put("transit", result.transit());
    harness.put("receptions", result.receptionCount());
    harness.put("replayed_receptions", result.replayedReceptionCount());
    harness.put("broken_links", result.brokenLinks());
    harness.put("warnings", warnings);
    harness.put("clock_error_ms", result.clockErrorMs());
    harness.put("last_start_s", result.lastStartS());
    harness.put("lost_hosts", result.hostLosses());
    harness.put("processes", result.usages());
    ObjectWriter writer =
        new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .writerWithDefaultPrettyPrinter();
    writer.writeValue(outputDirectory.resolve("harness.json").toFile(), harness);
    writer.writeValue(outputDirectory.resolve("counters.json").toFile(), result.counters());
  }

  /** Writes the scenario with each loss as a crash, so that the other devices can be checked. */
  private static void reportHostLosses(
      Scenario scenario, List<RunResult.HostLoss> losses, Path outputDirectory, PrintWriter out)
      throws IOException {
    if (losses.isEmpty()) {
      return;
    }
    List<Action> events = new ArrayList<>(scenario.events());
    Map<String, Integer> deviceCountsByHost = new LinkedHashMap<>();
    for (RunResult.HostLoss loss : losses) {
      deviceCountsByHost.merge(loss.host(), loss.devices().ids().size(), Integer::sum);
      events.add(new Action.Crash(loss.timeS(), loss.devices(), null, Disk.KEEP));
    }
    deviceCountsByHost.forEach(
        (host, count) -> out.println("Lost host " + host + " with " + count + " devices"));
    Path file =
        ScenarioWriter.writeScenario(
            scenario.withEvents(events), outputDirectory.resolve(LOST_HOSTS_DIRECTORY));
    out.println(
        "To check the rest: guardmesh check "
            + file
            + " "
            + outputDirectory.resolve(HistoryWriter.FILE_NAME));
  }

  private static String formatLag(RunResult.Lag lag) {
    return String.format(
        Locale.ROOT, "%.1f / %.1f / %.1f ms", lag.p50Ms(), lag.p99Ms(), lag.maxMs());
  }
}
