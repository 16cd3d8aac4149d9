package org.guardmesh.lab.baseline;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.lab.baseline.Neighborhood.Link;
import org.jspecify.annotations.Nullable;

/**
 * BATMAN in the structure of batman-adv's version V: neighbor probes measure links, and every node
 * floods originator messages, from which the others keep only next hops.
 *
 * <p>The emulated radio has one rate, so the metric is expected transmissions, not throughput. A
 * node rebroadcasts each sequence number once, with the best cost heard while it aggregates.
 */
final class BatmanRouting implements Routing.Unicast {
  private static final int HOLD_UPDATES = 5;
  private static final int PERFECT_LINK_COST = 16;
  private static final int MAX_COST = 0xffff;

  private final Station station;
  private final Neighborhood neighborhood;
  private final long holdUs;
  private final List<Route> pendingRoutes = new ArrayList<>();
  private final Timer rebroadcastTimer;
  private @Nullable Route[] routes = new Route[0];
  private int sequence;

  /** The two best neighbors towards one originator; a neighbor ID of 0 is none. */
  private static final class Route {
    private final int origin;
    private int sequence;
    private long expiryUs;
    private int nextHop;
    private int cost;
    private int alternate;
    private int alternateCost;

    Route(int origin) {
      this.origin = origin;
    }
  }

  BatmanRouting(Station station) {
    this.station = station;
    neighborhood = new Neighborhood(station, () -> {});
    holdUs = HOLD_UPDATES * station.settings.getUs(Setting.UPDATE_MS);
    rebroadcastTimer = station.context.createTimer(this::rebroadcastPending);
    station.repeat(station.settings.getUs(Setting.UPDATE_MS), this::announceSelf);
  }

  private void announceSelf() {
    sequence = (sequence + 1) & 0xffff;
    station.broadcastControl(new Packet.Originator(station.deviceId, sequence, 0));
  }

  @Override
  public void onControl(int sender, Medium medium, long address, Packet.Part part) {
    if (!(part instanceof Packet.Originator message)) {
      neighborhood.onHello(sender, medium, address, (Packet.Hello) part);
    } else if (message.origin() != station.deviceId) {
      onOriginator(sender, message);
    }
  }

  private void onOriginator(int sender, Packet.Originator message) {
    Route route = getRoute(message.origin());
    long nowUs = station.context.getNowUs();
    int lead = nowUs >= route.expiryUs ? 1 : (short) (message.sequence() - route.sequence);
    // A neighbor that is no nearer than this node could route back through it.
    if (lead < 0 || (lead == 0 && message.cost() >= route.cost)) {
      return;
    }
    Link link = neighborhood.findLink(sender);
    if (link == null) {
      return;
    }
    int percent = link.getDeliveryPercent();
    int cost =
        Math.min(message.cost() + PERFECT_LINK_COST * 10_000 / (percent * percent), MAX_COST);
    if (lead > 0 || cost < route.cost) {
      route.alternate = route.nextHop;
      route.alternateCost = lead > 0 ? MAX_COST : route.cost;
      route.nextHop = sender;
      route.cost = cost;
    } else if (cost < route.alternateCost) {
      route.alternate = sender;
      route.alternateCost = cost;
    }
    if (lead > 0) {
      route.sequence = message.sequence();
      route.expiryUs = nowUs + holdUs;
      pendingRoutes.add(route);
      station.scheduleWithControlJitter(rebroadcastTimer);
    }
  }

  private Route getRoute(int origin) {
    if (origin >= routes.length) {
      routes = Arrays.copyOf(routes, origin + origin / 8 + 1);
    }
    Route route = routes[origin];
    if (route == null) {
      route = new Route(origin);
      routes[origin] = route;
    }
    return route;
  }

  private void rebroadcastPending() {
    for (Route route : pendingRoutes) {
      station.broadcastControl(new Packet.Originator(route.origin, route.sequence, route.cost));
    }
    pendingRoutes.clear();
    station.flushControl();
  }

  @Override
  public boolean isRelayFor(int sender) {
    return true;
  }

  @Override
  public @Nullable Link findNextHop(int destination) {
    Route route = getRoute(destination);
    for (int neighbor : new int[] {route.nextHop, route.alternate, destination}) {
      Link link = neighborhood.findLink(neighbor);
      if (link != null) {
        return link;
      }
    }
    return null;
  }
}
