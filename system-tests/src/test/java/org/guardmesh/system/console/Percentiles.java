package org.guardmesh.system.console;

import java.util.Arrays;
import java.util.Locale;

/** Prints the distributions that the benchmarks measure. */
public final class Percentiles {
  private Percentiles() {}

  public static void printDistribution(String name, double[] valuesMs) {
    double[] sorted = Arrays.stream(valuesMs).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%-32s p50 %6.1f  p95 %6.1f  p99 %6.1f  max %6.1f ms  (%d samples)%n",
        name,
        getPercentile(sorted, 0.5),
        getPercentile(sorted, 0.95),
        getPercentile(sorted, 0.99),
        getPercentile(sorted, 1),
        sorted.length);
  }

  private static double getPercentile(double[] sorted, double fraction) {
    return sorted[(int) Math.ceil(fraction * sorted.length) - 1];
  }
}
