package org.guardmesh.core.service.video;

import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.transport.Stream;

/** Keeps every source that command watches or pins informed of that, over the link-state routes. */
final class DemandSender {
  private static final long MIN_RETRY_US = 150_000;

  private static final class Entry {
    private Demand sent = Demand.NONE;
    private long sentUs = Timer.DISTANT_PAST_US;
    private final Backoff retry = new Backoff(MIN_RETRY_US, Demand.RENEWAL_INTERVAL_US);
  }

  private final Router router;
  private final Flooder flooder;
  private final FeedDirectory directory;
  private final Map<Integer, Entry> entries = new TreeMap<>();

  DemandSender(RoutingService routing, FeedDirectory directory) {
    router = routing.getRouter();
    flooder = routing.getFlooder();
    this.directory = directory;
  }

  /** Forgets what {@code source} was told, because its camera has just started. */
  void forget(int source) {
    entries.remove(source);
  }

  /** Forgets all sources without telling them, because another screen has taken over. */
  void clear() {
    entries.clear();
  }

  /** Sends each demand that has changed or is due, and ends those that {@code demands} omits. */
  void update(Map<Integer, Demand> demands, long nowUs) {
    for (Iterator<Integer> sources = entries.keySet().iterator(); sources.hasNext(); ) {
      int source = sources.next();
      if (!demands.containsKey(source)) {
        sources.remove();
        router.send(source, TrafficClass.VIDEO_SIGNAL, Demand.NONE);
      }
    }
    demands.forEach((source, demand) -> sendIfDue(source, demand, nowUs));
  }

  /** Data is the acknowledgement, so a demand is repeated sooner while none arrives. */
  private void sendIfDue(int source, Demand demand, long nowUs) {
    Entry entry = entries.computeIfAbsent(source, unused -> new Entry());
    Stream stream = directory.find(source);
    boolean isAcknowledged =
        stream != null
            && (stream.getChunks().getArrivals().isReceiving(nowUs) || stream.isRefused())
            && demand.isPinned() == (stream.getFlowClass() == FlowClass.PINNED_BASE);
    boolean isChanged = !demand.equals(entry.sent);
    if (isChanged
        || nowUs - entry.sentUs
            >= (isAcknowledged ? Demand.RENEWAL_INTERVAL_US : entry.retry.getIntervalUs())) {
      entry.retry.updateInterval(!isChanged && !isAcknowledged);
      entry.sent = demand;
      entry.sentUs = nowUs;
      // A pin must pass while video yields, because it decides which video does.
      router.send(
          source, demand.isPinned() ? TrafficClass.SIGNAL : TrafficClass.VIDEO_SIGNAL, demand);
      if (demand.isPinned()
          && (stream == null
              ? isChanged
              : !stream.getState().isEnded() && stream.getFlowClass() != FlowClass.PINNED_BASE)) {
        flooder.flood(
            TrafficClass.SIGNAL, new PinRequest(source, demand.isPushed()), Flooder.UNLIMITED_HOPS);
      }
    }
  }
}
