package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.node.evidence.RecordedAlert;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the creation of a device's alerts by what it reported of its clocks after they arrived.
 */
final class BootClocks {
  /** Two reads of a clock that has not stepped differ by less than this. */
  private static final long MIN_STEP_MS = 1000;

  /** The recording times between which an alert was created. */
  record Bounds(long earliestMs, long latestMs) {}

  private record Report(long timeMs, long bootId, long errorMs, Backlog.ClockReport clock) {}

  private final List<Report> reports = new ArrayList<>();

  void addBacklog(Backlog backlog, long timeMs) {
    if (backlog.clock() != null) {
      reports.add(
          new Report(timeMs, backlog.bootId(), timeMs - backlog.wallTimeMs(), backlog.clock()));
    }
  }

  /** A report's transit time makes its bounds late, so the earliest ones count. */
  @Nullable Bounds findBounds(RecordedAlert alert, long receivedMs) {
    RecordId id = RecordId.parse(alert.id());
    if (id == null) {
      return null;
    }
    long bootId = ClipId.truncateBootId(id.chain().bootId());
    return reports.stream()
        .filter(report -> report.timeMs >= receivedMs)
        .map(report -> computeBounds(report, bootId, alert.createdAtMs()))
        .min(Comparator.comparingLong(Bounds::latestMs))
        .orElse(null);
  }

  private static Bounds computeBounds(Report report, long bootId, long createdAtMs) {
    if (report.bootId != bootId) {
      return new Bounds(Long.MIN_VALUE, report.timeMs - report.clock.uptimeMs());
    }
    long stepMs = report.clock.stepMs() < MIN_STEP_MS ? 0 : report.clock.stepMs();
    long estimateMs = createdAtMs + report.errorMs;
    return new Bounds(estimateMs - stepMs, estimateMs + stepMs);
  }
}
