package org.guardmesh.node.evidence.export;

import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a recording to export.
 *
 * @param fromMs inclusive, on the recorder's wall clock until {@link RecordingClock} converts it
 * @param devices the cameras, talkers and alert senders; empty for all
 * @param alertId selects one incident; its sender is added to {@code devices}, and its period
 *     replaces unbounded times
 * @param isWholeIncident whether the other alerts of the incident of {@code alertId} count too
 */
public record ExportSelection(
    long fromMs,
    long toMs,
    Set<Integer> devices,
    @Nullable String alertId,
    boolean isWholeIncident) {
  public static final ExportSelection ALL =
      new ExportSelection(Long.MIN_VALUE, Long.MAX_VALUE, Set.of(), null);

  public ExportSelection(long fromMs, long toMs, Set<Integer> devices, @Nullable String alertId) {
    this(fromMs, toMs, devices, alertId, false);
  }

  public static ExportSelection ofIncident(String alertId) {
    return new ExportSelection(ALL.fromMs, ALL.toMs, Set.of(), alertId, true);
  }

  public static ExportSelection ofAlert(String alertId) {
    return new ExportSelection(ALL.fromMs, ALL.toMs, Set.of(), alertId);
  }

  /** Returns {@code devices} and the alert's sender, with whose ID an alert's starts. */
  Set<Integer> listNamedDevices() {
    Set<Integer> named = new TreeSet<>(devices);
    if (alertId != null && alertId.strip().matches("\\d{1,5}-.*")) {
      named.add(Integer.valueOf(alertId.strip().substring(0, alertId.strip().indexOf('-'))));
    }
    return named;
  }

  /** Returns whether {@code device}, or the whole recording for 0, is selected. */
  boolean includesDevice(int device) {
    return device == 0 || devices.isEmpty() || devices.contains(device);
  }

  boolean overlaps(long startMs, long endMs) {
    return startMs <= toMs && endMs >= fromMs;
  }

  ExportSelection shiftPeriod(long offsetMs) {
    return new ExportSelection(
        fromMs == Long.MIN_VALUE ? fromMs : fromMs + offsetMs,
        toMs == Long.MAX_VALUE ? toMs : toMs + offsetMs,
        devices,
        alertId);
  }
}
