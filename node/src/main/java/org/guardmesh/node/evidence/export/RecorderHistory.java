package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.node.evidence.EvidenceRecord;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.jspecify.annotations.Nullable;

/** Derives the rows about the recorder itself: its start, end, outages, clock steps and damage. */
final class RecorderHistory {
  /** Four missed heartbeats: the node was paused or its disk stalled. */
  private static final long MAX_HEARTBEAT_INTERVAL_US = 2_000_000;

  private static final long MIN_CLOCK_STEP_MS = 1000;

  /** Twice the time within which a connected device gets every saved alert. */
  private static final long CATCH_UP_MS = 10_000;

  private final List<Timeline.Row> rows = new ArrayList<>();
  private final Set<String> pendingDamage = new LinkedHashSet<>();

  /** The end of each time in which the recorder did not run, by its start. */
  private final TreeMap<Long, Long> outagesMs = new TreeMap<>();

  /** The latest start, stop or heartbeat. */
  private @Nullable EvidenceRecord marker;

  List<Timeline.Row> getRows() {
    return rows;
  }

  /**
   * Returns the start of the outage from which the recorder was catching up at {@code timeMs}, if
   * any.
   */
  @Nullable Long findOutageStartMs(long timeMs) {
    Map.Entry<Long, Long> outage = outagesMs.floorEntry(timeMs);
    return outage != null && timeMs <= outage.getValue() + CATCH_UP_MS ? outage.getKey() : null;
  }

  void addDamage(String description) {
    pendingDamage.add(description);
  }

  void addLoss(EvidenceRecord record) {
    addGap(record.number(), record.wallTimeMs(), "not stored: " + record.texts().get(0));
  }

  void addMarker(EvidenceRecord record) {
    markDamage(record);
    if (marker == null) {
      addEvent(record, "recording_start", "");
    } else if (record.type() == RecordType.START) {
      addOutage(
          marker,
          record,
          marker.type() == RecordType.STOP ? "the recorder was stopped" : "the recorder crashed");
    } else {
      long elapsedUs = record.clockUs() - marker.clockUs();
      long stepMs = record.wallTimeMs() - marker.wallTimeMs() - elapsedUs / 1000;
      if (Math.abs(stepMs) >= MIN_CLOCK_STEP_MS) {
        addEvent(record, "clock_step", "the recorder's clock stepped by " + stepMs + " ms");
      }
      if (elapsedUs > MAX_HEARTBEAT_INTERVAL_US) {
        addOutage(marker, record, "the recorder stored no heartbeat");
      }
    }
    marker = record;
  }

  void finish() {
    if (marker != null) {
      markDamage(marker);
      addEvent(
          marker,
          "recording_end",
          marker.type() == RecordType.STOP ? "" : "the recorder is running or crashed");
    }
  }

  private void markDamage(EvidenceRecord next) {
    long startMs = (marker == null ? next : marker).wallTimeMs();
    pendingDamage.forEach(description -> addGap(startMs, next.wallTimeMs(), description));
    pendingDamage.clear();
  }

  private void addOutage(EvidenceRecord start, EvidenceRecord end, String cause) {
    outagesMs.put(start.wallTimeMs(), end.wallTimeMs());
    addGap(start.wallTimeMs(), end.wallTimeMs(), cause);
  }

  private void addGap(long startMs, long endMs, String detail) {
    rows.add(Timeline.Row.createNote(startMs, endMs, Timeline.GAP, 0, null, detail));
  }

  private void addEvent(EvidenceRecord record, String event, String detail) {
    rows.add(
        Timeline.Row.createNote(record.wallTimeMs(), record.wallTimeMs(), event, 0, null, detail));
  }
}
