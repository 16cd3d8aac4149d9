package org.guardmesh.node.evidence.export;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The measurements of one device's wall clock: the recording time less that clock's time. */
final class ClockErrors {
  /** Two measurements that differ by more than this show a step between them. */
  private static final long TOLERANCE_MS = 1000;

  /** The least error within this time has the least transit time in it. */
  private static final long WINDOW_MS = 60_000;

  private final TreeMap<Long, Long> errorsMs = new TreeMap<>();

  void addMeasurement(long timeMs, long errorMs) {
    errorsMs.put(timeMs, errorMs);
  }

  /** Returns the errors that the clock had around {@code timeMs}, in ascending order. */
  List<Long> listErrorsMs(long timeMs) {
    return Stream.concat(
            Stream.of(errorsMs.floorEntry(timeMs), errorsMs.ceilingEntry(timeMs))
                .filter(Objects::nonNull)
                .map(Map.Entry::getValue),
            errorsMs.subMap(timeMs - WINDOW_MS, timeMs + WINDOW_MS).values().stream()
                .min(Long::compare)
                .stream())
        .sorted()
        .toList();
  }

  /** Returns whether {@code errorMs} was measured before, after and throughout a period. */
  boolean isSteady(long errorMs, long fromMs, long toMs) {
    Long beforeMs = errorsMs.floorKey(fromMs);
    Long afterMs = errorsMs.ceilingKey(Math.max(fromMs, toMs));
    return beforeMs != null
        && afterMs != null
        && errorsMs.subMap(beforeMs, true, afterMs, true).values().stream()
            .allMatch(measuredMs -> Math.abs(measuredMs - errorMs) <= TOLERANCE_MS);
  }
}
