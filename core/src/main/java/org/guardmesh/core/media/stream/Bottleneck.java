package org.guardmesh.core.media.stream;

import org.guardmesh.core.api.Medium;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.neighbor.Neighbor;
import org.guardmesh.core.runtime.NodeContext;

/**
 * Detects that base video is lost or queued on its way to this node, and tells the neighbors.
 *
 * <p>A slow driver, a bridge or a policer adds no busy time and lets beacons overtake, so the
 * channel's load does not show it, and only the receiver can. See journal/receiver-bottleneck.md.
 */
final class Bottleneck {
  /** A link that delivers fewer beacons explains its own loss. */
  private static final double CLEAN_LINK_DELIVERY = 0.8;

  /** A symbol that took this much longer than the link's fastest datagram counts as failed. */
  private static final long MAX_DELAY_US = 100_000;

  /** Collisions on a clean link seldom make this share of the symbols fail. */
  private static final double MAX_FAILED_SHARE = 0.5;

  /** The failed share is an average over about this many symbols. */
  private static final double WINDOW_COUNT = 24;

  /** A detection or a report holds for two beacon intervals. */
  private static final long HOLD_US = 600_000;

  private final NodeContext context;
  private final LinkLayer link;
  private long reportedUs = Stream.LONG_AGO_US;
  private double failedShare;
  private long fullUntilUs = Stream.LONG_AGO_US;

  Bottleneck(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    link.register(Congestion.TYPE, (sender, message) -> reportedUs = context.getNowUs());
    link.addBeaconSource(
        (medium, beacon) -> {
          if (medium == Medium.RADIO && isFull()) {
            context
                .getCounters(MediaCounter.class)
                .increment(MediaCounter.MEDIA_CONGESTION_REPORTS_SENT);
            beacon.add(new Congestion());
          }
        });
  }

  /** Returns whether most base video to this node is late or lost. */
  boolean isFull() {
    return context.getNowUs() < fullUntilUs;
  }

  /** Returns whether this node or any neighbor is behind a full bottleneck. */
  boolean affectsAny() {
    return isFull() || context.getNowUs() - reportedUs < HOLD_US;
  }

  /** Records a base symbol, and {@code lostCount} that its sender announced before it. */
  void onSymbol(Neighbor sender, int lostCount, long nowUs) {
    boolean isLate = sender.getAccessDelayUs() > MAX_DELAY_US;
    if (lostCount > 0 && sender.getInboundDelivery() > CLEAN_LINK_DELIVERY) {
      failedShare += (1 - failedShare) * lostCount / (WINDOW_COUNT + lostCount);
    }
    failedShare += ((isLate ? 1 : 0) - failedShare) / WINDOW_COUNT;
    if (failedShare > MAX_FAILED_SHARE) {
      if (!isFull()) {
        link.requestBeacon(Medium.RADIO);
      }
      fullUntilUs = nowUs + HOLD_US;
      // Each renewal needs new evidence.
      failedShare = MAX_FAILED_SHARE / 2;
    }
  }
}
