package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The admission cutoffs that neighbors advertise. They hear senders that are hidden from this node,
 * so it obeys them too.
 */
final class NeighborCutoffs {
  /** Outlasts one lost beacon. */
  static final long LIFETIME_US = 800_000;

  private record Report(int deviceId, long cutoff, long receivedUs) {}

  private final List<Report> reports = new ArrayList<>(0);

  void add(int deviceId, long cutoff, long nowUs) {
    reports.removeIf(report -> report.deviceId() == deviceId);
    reports.add(new Report(deviceId, cutoff, nowUs));
  }

  /**
   * Returns the strictest cutoff that {@code quorum} nodes agree on, this one included. The
   * strictest of dozens would follow whichever estimate is the noisiest, or one slow device.
   */
  long combine(long own, int quorum, double slowdown, long nowUs) {
    // A slow channel has fewer beacons.
    reports.removeIf(report -> nowUs - report.receivedUs() > LIFETIME_US * Math.sqrt(slowdown));
    if (reports.size() + 1 < quorum) {
      return FlowRank.NO_CUTOFF;
    }
    long[] cutoffs = new long[reports.size() + 1];
    Arrays.setAll(cutoffs, index -> index < reports.size() ? reports.get(index).cutoff() : own);
    Arrays.sort(cutoffs);
    return cutoffs[quorum - 1];
  }
}
