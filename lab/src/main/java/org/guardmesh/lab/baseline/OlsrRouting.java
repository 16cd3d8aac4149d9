package org.guardmesh.lab.baseline;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.lab.baseline.Neighborhood.Link;
import org.jspecify.annotations.Nullable;

/** OLSR (RFC 3626): topology control through multipoint relays, and shortest-hop routes. */
final class OlsrRouting implements Routing.Unicast {
  private static final int HOLD_UPDATES = 3;

  /** Routes are recomputed on demand at most this often, which is olsrd's default poll rate. */
  private static final long ROUTE_LIFETIME_US = 50_000;

  private final Station station;
  private final Neighborhood neighborhood;
  private final long holdUs;

  /** The latest advertisement of each origin and its expiry, by device ID. */
  private Packet.@Nullable TopologyControl[] topology = new Packet.TopologyControl[0];

  private long[] expiriesUs = new long[0];

  /** By destination; 0 for none. */
  private char[] nextHops = new char[0];

  private long routesExpiryUs;
  private int sequence;
  private long advertiseUntilUs;

  OlsrRouting(Station station) {
    this.station = station;
    neighborhood = new Neighborhood(station, () -> {});
    holdUs = HOLD_UPDATES * station.settings.getUs(Setting.UPDATE_MS);
    station.repeat(station.settings.getUs(Setting.UPDATE_MS), this::advertiseSelectors);
  }

  /**
   * Advertises the neighbors that selected this node recently. Fast hellos change the relays often,
   * and an instantaneous sample can leave a node with no advertiser.
   */
  private void advertiseSelectors() {
    long nowUs = station.context.getNowUs();
    int[] selectors =
        neighborhood.listSymmetricLinks().stream()
            .filter(
                link ->
                    link.wasSelectorSince(nowUs - station.settings.getUs(Setting.SELECTOR_HOLD_MS)))
            .mapToInt(link -> link.neighbor)
            .toArray();
    if (selectors.length > 0) {
      advertiseUntilUs = nowUs + holdUs;
    }
    // An empty advertisement withdraws the earlier ones until they have expired anyway.
    if (nowUs < advertiseUntilUs) {
      sequence = (sequence + 1) & 0xffff;
      station.broadcastControl(new Packet.TopologyControl(station.deviceId, sequence, selectors));
    }
  }

  @Override
  public void onControl(int sender, Medium medium, long address, Packet.Part part) {
    if (part instanceof Packet.TopologyControl advertisement) {
      onAdvertisement(sender, advertisement);
    } else {
      neighborhood.onHello(sender, medium, address, (Packet.Hello) part);
    }
  }

  private void onAdvertisement(int sender, Packet.TopologyControl advertisement) {
    int origin = advertisement.origin();
    Packet.TopologyControl known = findAdvertisement(origin);
    if (origin == station.deviceId
        || (known != null && (short) (advertisement.sequence() - known.sequence()) <= 0)
        || neighborhood.findLink(sender) == null) {
      return;
    }
    if (origin >= topology.length) {
      topology = Arrays.copyOf(topology, origin + origin / 8 + 1);
      expiriesUs = Arrays.copyOf(expiriesUs, topology.length);
    }
    topology[origin] = advertisement;
    expiriesUs[origin] = station.context.getNowUs() + holdUs;
    if (isRelayFor(sender)) {
      station.broadcastControl(advertisement);
    }
  }

  private Packet.@Nullable TopologyControl findAdvertisement(int origin) {
    return origin < topology.length && station.context.getNowUs() < expiriesUs[origin]
        ? topology[origin]
        : null;
  }

  @Override
  public boolean isRelayFor(int sender) {
    return neighborhood.isSelectedBy(sender);
  }

  @Override
  public @Nullable Link findNextHop(int destination) {
    if (station.context.getNowUs() >= routesExpiryUs) {
      routesExpiryUs = station.context.getNowUs() + ROUTE_LIFETIME_US;
      computeRoutes();
    }
    return destination < nextHops.length ? neighborhood.findLink(nextHops[destination]) : null;
  }

  /** Searches breadth first. Among equally short routes, the best first link wins. */
  private void computeRoutes() {
    List<Link> links = new ArrayList<>(neighborhood.listSymmetricLinks());
    links.sort(Comparator.comparingInt(link -> -link.getDeliveryPercent()));
    Arrays.fill(nextHops, (char) 0);
    ArrayDeque<Integer> queue = new ArrayDeque<>();
    links.forEach(link -> addRoute(link.neighbor, link.neighbor));
    for (Link link : links) {
      link.hello.symmetric().stream().filter(id -> addRoute(id, link.neighbor)).forEach(queue::add);
    }
    while (!queue.isEmpty()) {
      int node = queue.remove();
      Packet.TopologyControl advertisement = findAdvertisement(node);
      if (advertisement != null) {
        for (int selector : advertisement.selectors()) {
          if (addRoute(selector, nextHops[node])) {
            queue.add(selector);
          }
        }
      }
    }
  }

  /** Adds a route unless {@code destination} has one, and returns whether it did. */
  private boolean addRoute(int destination, int nextHop) {
    if (destination >= nextHops.length) {
      nextHops = Arrays.copyOf(nextHops, destination + destination / 8 + 1);
    }
    if (destination == station.deviceId || nextHops[destination] != 0) {
      return false;
    }
    nextHops[destination] = (char) nextHop;
    return true;
  }
}
