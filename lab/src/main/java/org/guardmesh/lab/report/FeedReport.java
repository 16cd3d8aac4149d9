package org.guardmesh.lab.report;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.guardmesh.lab.check.FeedResult;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.input.Markup;

/** One entry of {@code feeds.json}, and its part of the page. */
record FeedReport(
    int source,
    boolean offered,
    boolean served,
    double liveShare,
    double visibleShare,
    List<Interruption> interruptions,
    int disconnectedViewerCount,
    long failedViewerCount,
    List<FeedResult.Viewer> viewers) {
  private static final int MAX_ROW_COUNT = 12;

  static List<FeedReport> createReports(
      Scenario scenario, List<FeedResult> feeds, VenueSurvey survey) {
    FeedExplainer explainer = new FeedExplainer(scenario, survey);
    return feeds.stream()
        .map(
            feed ->
                new FeedReport(
                    feed.source(),
                    feed.isOffered(),
                    feed.isServed(),
                    feed.liveShare(),
                    feed.visibleShare(),
                    explainer.listInterruptions(feed),
                    feed.disconnectedViewerCount(),
                    feed.countFailedViewers(),
                    feed.viewers()))
        .toList();
  }

  void render(Markup markup) {
    markup.append(
        "<details%s><summary class=\"%s\">Device %d: %s; %d of %d viewers failed;"
            + " interruptions: %d</summary>",
        offered && !served ? " open" : "",
        offered && !served ? "bad" : failedViewerCount > 0 ? "warning" : "good",
        source,
        offered
            ? String.format(
                Locale.ROOT,
                "%s, live %.0f%%, visible %.0f%%",
                served ? "served" : "not served",
                100 * liveShare,
                100 * visibleShare)
            : "requested only briefly",
        failedViewerCount,
        viewers.size(),
        interruptions.size());
    if (!interruptions.isEmpty()) {
      markup.append("<table><tr><th>Start, s<th>Wait, s<th>Viewers<th>Likely cause<th>Evidence%n");
      interruptions.stream()
          .sorted(Comparator.comparingDouble(each -> -each.maxDurationS()))
          .limit(MAX_ROW_COUNT)
          .sorted(Comparator.comparingDouble(Interruption::startS))
          .forEach(interruption -> renderRow(markup, interruption));
      markup.append("</table>");
    }
    if (interruptions.size() > MAX_ROW_COUNT) {
      markup.append(
          "<p>%d shorter ones are in %s.</p>",
          interruptions.size() - MAX_ROW_COUNT, RunReport.FEEDS_FILE_NAME);
    }
    markup.append("</details>%n");
  }

  private static void renderRow(Markup markup, Interruption interruption) {
    markup.append(
        "<tr><td>%.1f<td>%.1f%s%s<td>%s: %d, around %s<td>%s<td>",
        interruption.startS(),
        interruption.durationS(),
        interruption.maxDurationS() > interruption.durationS() + 0.1
            ? String.format(Locale.ROOT, " (up to %.1f)", interruption.maxDurationS())
            : "",
        interruption.isJoin() ? " to join" : "",
        interruption.atScreens() ? "Screens" : "Guards",
        interruption.viewers().size(),
        interruption.viewerPosition().formatText(),
        interruption.cause().getDescription());
    interruption.faults().forEach(fault -> markup.append("<div>%s</div>", fault));
    if (!interruption.refusals().isEmpty()) {
      markup.append(
          "<div>Told: %s</div>",
          interruption.refusals().entrySet().stream()
              .map(entry -> entry.getKey() + " ×" + entry.getValue())
              .collect(Collectors.joining(", ")));
    }
    Interruption.RadioLoad busiest = interruption.busiestRadio();
    if (busiest != null) {
      markup.append(
          "<div>Busiest on the path: %s, %.0f%%</div>",
          busiest.location().formatText(), 100 * busiest.busyShare());
    }
  }
}
