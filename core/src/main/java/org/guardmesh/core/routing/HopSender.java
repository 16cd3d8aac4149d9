package org.guardmesh.core.routing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.MessageType;

/** Sends packets over one hop, and reports those that the next hop does not acknowledge. */
final class HopSender {
  /** Receives a packet that its next hop did not acknowledge. */
  interface FailureListener {
    void onHopFailure(Packet packet, Neighbor nextHop);
  }

  /** Covers the radio's seven attempts at the packet and at its acknowledgement. */
  private static final long TIMEOUT_US = 20_000;

  /** Added in proportion to the load, which delays channel access at both ends. */
  private static final long FULL_LOAD_TIMEOUT_US = 60_000;

  /** One round trip over a slow driver, and as much again for its variance. */
  private static final int LATENCY_FACTOR = 4;

  /** Keeps a paused process from resending a packet that others have forgotten. */
  private static final long LIFETIME_US = 500_000;

  /** Further packets are sent once, without a timeout. */
  private static final int MAX_UNACKNOWLEDGED = 256;

  /** The timed-out transmissions that are kept, to measure a late acknowledgement. */
  private static final int MAX_TIMED_OUT = 16;

  private static final long MAX_TIMEOUT_US = 250_000;
  private static final long PEAK_HALF_LIFE_US = 2_000_000;

  private static final double BUSY_UTILIZATION = 0.3;
  private static final long CONFIRMATION_LIFETIME_US = 550_000;

  /**
   * All hops acknowledge the same packets, so that losses on different hops do not add up to an
   * outage.
   */
  private static final int ACKNOWLEDGED_SEQUENCE_STEP = 3;

