package org.guardmesh.lab.report;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.CheckResult.AirtimeSample;
import org.guardmesh.lab.check.Distribution;
import org.guardmesh.lab.check.Promise;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.input.Markup;

/** Renders a run as one HTML page with inline SVG, no script and no external resource. */
final class HtmlReport {
  private static final int MAX_EXPANDED_LINES = 20;

  private final Markup markup = new Markup();
  private final CheckResult result;

  private HtmlReport(CheckResult result) {
    this.result = result;
  }

  static String renderPage(
      Scenario scenario,
      CheckResult result,
      List<FeedReport> feeds,
      List<TimingReport> timings,
      VenueSurvey survey)
      throws IOException {
    HtmlReport report = new HtmlReport(result);
    report.renderHeading(scenario);
    report.renderUnserved();
    report.renderTables();
    if (!feeds.isEmpty()) {
      report.markup.append("<h2>Feeds</h2>%n");
      feeds.forEach(feed -> feed.render(report.markup));
    }
    if (!timings.isEmpty()) {
      report.markup.append("<h2>Where the time goes</h2><p>Times are in ms.</p>%n");
      timings.forEach(
          timing -> timing.render(report.markup, timing.source() == timings.get(0).source()));
    }
    report.renderCharts();
    survey.getAirtimeSplit().ifPresent(split -> AirtimeSection.render(report.markup, split));
    new VenueMap(scenario, survey).render(report.markup);
    return report.markup.toString();
  }

  /** Starts a page, with the style sheet in it. */
  static void renderHead(Markup markup, String title) throws IOException {
    try (InputStream stream = HtmlReport.class.getResourceAsStream("report.css")) {
      markup.append(
          """
          <!doctype html>
          <html lang="en">
          <meta charset="utf-8">
          <meta name="viewport" content="width=device-width, initial-scale=1">
          <title>%s: guardmesh report</title>
          <style>%s</style>
          """,
          title, new String(stream.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  private void renderHeading(Scenario scenario) throws IOException {
    renderHead(markup, scenario.name());
    markup.append(
        "<h1>%s <span class=\"%s\">%s</span></h1><p>%,d devices, %s s, seed %d</p>%n",
        scenario.name(),
        result.isPassed() ? "good" : "bad",
        Summary.formatVerdict(result),
        scenario.devices().size(),
        Figures.formatValue(scenario.durationS()),
        scenario.seed());
    FeedTotals totals = FeedTotals.sumFeeds(result.feeds());
    markup.append(
        "<p class=\"%s\">%s</p>%n", totals.hasShortfall() ? "bad" : "good", totals.formatLine());
  }

  private void renderUnserved() {
    result
        .unserved()
        .forEach(
            (kind, cases) -> {
              markup.append(
                  "<details%s><summary class=\"bad\">%s: %,d</summary><ul>",
                  cases.size() <= MAX_EXPANDED_LINES ? " open" : "", kind.getTitle(), cases.size());
              cases.forEach(line -> markup.append("<li>%s%n", line));
              markup.append("</ul></details>%n");
            });
  }

  private void renderTables() {
    markup.append("<div class=\"columns\"><section><h2>Promises</h2><table>%n");
    for (Promise promise : Promise.values()) {
      markup.append("<tr><td><code>%s</code><td>%s", promise.getName(), promise.getDescription());
      Optional<CheckResult.Violation> violation =
          result.violations().stream().filter(each -> each.promise() == promise).findAny();
      if (violation.isPresent()) {
        violation
            .get()
            .examples()
            .forEach(each -> markup.append("<div class=\"bad\">%s</div>", each));
        markup.append("<td class=\"bad number\">broken ×%,d%n", violation.get().count());
      } else {
        markup.append("<td class=\"good number\">held%n");
      }
    }
    markup.append("</table></section><section><h2>Limits</h2>");
    List<MetricRow> rows = MetricRow.listRows(result);
    renderMetrics(rows.stream().filter(MetricRow::hasLimit).toList());
    markup.append("<details><summary>All metrics</summary>");
    renderMetrics(rows);
    markup.append("</details></section></div>%n");
  }

  private void renderMetrics(List<MetricRow> rows) {
    markup.append("<table><tr><th>Metric<th class=\"number\">Value<th>Require<th>Goal%n");
    for (MetricRow row : rows) {
      markup.append(
          "<tr><td><code>%s</code><td class=\"number\">%s<td class=\"%s\">%s<td class=\"%s\">%s%n",
          row.metric(),
          Figures.formatValue(row.value()),
          row.requirement() == null || row.requirement().isMet() ? "good" : "bad",
          row.formatRequirement(),
          row.goal() == null || row.goal().isMet() ? "good" : "warning",
          row.formatGoal());
    }
    markup.append("</table>");
  }

  private void renderCharts() {
    markup.append("<h2>Distributions and airtime</h2><div class=\"columns\">%n");
    renderDistributions(
        "Request to first live frame", "video_join", "video_uncached_join", "video_screen_join");
    renderDistributions("Age at playout", "video_age", "voice_age");
    renderDistributions("Alert latency", "alert_reach", "alert_saved");
    renderDistributions("Longest break", "video_freeze", "route_outage");
    LineChart chart = new LineChart();
    if (!result.airtime().isEmpty()) {
      double[] timesS = mapAirtime(sample -> sample.timeMs() / 1000);
      chart.addLine(
          new LineChart.Line(
              "mean over radios", timesS, mapAirtime(sample -> 100 * sample.busyMean())));
      chart.addLine(
          new LineChart.Line(
              "busiest radio", timesS, mapAirtime(sample -> 100 * sample.busyMax())));
    }
    chart.render(markup, "Airtime", "time, s", "busy, %");
    markup.append("</div>%n");
  }

  private double[] mapAirtime(ToDoubleFunction<AirtimeSample> mapper) {
    return result.airtime().stream().mapToDouble(mapper).toArray();
  }

  private void renderDistributions(String title, String... families) {
    double[] percentiles =
        IntStream.rangeClosed(0, Distribution.STEP_COUNT)
            .mapToDouble(step -> 100.0 * step / Distribution.STEP_COUNT)
            .toArray();
    LineChart chart = new LineChart();
    for (String family : families) {
      Distribution distribution = result.distributions().get(family);
      if (distribution != null) {
        String label =
            String.format(
                Locale.ROOT,
                "%s: p50 %s, p99 %s, max %s (%,d samples)",
                family,
                Figures.formatValue(distribution.getPercentileMs(50)),
                Figures.formatValue(distribution.getPercentileMs(99)),
                Figures.formatValue(distribution.getPercentileMs(100)),
                distribution.sampleCount());
        chart.addLine(new LineChart.Line(label, distribution.quantilesMs(), percentiles));
      }
    }
    chart.render(markup, title, "ms", "cumulative %");
  }
}
