package org.guardmesh.lab.report;

import java.io.PrintWriter;
import java.util.Set;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Promise;

/** The short table of promises, metrics and limits that ends a run. */
public final class Summary {
  /** The metrics that are listed even when the scenario sets no limit on them. */
  private static final Set<String> HEADLINE_METRICS =
      Set.of(
          "video_join_p99_ms",
          "video_uncached_join_p50_ms",
          "video_uncached_join_p99_ms",
          "video_live_share",
          "voice_share",
          "alert_reach_p99_ms",
          "route_outage_p99_ms",
          "airtime_busy_mean");

  private static final int MAX_UNSERVED_LINES = 5;

  private Summary() {}

  public static void printSummary(String scenarioName, CheckResult result, PrintWriter out) {
    int promiseCount = Promise.values().length;
    out.printf(
        "Promises: %d of %d held%n", promiseCount - result.violations().size(), promiseCount);
    for (CheckResult.Violation violation : result.violations()) {
      out.printf("  BROKEN %s x%d%n", violation.promise().getName(), violation.count());
      violation.examples().forEach(example -> out.println("    " + example));
    }
    printRow(out, "metric", "value", "require", "goal");
    for (MetricRow row : MetricRow.listRows(result)) {
      if (row.hasLimit() || HEADLINE_METRICS.contains(row.metric())) {
        String value = Figures.formatValue(row.value());
        printRow(out, row.metric(), value, row.formatRequirement(), row.formatGoal());
      }
    }
    result
        .unserved()
        .forEach(
            (kind, cases) -> {
              out.println(kind.getTitle() + ": " + cases.size());
              cases.stream().limit(MAX_UNSERVED_LINES).forEach(line -> out.println("  " + line));
              if (cases.size() > MAX_UNSERVED_LINES) {
                out.println("  and " + (cases.size() - MAX_UNSERVED_LINES) + " more in the report");
              }
            });
    out.println(FeedTotals.sumFeeds(result.feeds()).formatLine());
    out.println(scenarioName + ": " + formatVerdict(result));
    out.flush();
  }

  /** The promises also hold when video is refused, so a pass says if no feed was served. */
  static String formatVerdict(CheckResult result) {
    if (!result.isPassed()) {
      return "FAIL";
    }
    FeedTotals totals = FeedTotals.sumFeeds(result.feeds());
    return totals.offeredFeedCount() > 0 && totals.servedFeedCount() == 0
        ? "PASS, but no feed was served (0 of " + totals.offeredFeedCount() + ")"
        : "PASS";
  }

  private static void printRow(PrintWriter out, Object... cells) {
    out.println(String.format("%-34s %10s   %-17s %s", cells).stripTrailing());
  }
}
