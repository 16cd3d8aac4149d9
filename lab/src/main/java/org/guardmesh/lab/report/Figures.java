package org.guardmesh.lab.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.Locale;
import org.guardmesh.lab.scenario.Limit;
import org.jspecify.annotations.Nullable;

/** Formats metric values and limits for people. */
public final class Figures {
  private static final MathContext PRECISION = new MathContext(4);

  private Figures() {}

  /** Returns four significant digits, {@code never} for an endless wait, or {@code no samples}. */
  public static String formatValue(@Nullable Double value) {
    if (value == null || value.isNaN()) {
      return "no samples";
    }
    return value.isInfinite()
        ? "never"
        : BigDecimal.valueOf(value).round(PRECISION).stripTrailingZeros().toPlainString();
  }

  /** Returns a duration such as {@code 0.4 s}, {@code 3 min 20 s} or {@code 2 h 5 min}. */
  static String formatDuration(long durationMs) {
    Duration duration = Duration.ofMillis(durationMs);
    if (duration.toMinutes() == 0) {
      return String.format(Locale.ROOT, "%.1f s", durationMs / 1000.0);
    }
    return duration.toHours() == 0
        ? duration.toMinutes() + " min " + duration.toSecondsPart() + " s"
        : duration.toHours() + " h " + duration.toMinutesPart() + " min";
  }

  static String formatLimit(Limit limit) {
    if (Double.isInfinite(limit.min())) {
      return "<= " + formatValue(limit.max());
    }
    return Double.isInfinite(limit.max())
        ? ">= " + formatValue(limit.min())
        : formatValue(limit.min()) + " to " + formatValue(limit.max());
  }
}
