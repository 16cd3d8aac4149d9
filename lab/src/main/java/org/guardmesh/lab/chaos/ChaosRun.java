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
import org.guardmesh.lab.scenario.Limit;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioWriter;
import org.guardmesh.lab.sim.FootageAudit;
import org.guardmesh.lab.sim.Simulation;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failures one line for each broken promise or limit, or the stack trace of an exception in
 *     a node
 * @param totals the faults that were injected and the results that were checked, by name
 */
public record ChaosRun(long seed, List<String> failures, Map<String, Long> totals) {
  /**
   * Simulates and checks the scenario of {@code seed}.
   *
   * @param outputDirectory receives the scenario and the history, if present
   */
  public static ChaosRun execute(
      long seed, SeedKind kind, Profile profile, @Nullable Path outputDirectory)
      throws IOException {
    ChaosRun run = new ChaosRun(seed, new ArrayList<>(), new TreeMap<>());
    run.totals.put(
        ("seeds: " + kind + " on the " + profile + " profile").toLowerCase(Locale.ROOT), 1L);
    if (kind == SeedKind.FAULTS) {
      run.checkScenario(ChaosScenarios.generateScenario(seed, profile), outputDirectory);
      return run;
    }
    if (kind == SeedKind.CRISIS) {
      run.checkScenario(ChaosScenarios.generateCrisis(seed, profile), outputDirectory);
      return run;
    }
    LoadSweep sweep = new LoadSweep(seed, profile);
    for (int feedCount : sweep.listFeedCounts()) {
      Path directory =
          outputDirectory == null ? null : outputDirectory.resolve("feeds-" + feedCount);
      sweep.addResult(run.checkScenario(sweep.createScenario(feedCount), directory));
    }
    return run;
  }

  /** Adds the failures and totals of {@code scenario}, and returns its metrics. */
  private Map<String, Double> checkScenario(Scenario scenario, @Nullable Path outputDirectory)
      throws IOException {
    if (outputDirectory == null) {
      return simulate(scenario, event -> {});
    }
    ScenarioWriter.writeScenario(scenario, outputDirectory);
    try (HistoryWriter writer =
        new HistoryWriter(outputDirectory.resolve(HistoryWriter.FILE_NAME))) {
      return simulate(scenario, writer);
    }
  }

  private Map<String, Double> simulate(Scenario scenario, HistorySink writer) {
    Checker checker = new Checker(scenario);
    Consumer<String> counter = name -> totals.merge(name, 1L, Long::sum);
    totals.put("devices", (long) scenario.devices().size());
    scenario.events().forEach(action -> getFaultName(scenario, action).ifPresent(counter));
    HistorySink tally = event -> getEventName(event).ifPresent(counter);

    try {
      DiskAudit audit = new DiskAudit();
      HistorySink history = writer.andThen(checker).andThen(audit).andThen(tally);
      Simulation simulation = new Simulation(scenario, audit.observeDisks(MeshNode::new), history);
      simulation.run();
      simulation.auditFootage().forEach(this::addFootageAudit);
      List<String> unsynced = audit.getViolations();
      if (!unsynced.isEmpty()) {
        failures.add("alert_saved_unsynced x" + unsynced.size() + ": " + unsynced.get(0));
      }
      CheckResult result = checker.finish();
      addFailures(scenario, result);
      return result.metrics();
    } catch (UncheckedIOException e) {
      throw e;
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      StringWriter trace = new StringWriter();
      e.printStackTrace(new PrintWriter(trace));
      failures.add(trace.toString().strip());
      return Map.of();
    }
  }

  private void addFootageAudit(FootageAudit audit) {
    totals.merge("media: frames of footage audited", (long) audit.frameCount(), Long::sum);
    if (!audit.losses().isEmpty()) {
      failures.add("footage_lost x" + audit.losses().size() + ": " + audit.losses().get(0));
    }
  }

  private void addFailures(Scenario scenario, CheckResult result) {
    for (CheckResult.Violation violation : result.violations()) {
      failures.add(
          violation.promise().getName()
              + " x"
              + violation.count()
              + ": "
              + violation.examples().get(0));
    }
    for (CheckResult.LimitOutcome outcome : result.requirements()) {
      totals.merge("limits on " + outcome.metric(), 1L, Long::sum);
      if (!outcome.isMet()) {
        Limit limit = outcome.limit();
        failures.add(
            String.format(
                "%s is %s in %s; the limit is %s",
                outcome.metric(),
                outcome.value(),
                scenario.name(),
                Double.isFinite(limit.min()) ? limit.min() : limit.max()));
      }
    }
  }

  /** Names the faults that leave no event of their own in the history. */
  private static Optional<String> getFaultName(Scenario scenario, Action action) {
    if (action instanceof Action.Crash crash
        && crash.devices().ids().size() == scenario.devices().size()) {
      return Optional.of("faults: power losses of every device");
    } else if (action instanceof Action.Partition partition) {
      return Optional.of(partition.oneWay() ? "faults: one-way partitions" : "faults: partitions");
    } else if (action instanceof Action.FillDisk) {
      return Optional.of("faults: full disks");
    } else if (action instanceof Action.FlipBit flip) {
      return Optional.of("faults: flipped bits in " + flip.files().name().toLowerCase(Locale.ROOT));
    } else if (action instanceof Action.NetworkChange || action instanceof Action.Clock) {
      String name = action.getClass().getSimpleName().toLowerCase(Locale.ROOT);
      return Optional.of("faults: " + name + " actions");
    }
    return Optional.empty();
  }

  private static Optional<String> getEventName(HistoryEvent event) {
    if (event instanceof HistoryEvent.VoicePlay
        || event instanceof HistoryEvent.SelectedVoicePlay) {
      return Optional.of("media: voice frames played");
    } else if (event instanceof HistoryEvent.VideoShow) {
      return Optional.of("media: video frames shown");
    } else if (event instanceof HistoryEvent.PhotoShow) {
      return Optional.of("media: photos shown");
    } else if (event instanceof HistoryEvent.AlertShow) {
      return Optional.of("alerts shown");
    } else if (event instanceof HistoryEvent.AlertSend) {
      return Optional.of("alerts sent");
    } else if (event instanceof HistoryEvent.AlertSaved) {
      return Optional.of("alerts saved");
    } else if (event instanceof HistoryEvent.StaffReply reply) {
      return Optional.of("staff replies: " + reply.outcome());
    } else if (event instanceof HistoryEvent.Pause) {
      return Optional.of("faults: pauses");
    } else if (event instanceof HistoryEvent.Crash crash) {
      return Optional.of(
          "faults: crashes with disk " + crash.disk().name().toLowerCase(Locale.ROOT));
    }
    return Optional.empty();
  }
}
