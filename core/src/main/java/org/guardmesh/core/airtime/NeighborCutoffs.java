package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The cutoffs that neighbors advertise. They hear senders that are hidden from this node, so it
 * obeys them too.
 */
final class NeighborCutoffs {
  /** Outlasts one lost beacon. */
  static final long LIFETIME_US = 800_000;

  private record Report(int deviceId, Cutoffs cutoffs, long receivedUs) {}

  private final List<Report> reports = new ArrayList<>(0);

  void add(int deviceId, Cutoffs cutoffs, long nowUs) {
    reports.removeIf(report -> report.deviceId() == deviceId);
    reports.add(new Report(deviceId, cutoffs, nowUs));
  }

  /**
   * Returns the strictest cutoffs that {@code quorum} nodes agree on, this one included. The
   * strictest of dozens would follow whichever estimate is the noisiest, or one slow device.
   */
  Cutoffs combine(Cutoffs own, int quorum, double slowdown, long nowUs) {
    // A slow channel has fewer beacons.
    reports.removeIf(report -> nowUs - report.receivedUs() > LIFETIME_US * Math.sqrt(slowdown));
    if (reports.size() + 1 < quorum) {
      return Cutoffs.NONE;
    }
    long[] admissions = new long[reports.size() + 1];
    long[] terminations = new long[admissions.length];
    for (int index = 0; index < admissions.length; index++) {
      Cutoffs cutoffs = index < reports.size() ? reports.get(index).cutoffs() : own;
      admissions[index] = cutoffs.admission();
      terminations[index] = cutoffs.termination();
    }
    Arrays.sort(admissions);
    Arrays.sort(terminations);
    return new Cutoffs(admissions[quorum - 1], terminations[quorum - 1]);
  }
}
