package org.guardmesh.lab.baseline;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Medium;
import org.jspecify.annotations.Nullable;

/** Link sensing and two-hop knowledge from periodic hellos (RFC 3626, sections 6 to 8 and 14). */
final class Neighborhood {
  /** The result of {@link Link#getCost} for a radio link that loses nothing. */
  static final int LOSSLESS_RADIO_COST = 100;

  private static final int LAN_COST = 1;
  private static final int COST_PER_SQUARED_DB = 10;
  private static final int MAX_LINK_COST = 5_000;
  private static final double SIGNAL_SMOOTHING = 0.25;
  private static final int WINDOW_HELLOS = 16;

  /** How far below the admission threshold a link's delivery must fall before it is dropped. */
  private static final int HYSTERESIS_PERCENT = 20;

  /** Keeps a hello within one datagram. */
  private static final int MAX_LINK_COUNT = 700;

  private final Station station;
  private final int mprCoverage;
  private final long helloIntervalUs;
  private final long holdUs;
  private final int minLinkPercent;
  private final Map<Integer, Link> links = new LinkedHashMap<>();
  private int sequence;

  /** What this node knows of one neighbor. */
  final class Link {
    final int neighbor;
    Medium medium;
    long address;
    Packet.Hello hello;

    /** One bit for each recent hello, the latest lowest: whether it arrived. */
    private int receivedMask;

    private int observedCount;
    private long heardUs;
    private long selectedUs = Long.MIN_VALUE;
    private boolean isAdmitted;
    private double meanSignalDbm = Double.NaN;

    private Link(int neighbor, Medium medium, Packet.Hello hello) {
      this.neighbor = neighbor;
      this.medium = medium;
      this.hello = hello;
    }

    int getDeliveryPercent() {
      return 100 * Integer.bitCount(receivedMask & ((1 << WINDOW_HELLOS) - 1)) / observedCount;
    }

    /**
     * Returns the cost of sending a full-size frame, from the mean received power or, without one,
     * from the hellos' delivery.
     */
    int getCost() {
      if (medium == Medium.LAN) {
        return LAN_COST;
      }
      double delivery = getDeliveryPercent() / 100.0;
      double deficitDb =
          Math.max(0, -station.settings.get(Setting.WEAK_SIGNAL_DBM) - meanSignalDbm);
      double cost =
          Double.isNaN(meanSignalDbm)
              ? LOSSLESS_RADIO_COST / (delivery * delivery)
              : LOSSLESS_RADIO_COST + COST_PER_SQUARED_DB * deficitDb * deficitDb;
      return (int) Math.min(MAX_LINK_COST, cost);
    }

    boolean hasRecentHello() {
      return station.context.getNowUs() - heardUs <= 2 * helloIntervalUs;
    }

    private boolean isHeard() {
      return isAdmitted && station.context.getNowUs() - heardUs <= holdUs;
    }

    boolean isSymmetric() {
      return isHeard() && hello.heard().get(station.deviceId);
    }

    boolean wasSelectorSince(long timeUs) {
      return isSelector() || selectedUs >= timeUs;
    }

    private boolean isSelector() {
      return isHeard() && hello.relays().get(station.deviceId);
    }
  }

  /** Starts sending hellos. {@code onRefresh} runs after each one. */
  Neighborhood(Station station, Runnable onRefresh) {
    this.station = station;
    mprCoverage = station.settings.get(Setting.MPR_COVERAGE);
    helloIntervalUs = station.settings.getUs(Setting.HELLO_MS);
    holdUs = helloIntervalUs * station.settings.get(Setting.HOLD_HELLOS);
    minLinkPercent = station.settings.get(Setting.MIN_LINK_PERCENT);
    station.repeat(
        helloIntervalUs,
        () -> {
          sendHello();
          onRefresh.run();
        });
  }

  /** Returns the link to {@code neighbor}, if it is symmetric. */
  @Nullable Link findLink(int neighbor) {
    Link link = links.get(neighbor);
    return link != null && link.isSymmetric() ? link : null;
  }

  List<Link> listSymmetricLinks() {
    return links.values().stream().filter(Link::isSymmetric).toList();
  }

  boolean isSelectedBy(int neighbor) {
    Link link = links.get(neighbor);
    return link != null && link.isSelector();
  }

  void onSignal(int sender, int signalDbm) {
    Link link = links.get(sender);
    if (link != null) {
      link.meanSignalDbm =
          Double.isNaN(link.meanSignalDbm)
              ? signalDbm
              : link.meanSignalDbm + SIGNAL_SMOOTHING * (signalDbm - link.meanSignalDbm);
    }
  }

  void onHello(int sender, Medium medium, long address, Packet.Hello hello) {
    Link link = links.get(sender);
    int gap = link == null ? 1 : (hello.sequence() - link.hello.sequence()) & 0xffff;
    if (link == null || gap > WINDOW_HELLOS) {
      if (link == null && links.size() == MAX_LINK_COUNT) {
        return;
      }
      link = new Link(sender, medium, hello);
      links.put(sender, link);
      gap = 1;
    }
    if (medium == Medium.LAN || link.medium == medium) {
      link.medium = medium;
      link.address = address;
    }
    link.hello = hello;
    link.heardUs = station.context.getNowUs();
    if (hello.relays().get(station.deviceId)) {
      link.selectedUs = link.heardUs;
    }
    link.receivedMask = link.receivedMask << gap | 1;
    link.observedCount = Math.min(link.observedCount + gap, WINDOW_HELLOS);
    link.isAdmitted =
        link.getDeliveryPercent() >= minLinkPercent - (link.isAdmitted ? HYSTERESIS_PERCENT : 0);
  }

  private void sendHello() {
    long expiryUs = station.context.getNowUs() - WINDOW_HELLOS * helloIntervalUs;
    links.values().removeIf(link -> link.heardUs < expiryUs);
    BitSet heard = new BitSet();
    links.values().stream().filter(Link::isHeard).forEach(link -> heard.set(link.neighbor));
    List<Link> symmetricLinks = listSymmetricLinks();
    BitSet symmetric = RelaySelection.collectNeighbors(symmetricLinks);
    BitSet relays = RelaySelection.selectMprs(station.deviceId, symmetricLinks, mprCoverage);
    sequence = (sequence + 1) & 0xffff;
    station.broadcastControl(new Packet.Hello(sequence, heard, symmetric, relays));
    station.flushControl();
  }
}
