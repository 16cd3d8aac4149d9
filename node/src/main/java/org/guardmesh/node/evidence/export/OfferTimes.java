package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;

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
  private record Report(long timeUs, long bootStartUs, long wallDelayUs, Backlog backlog) {}

  /** A clip, as one run of the recorder observed it. */
  record OfferedClip(ClipId id, int run) {}

  private final Map<Session, List<Report>> reportsBySession = new HashMap<>();

  private final Map<Integer, Map<ClipId, Long>> storedTimesUsByRun = new HashMap<>();

  void addClip(ClipId id, long timeUs, int run) {
    getStoredTimesUs(run).putIfAbsent(id, timeUs);
  }

  private Map<ClipId, Long> getStoredTimesUs(int run) {
    return storedTimesUsByRun.computeIfAbsent(run, unused -> new HashMap<>());
  }

  /** {@code wallTimeMs} is the arrival on the recorder's wall clock. */
  void addBacklog(Backlog backlog, long timeUs, long wallTimeMs, int run) {
    if (backlog.clock() != null) {
      reportsBySession
          .computeIfAbsent(new Session(backlog.bootId(), run), unused -> new ArrayList<>())
          .add(
              new Report(
                  timeUs,
                  timeUs - 1000 * backlog.clock().uptimeMs(),
                  1000 * (wallTimeMs - backlog.wallTimeMs()),
                  backlog));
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
            Backlog.Offer offer = report.backlog.offer();
            if (offer != null && offer.isAgeExact()) {
              long delayUs = report.bootStartUs - bootStartsUs[index];
              startsUs.merge(
                  new OfferedClip(offer.id(), session.run),
                  report.timeUs - delayUs - offer.ageUs(),
                  Math::min);
            }
          }
        });
    return startsUs;
  }

  /**
   * Returns {@link SharedDelay#NONE} if a backlog of the boot was prompt in {@code run}, or none
   * has an uptime.
   */
  SharedDelay findSharedDelay(long bootId, int run) {
    List<Report> reports = reportsBySession.get(new Session(bootId, run));
    if (reports == null) {
      return SharedDelay.NONE;
    }
    long[] bootStartsUs = computeBootStartsUs(reports);
    List<SharedDelay.Arrival> arrivals = new ArrayList<>();
    for (int index = 0; index < reports.size(); index++) {
      Report report = reports.get(index);
      long delayUs = report.bootStartUs - bootStartsUs[index];
      arrivals.add(
          new SharedDelay.Arrival(
              report.backlog, report.timeUs, delayUs, report.wallDelayUs - delayUs));
    }
    return SharedDelay.compute(arrivals, getStoredTimesUs(run));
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
