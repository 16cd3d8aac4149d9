package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.guardmesh.node.evidence.EvidenceRecord;

/**
 * Joins the monotonic clocks of a recorder's runs into one recording time, which no step of its
 * wall clock affects. It starts at the first record's wall time. Exports and reports compute in
 * recording time, and convert only their options and output. An instance follows one reading of the
 * recording.
 */
final class RecordingClock {
  static final long MIN_STEP_MS = 1000;
  private static final long WALL_TOLERANCE_MS = 20;

  /** The wall time less the recording time, from each millisecond at which that changed. */
  private final TreeMap<Long, Long> wallOffsetsMs = new TreeMap<>();

  /** What to add to the downtime that the wall clock gives before each run, by the run's index. */
  private final Map<Integer, Long> downtimeCorrectionsUs;

  private final List<Long> runStartsUs = new ArrayList<>();
  private final List<Long> runEndsUs = new ArrayList<>();
  private final TreeMap<Long, Integer> runsByAddress = new TreeMap<>();
  private long runOffsetUs;
  private boolean mayHaveMissedStart;

  RecordingClock(Map<Integer, Long> downtimeCorrectionsUs) {
    this.downtimeCorrectionsUs = downtimeCorrectionsUs;
  }

  /** Returns a clock that gives the same times in another reading. */
  RecordingClock createReplay() {
    return new RecordingClock(downtimeCorrectionsUs);
  }

  /** Damaged or missing bytes may have held a start record. */
  void onDamage() {
    mayHaveMissedStart = true;
  }

  /** Returns the recording time of the next record. */
  long advance(EvidenceRecord record, long address) {
    if (runStartsUs.isEmpty()) {
      startRun(record, address, 1000 * record.wallTimeMs());
    } else if (record.type() == EvidenceRecord.RecordType.START
        || (mayHaveMissedStart && measureStepMs(record) >= MIN_STEP_MS)) {
      long endUs = getRunEndUs(getRunCount() - 1);
      long downtimeUs =
          1000 * Math.max(0, record.wallTimeMs() - toWallTimeMs(endUs / 1000))
              + downtimeCorrectionsUs.getOrDefault(getRunCount(), 0L);
      startRun(record, address, endUs + Math.max(1000, downtimeUs));
    }
    mayHaveMissedStart = false;
    long timeUs = record.clockUs() + runOffsetUs;
    runEndsUs.set(getRunCount() - 1, Math.max(timeUs, getRunEndUs(getRunCount() - 1)));
    if (wallOffsetsMs.isEmpty() || measureStepMs(record) > WALL_TOLERANCE_MS) {
      wallOffsetsMs.put(timeUs / 1000, record.wallTimeMs() - timeUs / 1000);
    }
    return timeUs;
  }

  private long measureStepMs(EvidenceRecord record) {
    return Math.abs(record.wallTimeMs() - toWallTimeMs((record.clockUs() + runOffsetUs) / 1000));
  }

  private void startRun(EvidenceRecord record, long address, long startUs) {
    runOffsetUs = startUs - record.clockUs();
    runsByAddress.put(address, getRunCount());
    runStartsUs.add(startUs);
    runEndsUs.add(startUs);
  }

  int getRunCount() {
    return runStartsUs.size();
  }

  /** Returns the index of the run that wrote the record at {@code address}. */
  int findRun(long address) {
    return runsByAddress.floorEntry(address).getValue();
  }

  long getRunStartUs(int run) {
    return runStartsUs.get(run);
  }

  long getRunEndUs(int run) {
    return runEndsUs.get(run);
  }

  /** Returns what the wall clock showed at the recording time {@code timeMs}. */
  long toWallTimeMs(long timeMs) {
    return timeMs + getWallOffsetMs(timeMs);
  }

  long getWallOffsetMs(long timeMs) {
    return wallOffsetsMs.isEmpty()
        ? 0
        : Objects.requireNonNullElse(wallOffsetsMs.floorEntry(timeMs), wallOffsetsMs.firstEntry())
            .getValue();
  }

  /**
   * Returns the last recording time up to {@code nowMs} at which the clock showed {@code wallMs}.
   */
  long findPastTimeMs(long wallMs, long nowMs) {
    long endMs = nowMs;
    for (Map.Entry<Long, Long> offset :
        wallOffsetsMs.headMap(nowMs, true).descendingMap().entrySet()) {
      long timeMs = wallMs - offset.getValue();
      if (timeMs >= offset.getKey() - MIN_STEP_MS && timeMs <= endMs + MIN_STEP_MS) {
        return Math.min(nowMs, timeMs);
      }
      endMs = offset.getKey();
    }
    return Math.min(nowMs, wallMs - getWallOffsetMs(nowMs));
  }

  /**
   * Converts the period of {@code selection} from the wall clock. The result spans every time that
   * is in it by the clock of that moment, or by the clock as it was last set in that run.
   */
  ExportSelection toRecordingPeriod(ExportSelection selection) {
    long fromMs = Long.MAX_VALUE;
    long toMs = Long.MIN_VALUE;
    for (Map.Entry<Long, Long> offset : wallOffsetsMs.entrySet()) {
      long startMs =
          wallOffsetsMs.lowerKey(offset.getKey()) == null ? Long.MIN_VALUE : offset.getKey();
      long endMs =
          Objects.requireNonNullElse(wallOffsetsMs.higherKey(offset.getKey()), Long.MAX_VALUE);
      long runEndUs =
          runEndsUs.stream()
              .filter(timeUs -> timeUs / 1000 >= offset.getKey())
              .findFirst()
              .orElseThrow();
      for (long offsetMs : List.of(offset.getValue(), getWallOffsetMs(runEndUs / 1000))) {
        ExportSelection shifted = selection.shiftPeriod(-offsetMs);
        if (shifted.overlaps(startMs, endMs)) {
          fromMs = Math.min(fromMs, Math.max(startMs, shifted.fromMs()));
          toMs = Math.max(toMs, Math.min(endMs, shifted.toMs()));
        }
      }
    }
    // A period that the clock skipped across a restart is taken to be on the present clock.
    return fromMs > toMs
        ? selection.shiftPeriod(-getWallOffsetMs(Long.MAX_VALUE))
        : new ExportSelection(fromMs, toMs, selection.devices(), selection.alertId());
  }
}
