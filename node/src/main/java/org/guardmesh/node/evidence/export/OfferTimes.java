package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;
import org.jspecify.annotations.Nullable;

/**
 * Dates one device's clips by all its backlogs. A backlog's transit time makes its offer late, by
 * seconds on a congested path. The uptime in a faster backlog of the same boot measures that delay.
 */
final class OfferTimes {
  /** The reciprocal of the greatest relative drift of two clocks, 250 ppm. */
  private static final long DRIFT_DIVISOR = 4000;

  /** A boot of the device, as one run of the recorder observed it. */
  private record Session(long bootId, int run) {}

  /** {@code bootStartUs} is the recording time of the boot, plus the backlog's transit time. */
  private record Report(long timeUs, long bootStartUs, Backlog.@Nullable Offer offer) {}

  /** A clip, as one run of the recorder observed it. */
  record OfferedClip(ClipId id, int run) {}

  private final Map<Session, List<Report>> reportsBySession = new HashMap<>();

  void addBacklog(Backlog backlog, long timeUs, int run) {
    if (backlog.clock() != null) {
      reportsBySession
          .computeIfAbsent(new Session(backlog.bootId(), run), unused -> new ArrayList<>())
          .add(new Report(timeUs, timeUs - 1000 * backlog.clock().uptimeMs(), backlog.offer()));
    }
  }

  /** Returns the least upper bound on the start of each clip that its own boot offered. */
  Map<OfferedClip, Long> computeStartsUs() {
    Map<OfferedClip, Long> startsUs = new HashMap<>();
    reportsBySession.forEach(
        (session, reports) -> {
          long[] bootStartsUs = computeBootStartsUs(reports);
          for (int index = 0; index < reports.size(); index++) {
            Report report = reports.get(index);
            if (report.offer != null && report.offer.isAgeExact()) {
              long delayUs = report.bootStartUs - bootStartsUs[index];
              startsUs.merge(
                  new OfferedClip(report.offer.id(), session.run),
                  report.timeUs - delayUs - report.offer.ageUs(),
                  Math::min);
            }
          }
        });
    return startsUs;
  }

  /** Lowers each report's {@code bootStartUs} to that of any other, plus the drift between them. */
  private static long[] computeBootStartsUs(List<Report> reports) {
    long[] startsUs = reports.stream().mapToLong(Report::bootStartUs).toArray();
    for (int index = 1; index < startsUs.length; index++) {
      startsUs[index] = Math.min(startsUs[index], startsUs[index - 1] + getDriftUs(reports, index));
    }
    for (int index = startsUs.length - 1; index > 0; index--) {
      startsUs[index - 1] =
          Math.min(startsUs[index - 1], startsUs[index] + getDriftUs(reports, index));
    }
    return startsUs;
  }

  private static long getDriftUs(List<Report> reports, int index) {
    return Math.abs(reports.get(index).timeUs - reports.get(index - 1).timeUs) / DRIFT_DIVISOR;
  }
}
