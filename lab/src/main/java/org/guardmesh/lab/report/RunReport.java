package org.guardmesh.lab.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Unserved;
import org.guardmesh.lab.scenario.Scenario;

/** Presents a run's verdict: a table on the terminal, JSON files and {@code report.html}. */
public final class RunReport {
  public static final String METRICS_FILE_NAME = "metrics.json";
  public static final String HTML_FILE_NAME = "report.html";
  public static final String AIRTIME_FILE_NAME = "airtime.json";
  public static final String FEEDS_FILE_NAME = "feeds.json";
  public static final String TIMING_FILE_NAME = "timing.json";

  static final ObjectWriter JSON_WRITER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .writerWithDefaultPrettyPrinter();

  private RunReport() {}

  /**
   * Writes the files to {@code outputDirectory}, and prints the table.
   *
   * @param survey the run's observations for the map, which may be empty
   */
  public static void publish(
      Scenario scenario,
      CheckResult result,
      VenueSurvey survey,
      Path outputDirectory,
      PrintWriter out)
      throws IOException {
    Files.createDirectories(outputDirectory);
    writeMetrics(scenario, result, outputDirectory.resolve(METRICS_FILE_NAME));
    List<FeedReport> feeds = FeedReport.createReports(scenario, result.feeds(), survey);
    JSON_WRITER.writeValue(outputDirectory.resolve(FEEDS_FILE_NAME).toFile(), feeds);
    List<TimingReport> timings = TimingReport.createReports(scenario, result, survey);
    JSON_WRITER.writeValue(outputDirectory.resolve(TIMING_FILE_NAME).toFile(), timings);
    Path airtimeFile = outputDirectory.resolve(AIRTIME_FILE_NAME);
    if (survey.getAirtimeSplit().isPresent()) {
      JSON_WRITER.writeValue(airtimeFile.toFile(), survey.getAirtimeSplit().get());
    }
    Path htmlFile = outputDirectory.resolve(HTML_FILE_NAME);
    Files.writeString(htmlFile, HtmlReport.renderPage(scenario, result, feeds, timings, survey));
    out.println("Report: " + htmlFile);
    Summary.printSummary(scenario.name(), result, out);
  }

  /** JSON has no infinite number, so an endless wait is the string {@code "Infinity"}. */
  private static void writeMetrics(Scenario scenario, CheckResult result, Path file)
      throws IOException {
    Map<String, Long> violations = new TreeMap<>();
    result.violations().forEach(each -> violations.put(each.promise().getName(), each.count()));
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("scenario", scenario.name());
    document.put("passed", result.isPassed());
    document.put("video", FeedTotals.sumFeeds(result.feeds()));
    document.put("violations", violations);
    document.put("missed_requirements", listMissed(result.requirements()));
    document.put("missed_goals", listMissed(result.goals()));
    for (Unserved kind : Unserved.values()) {
      document.put(
          kind.name().toLowerCase(Locale.ROOT), result.unserved().getOrDefault(kind, List.of()));
    }
    document.put("metrics", result.metrics());
    JSON_WRITER.writeValue(file.toFile(), document);
  }

  private static List<String> listMissed(List<CheckResult.LimitOutcome> outcomes) {
    return outcomes.stream()
        .filter(outcome -> !outcome.isMet())
        .map(CheckResult.LimitOutcome::metric)
        .toList();
  }
}
