package org.guardmesh.lab.timing;

import java.util.List;
import org.guardmesh.emulator.Point;

/**
 * A fixed route over the radio, with cut-through forwarding of each datagram on an idle channel.
 */
record Route(List<Hop> hops, boolean endsOnLan) {
  private static final double HOST_MS = 1.5;
  private static final double LAN_MS = 0.2 + HOST_MS;

  /** A 20 m hop, plus the 37 m at which an interferer is 9.3 dB weaker. */
  private static final double REUSE_M = 57;

  /** One link, with the expected number of transmissions of each datagram. */
  record Hop(Point senderPost, double transmissionCount) {}

  /** Senders within {@link #REUSE_M} take turns, so the busiest such group paces later symbols. */
  double computeTransferMs(double slotMs, int symbolCount) {
    double bottleneckCount = 0;
    for (int index = 0; index < hops.size(); index++) {
      Point first = hops.get(index).senderPost();
      double groupCount =
          hops.subList(index, hops.size()).stream()
              .filter(hop -> hop.senderPost().getDistanceM(first.xM(), first.yM()) < REUSE_M)
              .mapToDouble(Hop::transmissionCount)
              .sum();
      bottleneckCount = Math.max(bottleneckCount, groupCount);
    }
    double slotCount =
        hops.stream().mapToDouble(Hop::transmissionCount).sum()
            + (symbolCount - 1) * bottleneckCount;
    return HOST_MS * hops.size() + (endsOnLan ? LAN_MS : 0) + slotMs * slotCount;
  }
}
