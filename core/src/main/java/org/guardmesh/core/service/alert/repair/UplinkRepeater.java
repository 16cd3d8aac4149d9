package org.guardmesh.core.service.alert.repair;

import java.util.ArrayDeque;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.UplinkPacer;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.record.Bundle;

/**
 * Sends a small repair through a choked cell a second time, because a loss there costs a second.
 */
final class UplinkRepeater {
  private static final int MAX_BUNDLE_COUNT = 10;

  private static final int MAX_CONGESTED_BUNDLE_COUNT = 2;

  /** Keeps the copies out of one datagram, and lets other peers' first copies pass. */
  private static final long DELAY_US = 50_000;

  private record Repeat(Neighbor peer, List<Bundle> bundles, long dueUs) {}

  private final NodeContext context;
  private final UplinkPort port;
  private final AlertLink link;
  private final Timer timer;

  /** In bytes, for all peers: a relay's bridges may share one cell. */
  private final TokenBucket budget = new TokenBucket(4_000, 20_000);

  private final ArrayDeque<Repeat> repeats = new ArrayDeque<>(0);

  UplinkRepeater(NodeContext context, UplinkPort port, AlertLink link) {
    this.context = context;
    this.port = port;
    this.link = link;
    this.timer = context.createTimer(this::sendNext);
  }

  /** Notes that {@code bundles} were just queued for {@code peer}, on any medium. */
  void onSent(Neighbor peer, List<Bundle> bundles) {
    if (peer.getMedium() != Medium.UPLINK
        || bundles.isEmpty()
        || port.getRoundTripUs(peer) < UplinkPacer.FAST_ROUND_TRIP_US) {
      return;
    }
    port.yieldToAlertRepair();
    boolean hasQueue = port.isBottleneck() || port.isCongested(peer);
    if (bundles.size() <= (hasQueue ? MAX_CONGESTED_BUNDLE_COUNT : MAX_BUNDLE_COUNT)
        && budget.tryTake(bundles.stream().mapToInt(Bundle::getSize).sum(), context.getNowUs())) {
      repeats.add(new Repeat(peer, bundles, context.getNowUs() + DELAY_US));
      timer.scheduleAt(repeats.element().dueUs());
    }
  }

  private void sendNext() {
    Repeat repeat = repeats.remove();
    repeat.bundles().forEach(bundle -> link.unicast(repeat.peer(), bundle));
    if (!repeats.isEmpty()) {
      timer.scheduleAt(repeats.element().dueUs());
    }
  }
}
