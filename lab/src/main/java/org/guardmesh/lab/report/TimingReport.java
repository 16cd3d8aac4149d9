package org.guardmesh.lab.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.FeedResult;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.timing.FeedTimer;
import org.guardmesh.lab.timing.JoinTime;
import org.guardmesh.lab.timing.Phase;
import org.guardmesh.lab.timing.ThreadShares;
import org.guardmesh.node.input.Markup;
import org.jspecify.annotations.Nullable;

/** Where one feed's time went: an entry of {@code timing.json}, and its part of the page. */
record TimingReport(
    int source,
    List<Phase> phases,
    @Nullable ThreadShares threadShares,
    List<SlowJoin> slowestViewers,
    List<JoinTime> viewers) {
  private static final int SLOWEST_COUNT = 5;
  private static final Map<String, String> TITLES_BY_PHASE =
      Map.of(
          "alert_saved", "Alert saved",
          "alert_shown", "Alert shown",
          "guard_join", "Request to first frame, guards",
          "screen_join", "Request to first frame, screens");

  /** A join with what took most of it, and the likely cause as for an {@link Interruption}. */
  record SlowJoin(
      @JsonUnwrapped JoinTime join,
      JoinTime.Delay delay,
      Interruption.Cause cause,
      List<String> faults) {}

  static List<TimingReport> createReports(
      Scenario scenario, CheckResult result, VenueSurvey survey) {
    FeedTimer timer = new FeedTimer(scenario, result.timeline(), survey.getJoinUsages());
    FeedExplainer explainer = new FeedExplainer(scenario, survey);
    return result.feeds().stream()
        .filter(feed -> !feed.viewers().isEmpty())
        .map(feed -> createReport(feed, timer, explainer))
        .toList();
  }

  void render(Markup markup, boolean isOpen) {
    markup.append("<details%s><summary>Device %d</summary>", isOpen ? " open" : "", source);
    renderHeader(markup, "Phase", "Devices", "Half", "90%", "99%", "Last", "Long tail", "Limit");
    for (Phase phase : phases) {
      markup.append("<tr><td>%s", Objects.requireNonNull(TITLES_BY_PHASE.get(phase.name())));
      renderNumbers(
          markup,
          phase.count(),
          phase.p50Ms(),
          phase.p90Ms(),
          phase.p99Ms(),
          phase.maxMs(),
          phase.longTailMs(),
          phase.medianLimitMs());
    }
    markup.append("</table>%n");
    if (threadShares != null) {
      markup.append(
          "<p>The event loops of the fastest 90%% of the viewers: %.1f%% computing, %.1f%% in the"
              + " kernel, %.1f%% waiting for a core, %.1f%% waiting for a datagram or a timer.</p>%n",
          100 * threadShares.computing(),
          100 * threadShares.inKernel(),
          100 * threadShares.waitingForCore(),
          100 * threadShares.waitingForInput());
    }
    renderSlowestViewers(markup);
    markup.append("</details>%n");
  }

  private void renderSlowestViewers(Markup markup) {
    renderHeader(markup, "Slowest viewers", "Request at", "Join", "Limit", "Hops", "Until capture");
    markup.append("<th>Why%n");
    for (SlowJoin slow : slowestViewers) {
      JoinTime join = slow.join();
      markup.append("<tr><td>%s %d", join.isScreen() ? "Screen" : "Guard", join.device());
      renderNumbers(
          markup,
          join.watchMs(),
          join.joinMs(),
          join.limitMs(),
          join.hopCount(),
          join.captureWaitMs());
      markup.append("<td>%s; %s", slow.delay().getDescription(), slow.cause().getDescription());
      slow.faults().forEach(fault -> markup.append("<div>%s</div>", fault));
    }
    markup.append("</table>");
  }

  private static TimingReport createReport(
      FeedResult feed, FeedTimer timer, FeedExplainer explainer) {
    List<JoinTime> joins =
        feed.viewers().stream().map(viewer -> timer.measureJoin(feed.source(), viewer)).toList();
    List<SlowJoin> slowest =
        joins.stream()
            .sorted(Comparator.comparingDouble(JoinTime::joinMs).reversed())
            .limit(SLOWEST_COUNT)
            .map(
                join -> {
                  Interruption wait = explainer.explainJoin(feed, join);
                  return new SlowJoin(join, join.findMainDelay(), wait.cause(), wait.faults());
                })
            .toList();
    return new TimingReport(
        feed.source(),
        timer.listPhases(feed.source(), joins),
        timer.sumThreadShares(feed.source(), joins),
        slowest,
        joins);
  }

  private static void renderHeader(Markup markup, String title, String... numberTitles) {
    markup.append("<table><tr><th>%s", title);
    for (String numberTitle : numberTitles) {
      markup.append("<th class=\"number\">%s", numberTitle);
    }
  }

  private static void renderNumbers(Markup markup, @Nullable Number... values) {
    for (Number value : values) {
      markup.append(
          "<td class=\"number\">%s",
          value == null
              ? ""
              : Double.isInfinite(value.doubleValue()) ? "never" : Math.round(value.doubleValue()));
    }
  }
}
