package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.node.evidence.EvidenceRecord;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * Derives the rows about the recorder itself, in recording time: its start, end, outages, clock
 * steps and damage.
 */
final class RecorderHistory {
  static final String BEFORE_RECORDING_DETAIL = "before the recording";

  /** Four missed heartbeats: the node was paused or its disk stalled. */
  private static final long MAX_HEARTBEAT_INTERVAL_MS = 2000;

  /** Twice the time within which a connected device gets every saved alert. */
  private static final long CATCH_UP_MS = 10_000;

  private final List<Timeline.Row> rows = new ArrayList<>();
  private final List<Timeline.Row> damageRows = new ArrayList<>();
  private final Set<String> pendingDamage = new LinkedHashSet<>();

  /** The end of each time in which the recorder did not run, by its start. */
  private final TreeMap<Long, Long> outagesMs = new TreeMap<>();

  /** The latest start, stop or heartbeat. */
  private @Nullable EvidenceRecord marker;

  private long markerMs;

  /** The last time at which uploads went only to other recorders. */
  private long excludedUntilMs = Long.MIN_VALUE;

  List<Timeline.Row> getRows() {
    return rows;
  }

  /** Returns the gaps whose records were stored, and are now damaged or missing. */
  List<Timeline.Row> getDamageRows() {
    return damageRows;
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

  /** Returns whether the recording ends with the recorder's shutdown. */
  boolean isStopped() {
    return marker != null && marker.type() == RecordType.STOP;
  }

  /** Returns the gap from the end of a recording that nobody extends until {@code toMs}. */
  Timeline.Row createEndGap(long toMs) {
    return Timeline.Row.createNote(
        markerMs,
        toMs == Long.MAX_VALUE ? markerMs : toMs,
        Timeline.GAP,
        0,
        null,
        "nothing later is recorded: the recorder "
            + (isStopped() ? "was stopped" : "crashed, cannot store, or could not be asked"));
  }

  /**
   * Returns the gap in which uploads may have gone only to other recorders, if any. It starts at
   * {@code recordingStartMs}, because footage can be uploaded at any time after its capture.
   */
  Optional<Timeline.Row> findUploadGap(long recordingStartMs) {
    if (excludedUntilMs == Long.MIN_VALUE) {
      return Optional.empty();
    }
    return Optional.of(
        Timeline.Row.createNote(
            recordingStartMs,
            excludedUntilMs,
            Timeline.GAP,
            0,
            null,
            "footage may be missing: uploads went to two recorders with lower IDs for part or all of this time; export there as well"));
  }

  /** Returns whether uploads went only to other recorders at some time after {@code timeMs}. */
  boolean mayLackUploadsFrom(long timeMs) {
    return excludedUntilMs > timeMs;
  }

  void addLoss(EvidenceRecord record, long startMs, long endMs) {
    addGap(startMs, endMs, "not stored: " + record.texts().get(0));
  }

  void addMarker(EvidenceRecord record, long timeMs) {
    markDamage(timeMs);
    if (marker == null) {
      addEvent(timeMs, "recording_start", "");
    } else {
      long stepMs = record.wallTimeMs() - marker.wallTimeMs() - (timeMs - markerMs);
      if (Math.abs(stepMs) >= RecordingClock.MIN_STEP_MS) {
        addEvent(timeMs, "clock_step", "the recorder's clock stepped by " + stepMs + " ms");
      }
      if (record.type() == RecordType.START) {
        addOutage(timeMs, isStopped() ? "the recorder was stopped" : "the recorder crashed");
      } else if (timeMs - markerMs > MAX_HEARTBEAT_INTERVAL_MS) {
        addOutage(timeMs, "the recorder stored no heartbeat");
      }
    }
    if (record.number() == EvidenceRecord.EXCLUDED_FROM_UPLOADS) {
      excludedUntilMs = timeMs;
    }
    marker = record;
    markerMs = timeMs;
  }

  void finish() {
    if (marker != null) {
      markDamage(markerMs);
      addEvent(markerMs, "recording_end", isStopped() ? "" : "the recorder is running or crashed");
    }
  }

  private void markDamage(long endMs) {
    long startMs = marker == null ? endMs : markerMs;
    pendingDamage.forEach(description -> damageRows.add(addGap(startMs, endMs, description)));
    pendingDamage.clear();
  }

  private void addOutage(long endMs, String cause) {
    outagesMs.put(markerMs, endMs);
    addGap(markerMs, endMs, cause);
  }

  private Timeline.Row addGap(long startMs, long endMs, String detail) {
    Timeline.Row row = Timeline.Row.createNote(startMs, endMs, Timeline.GAP, 0, null, detail);
    rows.add(row);
    return row;
  }

  private void addEvent(long timeMs, String event, String detail) {
    rows.add(Timeline.Row.createNote(timeMs, timeMs, event, 0, null, detail));
  }
}
