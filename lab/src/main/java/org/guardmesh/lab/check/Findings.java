package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Collects the violations and metrics of one history. */
final class Findings {
  private static final int MAX_EXAMPLES = 3;

  final Map<String, Double> metrics = new TreeMap<>();
  final Map<String, Distribution> distributions = new TreeMap<>();
  final List<FeedResult> feeds = new ArrayList<>();
  final Map<Unserved, List<String>> unserved = new EnumMap<>(Unserved.class);
  private final long[] violationCounts = new long[Promise.values().length];
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);

  /** Counts a violation. Only the first few of each promise are formatted and kept. */
  void addViolation(Promise promise, String format, Object... arguments) {
    if (violationCounts[promise.ordinal()]++ < MAX_EXAMPLES) {
      examples
          .computeIfAbsent(promise, unused -> new ArrayList<>())
          .add(String.format(Locale.ROOT, format, arguments));
    }
  }

  void addUnserved(Unserved kind, String format, Object... arguments) {
    unserved
        .computeIfAbsent(kind, unused -> new ArrayList<>())
        .add(String.format(Locale.ROOT, format, arguments));
  }

  /** Sets the p50, p99 and max metrics of {@code family}, unless it has no samples. */
  void addDistribution(String family, Samples samplesMs) {
    if (samplesMs.getCount() > 0) {
      Distribution distribution = samplesMs.summarize();
      distributions.put(family, distribution);
      metrics.put(family + "_p50_ms", distribution.getPercentileMs(50));
      metrics.put(family + "_p99_ms", distribution.getPercentileMs(99));
      metrics.put(family + "_max_ms", distribution.getPercentileMs(100));
    }
  }

  /** Sets the metric {@code name}, unless {@code share} has no samples. */
  void addShare(String name, Share share) {
    if (share.hasSamples()) {
      metrics.put(name, share.getValue());
    }
  }

  /** Lowers the metric {@code name} to {@code share}, unless that has no samples. */
  void addWorstShare(String name, Share share) {
    if (share.hasSamples()) {
      metrics.merge(name, share.getValue(), Math::min);
    }
  }

  List<CheckResult.Violation> getViolations() {
    List<CheckResult.Violation> violations = new ArrayList<>();
    examples.forEach(
        (promise, details) ->
            violations.add(
                new CheckResult.Violation(promise, violationCounts[promise.ordinal()], details)));
    return violations;
  }
}