  private record Transmission(Packet packet, Neighbor nextHop, long sentUs, long deadlineUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final MessageType<Packet> unacknowledgedType;
  private final FailureListener listener;
  private final Map<Neighbor, Long> acknowledgedUsByNeighbor = new HashMap<>();
  private final Counters<RoutingCounter> counters;
  private final List<Transmission> unacknowledged = new ArrayList<>();
  private final ArrayDeque<Transmission> timedOut = new ArrayDeque<>();
  private final Timer timer;
  private long peakRoundTripUs;
  private long peakTimeUs;

  /** Creates the sender. A packet of {@code unacknowledgedType} asks for no acknowledgement. */
  HopSender(
      NodeContext context,
      LinkLayer link,
      MessageType<Packet> unacknowledgedType,
      FailureListener listener) {
    this.context = context;
    this.link = link;
    this.unacknowledgedType = unacknowledgedType;
    this.listener = listener;
    this.counters = context.getCounters(RoutingCounter.class);
    this.timer = context.createTimer(this::onTimer);
    link.register(HopAcknowledgement.TYPE, this::onAcknowledgement);
    link.addRemovalListener(acknowledgedUsByNeighbor::remove);
  }

  void send(Packet packet, Neighbor nextHop) {
    counters.increment(RoutingCounter.PACKET_FORWARDED);
    long nowUs = context.getNowUs();
    if (maySkipAcknowledgement(packet, nextHop, nowUs)) {
      counters.increment(RoutingCounter.PACKET_SENT_UNACKNOWLEDGED);
      link.unicast(
          nextHop, packet.trafficClass(), packet.withType(unacknowledgedType), nowUs + LIFETIME_US);
      return;
    }
    long deadlineUs =
        nowUs + link.getBacklogUs(nextHop, packet.trafficClass()) + getTimeoutUs(nextHop);
    if (isAcknowledging(nextHop)
        && !packet.isUpload()
        && unacknowledged.size() < MAX_UNACKNOWLEDGED) {
      link.unicast(nextHop, packet.trafficClass(), packet, deadlineUs);
      unacknowledged.add(new Transmission(packet, nextHop, nowUs, deadlineUs));
      timer.scheduleNoLaterThan(deadlineUs);
    } else {
      link.unicast(nextHop, packet.trafficClass(), packet, nowUs + LIFETIME_US);
    }
  }

  /**
   * Acknowledgements double the frames of bulk traffic, and each lost one starts a second copy. On
   * a busy channel that would displace base video, so they only confirm that the link still exists.
   */
  private boolean maySkipAcknowledgement(Packet packet, Neighbor nextHop, long nowUs) {
    return packet.trafficClass() == TrafficClass.BULK
        && packet.sequence() % ACKNOWLEDGED_SEQUENCE_STEP != 0
        && link.getLoadMonitor().getSharedUtilization() > BUSY_UTILIZATION
        && nowUs - acknowledgedUsByNeighbor.getOrDefault(nextHop, Timer.DISTANT_PAST_US)
            < CONFIRMATION_LIFETIME_US;
  }

  void acknowledge(Packet packet, Neighbor sender) {
    if (isAcknowledging(sender) && !packet.isUpload()) {
      HopAcknowledgement message = new HopAcknowledgement(packet.origin(), packet.sequence());
      link.unicast(sender, TrafficClass.SIGNAL, message, context.getNowUs() + getTimeoutUs(sender));
    }
  }

  private long getTimeoutUs(Neighbor neighbor) {
    double utilization =
        Math.max(neighbor.getUtilization(), link.getLoadMonitor().getUtilization());
    long predictedUs =
        TIMEOUT_US
            + (long) (utilization * FULL_LOAD_TIMEOUT_US)
            + LATENCY_FACTOR * link.getExtraLatencyUs();
    // Without a queue length from the driver, only the round trips show the radio's retries.
    return Math.max(predictedUs, Math.min(MAX_TIMEOUT_US, 2 * getPeakRoundTripUs()));
  }

  private long getPeakRoundTripUs() {
    return peakRoundTripUs
        >> Math.min(Integer.SIZE, (context.getNowUs() - peakTimeUs) / PEAK_HALF_LIFE_US);
  }

  /** Removes the transmissions of a packet, and returns whether one was to {@code sender}. */
  private boolean removeAcknowledged(
      Collection<Transmission> transmissions, long key, Neighbor sender) {
    boolean isFound = false;
    for (Transmission transmission : transmissions) {
      if (transmission.packet().getKey() == key && transmission.nextHop() == sender) {
        isFound = true;
        long roundTripUs = context.getNowUs() - transmission.sentUs();
        if (roundTripUs > getPeakRoundTripUs()) {
          peakRoundTripUs = roundTripUs;
          peakTimeUs = context.getNowUs();
        }
      }
    }
    transmissions.removeIf(transmission -> transmission.packet().getKey() == key);
    return isFound;
  }

  /** An uplink's delay has no useful bound, and the uplink service detects its failures. */
  private static boolean isAcknowledging(Neighbor neighbor) {
    return neighbor.getMedium() != Medium.UPLINK;
  }

  private void onAcknowledgement(Neighbor sender, HopAcknowledgement message) {
    long key = DuplicateFilter.toKey(message.origin(), message.sequence());
    if (removeAcknowledged(unacknowledged, key, sender)) {
      acknowledgedUsByNeighbor.put(sender, context.getNowUs());
    }
    if (removeAcknowledged(timedOut, key, sender)) {
      counters.increment(RoutingCounter.PACKET_ACKNOWLEDGED_LATE);
    }
    if (unacknowledged.isEmpty()) {
      timer.cancel();
    }
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    List<Transmission> transmissions = new ArrayList<>(unacknowledged);
    unacknowledged.removeIf(transmission -> transmission.deadlineUs() <= nowUs);
    for (Transmission transmission : transmissions) {
      if (transmission.deadlineUs() > nowUs) {
        timer.scheduleNoLaterThan(transmission.deadlineUs());
      } else if (nowUs - transmission.deadlineUs() > LIFETIME_US) {
        counters.increment(RoutingCounter.PACKET_DROPPED_EXPIRED);
      } else {
        counters.increment(RoutingCounter.PACKET_HOP_FAILED);
        if (timedOut.size() == MAX_TIMED_OUT) {
          timedOut.remove();
        }
        timedOut.add(transmission);
        listener.onHopFailure(transmission.packet(), transmission.nextHop());
      }
    }
  }
}
