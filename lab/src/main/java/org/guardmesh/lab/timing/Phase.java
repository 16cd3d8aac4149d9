package org.guardmesh.lab.timing;

import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * The nearest-rank quantiles of the time that one phase took, over {@code count} devices.
 *
 * @param longTailMs from {@code p90Ms} to {@code maxMs}
 * @param medianLimitMs of those that have a limit
 */
public record Phase(
    String name,
    int count,
    double p50Ms,
    double p90Ms,
    double p99Ms,
    double maxMs,
    double longTailMs,
    @Nullable Double medianLimitMs) {
  /** {@code timesMs} must not be empty. */
  static Phase summarize(String name, DoubleStream timesMs, DoubleStream limitsMs) {
    double[] times = timesMs.sorted().toArray();
    double[] limits = limitsMs.sorted().toArray();
    double p90Ms = getPercentile(times, 90);
    double maxMs = getPercentile(times, 100);
    return new Phase(
        name,
        times.length,
        getPercentile(times, 50),
        p90Ms,
        getPercentile(times, 99),
        maxMs,
        Double.isInfinite(maxMs) ? maxMs : maxMs - p90Ms,
        limits.length == 0 ? null : getPercentile(limits, 50));
  }

  static double getPercentile(double[] sortedValues, int percentile) {
    return sortedValues[(percentile * sortedValues.length + 99) / 100 - 1];
  }
}
