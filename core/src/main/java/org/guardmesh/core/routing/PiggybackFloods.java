package org.guardmesh.core.routing;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.Message;

/**
 * Forwards floods in the radio broadcasts that this node sends anyway, mostly beacons, so that they
 * cost no frame. A member forwards each once, and any node does if {@link
 * PendingFlood#isBackupNeeded}.
 */
final class PiggybackFloods implements LinkLayer.PiggybackSource {
  private static final int MAX_PENDING = 128;

  /** Far below {@link DuplicateFilter#MIN_RETENTION_US}, so that no flood returns as a new one. */
  private static final long LIFETIME_US = 2_000_000;

  private record Entry(PendingFlood pending, long expiryUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final Backbone backbone;
  private final Counters<RoutingCounter> counters;
  private final Map<Long, Entry> entriesByKey = new LinkedHashMap<>();

  PiggybackFloods(NodeContext context, LinkLayer link, Backbone backbone) {
    this.context = context;
    this.link = link;
    this.backbone = backbone;
    this.counters = context.getCounters(RoutingCounter.class);
    link.addPiggybackSource(this);
  }

  void originate(Flood flood) {
    PendingFlood pending = new PendingFlood(flood);
    pending.isForwardDue = true;
    add(pending);
  }

  void onFirstCopy(Neighbor sender, Flood copy, int linkCost) {
    PendingFlood pending = new PendingFlood(copy.advance(linkCost));
    pending.addCopy(sender, copy, linkCost);
    pending.isForwardDue = backbone.isBackbone() || sender.getMedium() != Medium.RADIO;
    add(pending);
  }

  void onDuplicate(Neighbor sender, Flood copy, int linkCost) {
    Entry entry = entriesByKey.get(copy.getKey());
    if (entry != null) {
      entry.pending().addCopy(sender, copy, linkCost);
    }
  }

  @Override
  public void appendTo(Predicate<Message> datagram) {
    long nowUs = context.getNowUs();
    for (Iterator<Entry> iterator = entriesByKey.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      PendingFlood pending = entry.pending();
      if (nowUs < pending.deadlineUs) {
        continue;
      }
      if (nowUs > entry.expiryUs() || !isTransmissionNeeded(pending)) {
        iterator.remove();
      } else if (link.isSuspended(pending.flood.trafficClass(), pending.flood.payload().code())) {
        counters.increment(RoutingCounter.FLOOD_DROPPED_SUSPENDED);
        iterator.remove();
      } else if (datagram.test(pending.flood)) {
        counters.increment(RoutingCounter.FLOOD_PIGGYBACKED);
        pending.transmissionCount++;
        pending.isForwardDue = false;
        // The neighboring members forward the copy within one beacon interval.
        pending.deadlineUs = nowUs + link.getBeaconIntervalUs();
      }
    }
  }

  private boolean isTransmissionNeeded(PendingFlood pending) {
    return pending.isForwardDue
        || pending.isBackupNeeded(backbone.getDependents(), backbone::isPassage);
  }

  private void add(PendingFlood pending) {
    long nowUs = context.getNowUs();
    entriesByKey.values().removeIf(entry -> nowUs > entry.expiryUs());
    if (entriesByKey.size() == MAX_PENDING) {
      counters.increment(RoutingCounter.FLOOD_DROPPED_QUEUE_FULL);
    } else {
      entriesByKey.put(pending.key, new Entry(pending, nowUs + LIFETIME_US));
    }
  }
}
