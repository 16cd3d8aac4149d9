package org.guardmesh.core.transport;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Detects that base video queues on its way to this node, and tells the neighbors.
 *
 * <p>A slow driver, a bridge or a shaper adds no busy time and lets beacons overtake, so the
 * channel's load does not show it, and only the receiver can. Loss is no signal, as collisions
 * cause as much: see journal/receiver-bottleneck.md.
 */
final class Bottleneck {
  /** A symbol is late if it took this much longer than the link's fastest datagram. */
  private static final long MAX_DELAY_US = 50_000;

  /** As in CoDel, only a delay that lasts this long is a queue. A host's stall ends at once. */
  private static final long MIN_DURATION_US = 30_000;

  /** A detection or a report holds for two beacon intervals. */
  private static final long HOLD_US = 600_000;

  private final NodeContext context;
  private final LinkLayer link;
  private long lateSinceUs = Timer.NEVER;
  private long lateUs = Stream.LONG_AGO_US;
  private long detectedUs = Stream.LONG_AGO_US;
  private long reportedUs = Stream.LONG_AGO_US;

  Bottleneck(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    link.register(Congestion.TYPE, (sender, message) -> reportedUs = context.getNowUs());
    link.addBeaconSource(
        (medium, beacon) -> {
          if (medium == Medium.RADIO && isQueueing()) {
            context
                .getCounters(MediaCounter.class)
                .increment(MediaCounter.MEDIA_CONGESTION_REPORTS_SENT);
            beacon.add(new Congestion());
          }
        });
  }

  /**
   * Returns whether base video keeps reaching this node late, so that what is missing may follow.
   */
  boolean isQueueing() {
    return context.getNowUs() - detectedUs < HOLD_US;
  }

  /** Returns whether this node or any neighbor {@link #isQueueing}. */
  boolean affectsAny() {
    return isQueueing() || context.getNowUs() - reportedUs < HOLD_US;
  }

  /** Records that the last datagram of a radio neighbor has brought a base symbol. */
  void onBaseSymbol(Neighbor sender) {
    if (sender.getAccessDelayUs() <= MAX_DELAY_US) {
      lateSinceUs = Timer.NEVER;
      return;
    }
    long nowUs = context.getNowUs();
    lateSinceUs = nowUs - lateUs < HOLD_US ? Math.min(lateSinceUs, nowUs) : nowUs;
    lateUs = nowUs;
    if (nowUs - lateSinceUs >= MIN_DURATION_US) {
      if (!isQueueing()) {
        link.requestBeacon(Medium.RADIO);
      }
      detectedUs = nowUs;
    }
  }
}
