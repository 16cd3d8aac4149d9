package org.guardmesh.lab.chaos;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.history.HistoryWriter;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioWriter;
import org.guardmesh.lab.sim.Simulation;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failures one line for each broken promise, or the stack trace of an exception in a node
 * @param totals the faults that were injected and the results that were checked, by name
 */
public record ChaosRun(long seed, List<String> failures, Map<String, Long> totals) {
  /**
   * Simulates and checks the scenario of {@code seed}.
   *
   * @param outputDirectory receives the scenario and the history, if present
   */
  public static ChaosRun execute(long seed, Profile profile, @Nullable Path outputDirectory)
      throws IOException {
    Scenario scenario = ChaosScenarios.generateScenario(seed, profile);
    if (outputDirectory == null) {
      return simulate(scenario, event -> {});
    }
    ScenarioWriter.writeScenario(scenario, outputDirectory);
    try (HistoryWriter writer =
        new HistoryWriter(outputDirectory.resolve(HistoryWriter.FILE_NAME))) {
      return simulate(scenario, writer);
    }
  }

  private static ChaosRun simulate(Scenario scenario, HistorySink writer) {
    Checker checker = new Checker(scenario);
    Map<String, Long> totals = new TreeMap<>();
    Consumer<String> counter = name -> totals.merge(name, 1L, Long::sum);
    totals.put("devices", (long) scenario.devices().size());
    scenario.events().forEach(action -> getFaultName(scenario, action).ifPresent(counter));
    HistorySink tally = event -> getEventName(event).ifPresent(counter);
    List<String> failures = new ArrayList<>();
    try {
      DiskAudit audit = new DiskAudit();
      HistorySink history = writer.andThen(checker).andThen(audit).andThen(tally);
      new Simulation(scenario, audit.observeDisks(MeshNode::new), history).run();
      List<String> unsynced = audit.getViolations();
      if (!unsynced.isEmpty()) {
        failures.add("alert_saved_unsynced x" + unsynced.size() + ": " + unsynced.get(0));
      }
      for (CheckResult.Violation violation : checker.finish().violations()) {
        failures.add(
            violation.promise().getName()
                + " x"
                + violation.count()
                + ": "
                + violation.examples().get(0));
      }
    } catch (UncheckedIOException e) {
      throw e;
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      StringWriter trace = new StringWriter();
      e.printStackTrace(new PrintWriter(trace));
      failures.add(trace.toString().strip());
    }
    return new ChaosRun(scenario.seed(), failures, totals);
  }

  /** Names the faults that leave no event of their own in the history. */
  private static Optional<String> getFaultName(Scenario scenario, Action action) {
    if (action instanceof Action.Crash crash
        && crash.devices().ids().size() == scenario.devices().size()) {
      return Optional.of("faults: power losses of every device");
    } else if (action instanceof Action.Partition partition) {
      return Optional.of(partition.oneWay() ? "faults: one-way partitions" : "faults: partitions");
    } else if (action instanceof Action.NetworkChange || action instanceof Action.Clock) {
      String name = action.getClass().getSimpleName().toLowerCase(Locale.ROOT);
      return Optional.of("faults: " + name + " actions");
    }
    return Optional.empty();
  }

  private static Optional<String> getEventName(HistoryEvent event) {
    if (event instanceof HistoryEvent.VoicePlay) {
      return Optional.of("media: voice frames played");
    } else if (event instanceof HistoryEvent.VideoShow) {
      return Optional.of("media: video frames shown");
    } else if (event instanceof HistoryEvent.AlertShow) {
      return Optional.of("alerts shown");
    } else if (event instanceof HistoryEvent.AlertSend) {
      return Optional.of("alerts sent");
    } else if (event instanceof HistoryEvent.AlertSaved) {
      return Optional.of("alerts saved");
    } else if (event instanceof HistoryEvent.Pause) {
      return Optional.of("faults: pauses");
    } else if (event instanceof HistoryEvent.Crash crash) {
      return Optional.of(
          "faults: crashes with disk " + crash.disk().name().toLowerCase(Locale.ROOT));
    }
    return Optional.empty();
  }
}
