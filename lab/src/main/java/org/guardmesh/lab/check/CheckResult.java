package org.guardmesh.lab.check;

import java.util.List;
import java.util.Map;
import org.guardmesh.lab.history.Timeline;
import org.guardmesh.lab.scenario.Limit;
import org.jspecify.annotations.Nullable;

/**
 * The verdict on one history.
 *
 * @param violations one entry for each broken promise
 * @param unserved one line for each case, by kind; these do not affect {@link #isPassed}
 * @param metrics by name; a metric without samples is absent
 * @param distributions by family, such as {@code video_join}
 * @param feeds the cameras that were requested while they were on, in order of the first request
 * @param requirements the scenario's {@code require} limits
 * @param goals the scenario's goals, which do not affect {@link #isPassed}
 */
public record CheckResult(
    List<Violation> violations,
    Map<Unserved, List<String>> unserved,
    Map<String, Double> metrics,
    Map<String, Distribution> distributions,
    List<FeedResult> feeds,
    Timeline timeline,
    List<AirtimeSample> airtime,
    List<LimitOutcome> requirements,
    List<LimitOutcome> goals) {

  /** How often a promise was broken, with the first few cases. */
  public record Violation(Promise promise, long count, List<String> examples) {}

  /** The mean and maximum share of one second in which radios were busy. */
  public record AirtimeSample(double timeMs, double busyMean, double busyMax) {}

  /** A limit and the metric's value, if it has one. */
  public record LimitOutcome(String metric, Limit limit, @Nullable Double value) {
    public boolean isMet() {
      return value != null && limit.contains(value);
    }
  }

  /** Returns whether every promise and every {@code require} limit holds. */
  public boolean isPassed() {
    return violations.isEmpty() && requirements.stream().allMatch(LimitOutcome::isMet);
  }
}
