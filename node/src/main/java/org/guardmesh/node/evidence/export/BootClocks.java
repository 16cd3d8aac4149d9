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

  /**
   * The recording times between which an alert was created.
   *
   * @param plausibleLatestMs the latest time if the clock kept its error across its device's
   *     restart
   */
  record Bounds(long earliestMs, long latestMs, long plausibleLatestMs) {}

  /** {@code previousRunEndMs} is the end of the recorder's run before the one with this report. */
  private record Report(
      long timeMs, long previousRunEndMs, long bootId, long errorMs, Backlog.ClockReport clock) {}

  private final List<Report> reports = new ArrayList<>();

  void addBacklog(Backlog backlog, long timeMs, RecordingClock clock) {
    if (backlog.clock() != null) {
      int run = clock.getRunCount() - 1;
      long previousRunEndMs = run == 0 ? Long.MIN_VALUE : clock.getRunEndUs(run - 1) / 1000;
      reports.add(
          new Report(
              timeMs,
              previousRunEndMs,
              backlog.bootId(),
              timeMs - backlog.wallTimeMs(),
              backlog.clock()));
    }
  }

  /**
   * A report's transit time makes its bounds late, so the earliest ones count. The recorder's wall
   * clock may have misjudged a downtime. So only reports of the arrival's run count, and they put
   * no upper bound inside an earlier run.
   */
  @Nullable Bounds findBounds(RecordedAlert alert, long receivedMs) {
    RecordId id = RecordId.parse(alert.id());
    if (id == null) {
      return null;
    }
    long bootId = ClipId.truncateBootId(id.chain().bootId());
    return reports.stream()
        .filter(report -> report.timeMs >= receivedMs && report.previousRunEndMs < receivedMs)
        .map(report -> computeBounds(report, bootId, alert.createdAtMs()))
        .min(Comparator.comparingLong(Bounds::latestMs))
        .orElse(null);
  }

  private static Bounds computeBounds(Report report, long bootId, long createdAtMs) {
    long estimateMs = createdAtMs + report.errorMs;
    if (report.bootId != bootId) {
      long latestMs = Math.max(report.previousRunEndMs, report.timeMs - report.clock.uptimeMs());
      return new Bounds(Long.MIN_VALUE, latestMs, Math.min(latestMs, estimateMs));
    }
    long stepMs = report.clock.stepMs() < MIN_STEP_MS ? 0 : report.clock.stepMs();
    long latestMs = Math.max(report.previousRunEndMs, estimateMs + stepMs);
    return new Bounds(estimateMs - stepMs, latestMs, latestMs);
  }
}
