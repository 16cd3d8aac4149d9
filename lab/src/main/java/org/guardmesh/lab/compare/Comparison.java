package org.guardmesh.lab.compare;

import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.guardmesh.lab.compare.Experiment.Measure;
import org.guardmesh.lab.report.Figures;
import org.guardmesh.lab.scenario.Scenario;

/**
 * Runs the same simulations for several protocols, and prints one Markdown table.
 *
 * @param scenarioLoader returns the scenario of a file name
 * @param protocols names with optional settings, one for each row
 * @param offeredCounts the numbers of cameras for {@link Measure#SERVED}
 * @param seeds with several, a cell shows the range of their values
 */
public record Comparison(
    Function<String, Scenario> scenarioLoader,
    List<String> protocols,
    List<Measure> measures,
    List<Integer> offeredCounts,
    List<Long> seeds) {

  /** Runs up to {@code jobCount} simulations at once, and prints each row when it is complete. */
  public void printTable(int jobCount, PrintWriter out) {
    List<List<Experiment>> rows =
        protocols.stream()
            .map(
                protocol ->
                    seeds.stream()
                        .map(seed -> new Experiment(scenarioLoader, protocol, seed))
                        .toList())
            .toList();
    List<String> columns =
        listTasks().stream().flatMap(task -> task.listColumns().stream()).toList();
    printRow(out, "Protocol", columns);
    printRow(out, "---", Collections.nCopies(columns.size(), "---:"));
    ExecutorService executor = Executors.newFixedThreadPool(jobCount);
    try {
      ArrayDeque<CompletableFuture<List<Double>>> results = new ArrayDeque<>();
      for (List<Experiment> row : rows) {
        for (Experiment.Task task : listTasks()) {
          row.forEach(
              each ->
                  results.add(CompletableFuture.supplyAsync(() -> each.runTask(task), executor)));
        }
      }
      protocols.forEach(protocol -> printRow(out, "`" + protocol + "`", takeCells(results)));
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      executor.shutdownNow();
    }
  }

  private List<Experiment.Task> listTasks() {
    List<Experiment.Task> tasks = new ArrayList<>();
    for (Measure measure : measures) {
      for (int offeredCount : measure == Measure.SERVED ? offeredCounts : List.of(0)) {
        tasks.add(new Experiment.Task(measure, offeredCount));
      }
    }
    return tasks;
  }

  private List<String> takeCells(ArrayDeque<CompletableFuture<List<Double>>> results) {
    List<String> cells = new ArrayList<>();
    for (Experiment.Task task : listTasks()) {
      List<List<Double>> valuesBySeed = new ArrayList<>();
      seeds.forEach(unused -> valuesBySeed.add(results.remove().join()));
      for (int column = 0; column < task.listColumns().size(); column++) {
        TreeSet<Double> values = new TreeSet<>();
        for (List<Double> seedValues : valuesBySeed) {
          values.add(seedValues.get(column));
        }
        String min = Figures.formatValue(values.first());
        String max = Figures.formatValue(values.last());
        cells.add(min.equals(max) ? min : min + " to " + max);
      }
    }
    return cells;
  }

  private static void printRow(PrintWriter out, String label, List<String> cells) {
    out.println("| " + label + " | " + String.join(" | ", cells) + " |");
    out.flush();
  }
}
