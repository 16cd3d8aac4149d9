package org.guardmesh.core.routing;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.MessageType;

/**
 * Floods a packet that routes cannot deliver: a few hops around a destination that has just moved,
 * or the whole venue if nothing is known of it.
 *
 * <p>A node charges its budgets for every such flood that it hears, not only for its own, so they
 * limit the total in a neighborhood whatever the number of senders. The charge rises with the load,
 * so that failures which load causes do not add more of it.
 */
final class PacketFlooder {
  private static final int LOCAL_HOPS = 8;
  private static final int LOCAL_FLOODS_PER_SECOND = 50;
  private static final int GLOBAL_FLOODS_PER_SECOND = 40;

  /** After a local flood, the next packet for its destination within this time floods globally. */
  private static final long ESCALATION_US = 500_000;

  private static final int MAX_RECENT_FLOODS = 64;

  /**
   * In congestion, many viewers' requests to one source fail together, and one flood serves them
   * all.
   */
  private static final long CONGESTED_INTERVAL_US = 150_000;

  private record RecentFlood(int destination, int payloadCode, boolean isLocal, long timeUs) {}

  /** One of the two flood radii, with its own wire type so that a receiver can charge it. */
  private record Scope(MessageType<Packet> type, int hopLimit, TokenBucket budget) {}

  private final NodeContext context;
  private final LoadMonitor load;
  private final Flooder flooder;
  private final Counters<RoutingCounter> counters;
  private final Scope local;
  private final Scope global;
  private final ArrayDeque<RecentFlood> recentFloods = new ArrayDeque<>();

  PacketFlooder(
      NodeContext context,
      LoadMonitor load,
      Flooder flooder,
      PayloadRegistry<?> payloads,
      Consumer<Packet> receiver) {
    this.context = context;
    this.load = load;
    this.flooder = flooder;
    this.counters = context.getCounters(RoutingCounter.class);
    local = createScope(21, LOCAL_HOPS, LOCAL_FLOODS_PER_SECOND, payloads);
    global = createScope(22, Flooder.UNLIMITED_HOPS, GLOBAL_FLOODS_PER_SECOND, payloads);
    for (Scope scope : List.of(local, global)) {
      flooder.register(
          scope.type(),
          (origin, packet, sender, senderCost, isFirstCopy) -> {
            if (isFirstCopy) {
              recordFlood(packet, scope);
              if (packet.destination() == context.getDeviceId()) {
                receiver.accept(packet);
              }
            }
          });
    }
  }

  private static Scope createScope(
      int code, int hopLimit, int floodsPerSecond, PayloadRegistry<?> payloads) {
    TokenBucket budget = new TokenBucket(floodsPerSecond, 2 * floodsPerSecond);
    return new Scope(new Packet.Codec(code, payloads).type, hopLimit, budget);
  }

  /**
   * Floods {@code packet} locally, or globally if the last flood for its destination was local and
   * recent. No flood is acknowledged, and a destination that crossed a wall can be many hops away.
   */
  void floodNearby(Packet packet) {
    flood(packet, isRepeated(packet));
  }

  /**
   * Floods {@code packet} globally. Half of that budget is kept for destinations whose last flood
   * was local and probably missed, so that a shortage does not become one destination's outage.
   */
  void floodGlobally(Packet packet) {
    flood(
        packet,
        isRepeated(packet)
            || global.budget().getTokens(context.getNowUs()) > GLOBAL_FLOODS_PER_SECOND);
  }

  private boolean isRepeated(Packet packet) {
    long oldestUs = context.getNowUs() - ESCALATION_US;
    return recentFloods.stream()
        .anyMatch(
            flood ->
                flood.isLocal()
                    && flood.destination() == packet.destination()
                    && flood.timeUs() > oldestUs);
  }

  private boolean isRedundant(Packet packet) {
    long oldestUs = context.getNowUs() - CONGESTED_INTERVAL_US;
    return packet.trafficClass() != TrafficClass.ALERT
        && FloodScheduler.isCongested(load)
        && recentFloods.stream()
            .anyMatch(
                flood ->
                    flood.destination() == packet.destination()
                        && flood.payloadCode() == packet.payload().code()
                        && flood.timeUs() > oldestUs);
  }

  private void recordFlood(Packet packet, Scope scope) {
    scope.budget().borrow(FloodScheduler.getLoadFactor(load), context.getNowUs());
    recentFloods.removeIf(flood -> flood.destination() == packet.destination());
    if (recentFloods.size() == MAX_RECENT_FLOODS) {
      recentFloods.remove();
    }
    recentFloods.add(
        new RecentFlood(
            packet.destination(),
            packet.payload().code(),
            scope.equals(local),
            context.getNowUs()));
  }

  private void flood(Packet packet, boolean isGlobalPreferred) {
    long nowUs = context.getNowUs();
    boolean isGlobal = isGlobalPreferred && global.budget().getTokens(nowUs) >= 1;
    Scope scope = isGlobal ? global : local;
    if (scope.budget().getTokens(nowUs) >= 1 && !isRedundant(packet)) {
      recordFlood(packet, scope);
      counters.increment(
          isGlobal
              ? RoutingCounter.PACKET_FLOODED_GLOBALLY
              : RoutingCounter.PACKET_FLOODED_LOCALLY);
      flooder.flood(packet.trafficClass(), packet.toFlooded(scope.type()), scope.hopLimit());
    } else {
      counters.increment(RoutingCounter.PACKET_DROPPED_NO_ROUTE);
    }
  }
}
