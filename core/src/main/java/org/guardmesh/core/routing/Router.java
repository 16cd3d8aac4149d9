package org.guardmesh.core.routing;

import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages to any device over the link-state routes.
 *
 * <p>Hops are acknowledged; see {@link HopSender}. A forwarder whose next hop is silent, or has
 * already had the packet, takes a detour; after too many detours it hands the packet to the {@link
 * PacketFlooder}.
 *
 * <p>An {@link TrafficClass#UPLOAD} packet is never acknowledged, flooded or entered in the
 * duplicate filter: its loss is the congestion signal, and its volume must not displace other
 * packets.
 */
public final class Router {
  /** The largest encoded body of a routed message. */
  public static final int MAX_PAYLOAD_BYTES = Flooder.MAX_PAYLOAD_BYTES - Packet.MAX_HEADER_BYTES;

  /** Within this many hops of the destination, the flood of last resort is a local one. */
  private static final int NEARBY_HOPS = 3;

  /**
   * A packet whose detours have added up to this weight is flooded. A detour costs two frames, and
   * a flood hundreds.
   */
  private static final int MAX_DETOUR_WEIGHT = 18;

  /** The weight of a hop without a route. */
  private static final int NO_ROUTE_WEIGHT = 6;

  /** The weight of a retry over another hop. Avoiding a loop weighs 1. */
  private static final int NEW_HOP_RETRY_WEIGHT = 3;

  /** The weight of a retry over the only hop, which a flood could not bypass. */
  private static final int SAME_HOP_RETRY_WEIGHT = 2;

  /** A packet with less weight may be retried in a busy crowd, which adds as much. */
  private static final int CONTENDED_RETRY_WEIGHT = 6;

  private static final int MIN_CROWD_COUNT = 80;
  private static final double CONTENDED_UTILIZATION = 0.4;

  // A hard limit, because retries cause collisions and collisions call for retries.
  private static final int RETRIES_PER_SECOND = 3;
  private static final double RETRIES_PER_PACKET = 0.05;
  private static final int RETRY_BURST = 16;

  /** Bulk packets leave this part of the burst to pins, limit reports and other signals. */
  private static final int RESERVED_RETRY_COUNT = 4;

  /** Receives one type of routed message, once each. */
  public interface Handler<M> {
    /** {@code hopCount} counts a flood that completed the delivery as one hop. */
    void onRouted(int origin, M message, int hopCount);

    /**
     * Sees a message that this node has received for another, and returns whether to forward it.
     */
    default boolean onTransit(int origin, M message) {
      return true;
    }

    /**
     * Sees a message that {@code previousHop} has passed to this node, before the methods above.
     */
    default void onHop(int origin, M message, Neighbor previousHop) {}

    /** Returns whether {@code message} is worth a flood when its route fails. */
    default boolean isFloodable(int origin, M message) {
      return true;
    }
  }

  /** Supplies next hops that follow a moving crowd sooner than link state does. */
  public interface ScreenGradient {
    /**
     * Returns the neighbors that are closer to {@code destination}, best first, if it is a screen.
     */
    List<Neighbor> rankNextHops(int destination);
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final RouteFinder routes;
  private final ScreenRedirector redirector;
  private final HopSender hopSender;
  private final PacketFlooder packetFlooder;

  private final Counters<RoutingCounter> counters;
  private final PayloadRegistry<Handler<Message>> payloads = new PayloadRegistry<>();
  private final MessageType<Packet> type = new Packet.Codec(19, payloads).type;
  private final MessageType<Packet> unacknowledgedType = new Packet.Codec(25, payloads).type;
  private final DuplicateFilter duplicates = new DuplicateFilter();
  private final TokenBucket retryBudget = new TokenBucket(RETRIES_PER_SECOND, RETRY_BURST);
  private ScreenGradient screenGradient = destination -> List.of();
  private int nextSequence;

  Router(NodeContext context, LinkLayer link, Flooder flooder, RouteFinder routes) {
    this.context = context;
    this.link = link;
    this.routes = routes;
    this.redirector = new ScreenRedirector(context, link, routes);
    this.counters = context.getCounters(RoutingCounter.class);
    this.hopSender = new HopSender(context, link, unacknowledgedType, this::onHopFailure);
    this.packetFlooder =
        new PacketFlooder(context, link.getLoadMonitor(), flooder, payloads, this::onFloodedPacket);

    this.nextSequence = context.getRandom().nextInt();
    link.register(
        type,
        (sender, packet) -> {
          hopSender.acknowledge(packet, sender);
          onPacket(sender, packet);
        });
    link.register(unacknowledgedType, (sender, packet) -> onPacket(sender, packet.withType(type)));
  }

  @SuppressWarnings("unchecked") // The registry returns the handler only for payloads of its type.
  public <M extends Message> void register(MessageType<M> payloadType, Handler<M> handler) {
    payloads.register(payloadType, (Handler<Message>) handler);
  }

  /**
   * Registers a type that any screen can handle. A relay or screen without a route to the
   * destination redirects such a message to its nearest screen, and becomes its origin.
   */
  public <M extends Message> void registerForAnyScreen(
      MessageType<M> payloadType, Handler<M> handler) {
    register(payloadType, handler);
    redirector.addType(payloadType);
  }

  public void setScreenGradient(ScreenGradient gradient) {
    screenGradient = gradient;
  }

  /** Sends {@code message} to {@code destination}, best effort. */
  public void send(int destination, TrafficClass trafficClass, Message message) {
    int origin = context.getDeviceId();
    Packet packet =
        new Packet(
            type,
            origin,
            nextSequence++,
            destination,
            trafficClass,
            0,
            0,
            new int[0],
            Payload.create(message, MAX_PAYLOAD_BYTES));
    if (admitPacket(packet)) {
      counters.increment(RoutingCounter.PACKET_ORIGINATED);
      dispatch(packet);
    }
  }

  /**
   * Returns the next hop and cost towards {@code destination}, or null without a known path. One
   * computation serves all destinations for up to 700 ms.
   */
  public @Nullable Route findRoute(int destination) {
    return routes.findRoute(destination);
  }

  /**
   * Returns the same without passing through {@code excludedIds}. Each call computes all routes.
   */
  public @Nullable Route findDetour(int destination, int[] excludedIds) {
    return routes.findDetour(destination, excludedIds);
  }

  /**
   * Returns the route of a subscription to the stream of {@code source} that avoids {@code
   * excludedIds}. A guard without a radio has no link state, and asks its relay.
   */
  public @Nullable Route findSubscriptionRoute(int source, int[] excludedIds) {
    Route route = excludedIds.length == 0 ? findRoute(source) : findDetour(source, excludedIds);
    if (route != null || context.getConfig().role() != Role.GUARD) {
      return route;
    }
    Neighbor hop = routes.findDefaultHop(excludedIds);
    return hop == null || hop.getMedium() != Medium.UPLINK
        ? null
        : new Route(source, hop, hop.getCost(), 2);
  }

  private void onPacket(Neighbor sender, Packet packet) {
    if (admitPacket(packet)) {
      Handler<Message> handler = payloads.findHandler(packet.payload());
      Message message = payloads.findMessage(packet.payload());
      if (handler != null && message != null) {
        handler.onHop(packet.origin(), message, sender);
      }
      Packet advanced = packet.advance(sender.getId());
      Integer screenId = redirector.findNewDestination(advanced);
      // That screen may have forwarded the packet, and would drop the same key as a duplicate.
      dispatch(
          screenId == null
              ? advanced
              : advanced.redirect(context.getDeviceId(), nextSequence++, screenId));
    }
  }

  private void onFloodedPacket(Packet packet) {
    if (admitPacket(packet)) {
      deliver(packet, packet.hopCount() + 1);
    }
  }

  private void onHopFailure(Packet packet, Neighbor nextHop) {
    routes.reportFailure(nextHop);
    if (isContended() && packet.trafficClass() != TrafficClass.ALERT) {
      onContendedHopFailure(packet, nextHop);
    } else if ((packet.trafficClass() == TrafficClass.ALERT && !link.isColliding())
        || tryTakeRetry(packet)) {
      forward(packet, nextHop);
    } else if (routes.isLastSeenNearby(packet.destination()) && isFloodable(packet)) {
      packetFlooder.floodNearby(packet);
    } else {
      counters.increment(RoutingCounter.PACKET_DROPPED_RETRY_BUDGET);
    }
  }

  private boolean isContended() {
    LoadMonitor load = link.getLoadMonitor();
    return load.getCrowdCount() > MIN_CROWD_COUNT && load.getUtilization() > CONTENDED_UTILIZATION;
  }

  /**
   * In a busy crowd, it is often the acknowledgement that is lost or late, and each retry starts a
   * copy at a node with a budget of its own. A flood there is both faster and cheaper.
   */
  private void onContendedHopFailure(Packet packet, Neighbor nextHop) {
    if (packet.trafficClass() != TrafficClass.BULK && isFloodable(packet)) {
      flood(packet, routes.isLastSeenNearby(packet.destination()));
    } else if (packet.detourWeight() < CONTENDED_RETRY_WEIGHT) {
      forward(packet.addDetour(CONTENDED_RETRY_WEIGHT), nextHop);
    } else {
      counters.increment(RoutingCounter.PACKET_DROPPED_RETRY_BUDGET);
    }
  }

  private void flood(Packet packet, boolean isNearby) {
    if (isNearby) {
      packetFlooder.floodNearby(packet);
    } else {
      packetFlooder.floodGlobally(packet);
    }
  }

  private boolean tryTakeRetry(Packet packet) {
    long nowUs = context.getNowUs();
    return (packet.trafficClass() != TrafficClass.BULK
            || retryBudget.getTokens(nowUs) > RESERVED_RETRY_COUNT)
        && retryBudget.tryTake(1, nowUs);
  }

  /** Enters {@code packet} in the duplicate filter, and returns whether it is new. */
  private boolean admitPacket(Packet packet) {
    if (packet.isUpload()) {
      return true;
    }
    long key =
        packet.destination() == context.getDeviceId() ? packet.getKey() : packet.getForwardingKey();
    DuplicateFilter.Result result = duplicates.add(key, packet.trafficClass(), context.getNowUs());
    if (result == DuplicateFilter.Result.DUPLICATE) {
      counters.increment(RoutingCounter.PACKET_DROPPED_DUPLICATE);
    } else if (result == DuplicateFilter.Result.FULL) {
      counters.increment(RoutingCounter.PACKET_DROPPED_FILTER_FULL);
    }
    return result == DuplicateFilter.Result.NEW;
  }

  private void dispatch(Packet packet) {
    if (packet.destination() == context.getDeviceId()) {
      deliver(packet, packet.hopCount());
    } else if (packet.hopCount() >= Packet.MAX_HOPS) {
      counters.increment(RoutingCounter.PACKET_DROPPED_HOP_LIMIT);
    } else {
      retryBudget.borrow(-RETRIES_PER_PACKET, context.getNowUs());
      Handler<Message> handler = payloads.findHandler(packet.payload());
      Message message = payloads.findMessage(packet.payload());
      if (handler == null
          || message == null
          || packet.hopCount() == 0
          || handler.onTransit(packet.origin(), message)) {

        forward(packet, null);
      }
    }
  }

  private void deliver(Packet packet, int hopCount) {
    Handler<Message> handler = payloads.findHandler(packet.payload());
    Message message = payloads.findMessage(packet.payload());
    if (handler == null || message == null) {
      counters.increment(RoutingCounter.ROUTING_DROPPED_UNKNOWN_TYPE);
    } else {
      counters.increment(RoutingCounter.PACKET_DELIVERED);
      handler.onRouted(packet.origin(), message, hopCount);
    }
  }

  private void forward(Packet received, @Nullable Neighbor failedHop) {
    int destination = received.destination();
    Route route = findNextRoute(received);
    boolean isBacktracking = route != null && received.hasVisited(route.nextHop().getId());
    if (isBacktracking) {
      route = routes.findDetour(destination, received.recentIds());
    }
    boolean isNearby =
        (route != null && route.hopCount() <= NEARBY_HOPS) || routes.isLastSeenNearby(destination);
    Neighbor nextHop = null;
    Packet packet = received;
    if (route != null) {
      nextHop = route.nextHop();
      if (failedHop != null || isBacktracking) {
        int retryWeight = failedHop == nextHop ? SAME_HOP_RETRY_WEIGHT : NEW_HOP_RETRY_WEIGHT;
        packet = received.addDetour(failedHop == null ? 1 : retryWeight);
      }
    } else if (!isNearby) {
      // A node that has just booted has no link state, but the members around it do.
      nextHop = routes.findDefaultHop(received.recentIds());
      packet = received.addDetour(NO_ROUTE_WEIGHT);
    }
    if ((nextHop == null || nextHop.getMedium() == Medium.RADIO)
        && link.isSuspended(packet.trafficClass(), packet.payload().code())) {
      counters.increment(RoutingCounter.PACKET_DROPPED_SUSPENDED);
    } else if (nextHop != null && packet.detourWeight() < MAX_DETOUR_WEIGHT) {
      hopSender.send(packet, nextHop);
    } else if (!isFloodable(packet)) {
      counters.increment(RoutingCounter.PACKET_DROPPED_NO_ROUTE);
    } else {
      flood(packet, isNearby);
    }
  }

  /**
   * Prefers the gradient, except for an upload, whose volume needs the links that suit the load.
   */
  private @Nullable Route findNextRoute(Packet packet) {
    int destination = packet.destination();
    if (!packet.isUpload()) {
      for (Neighbor neighbor : screenGradient.rankNextHops(destination)) {
        if (!packet.hasVisited(neighbor.getId()) && !routes.isSuspect(neighbor)) {
          return new Route(destination, neighbor, neighbor.getCost(), Packet.MAX_HOPS);
        }
      }
    }
    return routes.findRoute(destination);
  }

  private boolean isFloodable(Packet packet) {
    Handler<Message> handler = payloads.findHandler(packet.payload());
    Message message = payloads.findMessage(packet.payload());
    return !packet.isUpload()
        && (handler == null || message == null || handler.isFloodable(packet.origin(), message));
  }
}
