package org.guardmesh.cli;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.time.zone.ZoneOffsetTransition;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a period of a recording, in Unix milliseconds. */
final class PeriodOptions {
  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "The start, such as 2027-01-08T20:15:00Z. Without an offset it is local time.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "The end, in the same form.")
  private @Nullable String to;

  long parseFromMs() {
    long fromMs =
        from == null ? Long.MIN_VALUE : parseTimeMs("--from", from, ZoneId.systemDefault());
    if (fromMs > parseToMs()) {
      throw new InputException("--from " + from + " is after --to " + to);
    }
    return fromMs;
  }

  long parseToMs() {
    return to == null ? Long.MAX_VALUE : parseTimeMs("--to", to, ZoneId.systemDefault());
  }

  static long parseTimeMs(String option, String text, ZoneId zone) {
    try {
      TemporalAccessor time =
          DateTimeFormatter.ISO_DATE_TIME.parseBest(
              text.strip().replace(' ', 'T'), ZonedDateTime::from, LocalDateTime::from);
      if (time instanceof LocalDateTime local) {
        checkUnambiguous(option + " " + text, local, zone);
      }
      ZonedDateTime zoned =
          time instanceof LocalDateTime local ? local.atZone(zone) : (ZonedDateTime) time;
      return zoned.toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException exception) {
      throw new InputException(
          option
              + ": expected a time such as 2027-01-08T20:15:00Z or '2027-01-08 20:15', found '"
              + text
              + "'");
    }
  }

  private static void checkUnambiguous(String argument, LocalDateTime time, ZoneId zone) {
    ZoneOffsetTransition transition = zone.getRules().getTransition(time);
    if (transition != null) {
      throw new InputException(
          "%s %s in %s, whose clocks change then; append the offset %s or %s"
              .formatted(
                  argument,
                  transition.isGap() ? "does not exist" : "occurs twice",
                  zone,
                  transition.getOffsetBefore(),
                  transition.getOffsetAfter()));
    }
  }
}
