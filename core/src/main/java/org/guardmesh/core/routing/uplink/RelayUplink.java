package org.guardmesh.core.routing.uplink;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.UplinkPacer;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/** A relay's side of the uplink: answers probes, and bridges to the guards that ask for it. */
final class RelayUplink {
  private static final long SWEEP_INTERVAL_US = 1_000_000;
  private static final long BRIDGE_TIMEOUT_US = 4_000_000;

  /** Exceeds the longest interval between a bridge's probes. */
  private static final long ACCESS_TIMEOUT_US = 2_000_000;

  /**
   * For this long after a fast path has slowed, the bottleneck may be the relay's own connection,
   * which all paths share.
   */
  private static final long BOTTLENECK_TIMEOUT_US = 10_000_000;

  /** One bridging guard's timers, and its {@link Probe#siteId}. */
  private static final class Bridge {
    long requestedUs;
    long beaconContentDueUs;
    int siteId;
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final UplinkPort port;
  private final UplinkService.Gradient gradient;
  private final Counters<UplinkCounter> counters;
  private final Map<Neighbor, Bridge> bridges = new LinkedHashMap<>();
  private final Map<Integer, Integer> bridgeCountsBySite = new HashMap<>();
  private final Timer sweepTimer;

  /** When a bridge last reported each kind of access. */
  private final Map<CommandAccess, Long> accessReportedUs = new EnumMap<>(CommandAccess.class);

  private int linkStateBridgeId;
  private long linkStateBridgeUs = Timer.DISTANT_PAST_US;

  RelayUplink(NodeContext context, LinkLayer link, UplinkService.Gradient gradient) {
    this.context = context;
    this.link = link;
    this.port = link.getUplinkPort();
    this.gradient = gradient;
    counters = context.getCounters(UplinkCounter.class);
    sweepTimer = context.createTimer(this::sweep);
    sweepTimer.scheduleAt(context.getNowUs() + SWEEP_INTERVAL_US);
    // The reply carries the challenge, so a guard's first probe is necessarily unverified.
    link.registerReplaySafe(Probe.TYPE, this::onProbe);
  }

  private void onProbe(Neighbor guard, Probe probe) {
    if (guard.getMedium() != Medium.UPLINK) {
      return;
    }
    counters.increment(UplinkCounter.UPLINK_PROBES_ANSWERED);
    long nowUs = context.getNowUs();
    boolean isFast = isFast(1000L * probe.roundTripMs());
    boolean holdsVideo = port.hasOverdueAlerts() && (!isFast || port.isBottleneck());
    port.sendKeepalive(
        guard,
        new ProbeReply(
            probe.sequence(),
            gradient.isCommand(),
            hasBridgeWith(CommandAccess.MESH),
            hasBridgeWith(CommandAccess.JOINING_RELAYS),
            hasBridgeWith(CommandAccess.NONE) || hasLanNeighbor(),
            guard.getId() == linkStateBridgeId,
            joinsSites(),
            holdsVideo,
            gradient.getSiteId(),
            gradient.listRelayIdsOffLan()));
    if (!guard.isVerified()) {
      return;
    }
    port.setPathState(guard, probe.pathIndex(), probe.isTestingPath());
    port.onProbeAcknowledged(guard, probe.answeredSequence());
    port.onProbeSent(guard, probe.sequence());
    if (holdsVideo) {
      port.holdVideoUntil(guard, nowUs + ProbeReply.VIDEO_HOLD_US);
    }
    if (!isFast && isFast(port.getRoundTripUs(guard))) {
      port.setBottleneckUntil(nowUs + BOTTLENECK_TIMEOUT_US);
    }
    port.adaptRate(guard, probe.isCongested(), 1000L * probe.roundTripMs());
    if (!probe.isBridge()) {
      removeBridge(guard);
      return;
    }
    port.setBridge(guard, true);
    Bridge bridge = bridges.computeIfAbsent(guard, unused -> new Bridge());
    bridge.requestedUs = nowUs;
    setSite(bridge, probe.siteId());
    accessReportedUs.put(probe.access(), nowUs);
    if (probe.access() == CommandAccess.JOINING_RELAYS
        && (guard.getId() == linkStateBridgeId || nowUs - linkStateBridgeUs >= ACCESS_TIMEOUT_US)) {
      linkStateBridgeId = guard.getId();
      linkStateBridgeUs = nowUs;
    }
    if (nowUs >= bridge.beaconContentDueUs) {
      bridge.beaconContentDueUs = nowUs + UplinkService.BEACON_CONTENT_SPACING_US;
      port.sendBeaconContent(guard);
    }
  }

  private boolean hasBridgeWith(CommandAccess access) {
    return context.getNowUs() - accessReportedUs.getOrDefault(access, Timer.DISTANT_PAST_US)
        < ACCESS_TIMEOUT_US;
  }

  private boolean joinsSites() {
    return bridgeCountsBySite.size() > 1;
  }

  private void setSite(Bridge bridge, int siteId) {
    bridgeCountsBySite.computeIfPresent(
        bridge.siteId, (unused, count) -> count == 1 ? null : count - 1);
    bridge.siteId = siteId;
    if (siteId != 0) {
      bridgeCountsBySite.merge(siteId, 1, Integer::sum);
    }
  }

  private void removeBridge(Neighbor guard) {
    port.setBridge(guard, false);
    Bridge bridge = bridges.remove(guard);
    if (bridge != null) {
      setSite(bridge, 0);
    }
  }

  private boolean hasLanNeighbor() {
    return link.getNeighbors(Medium.LAN).stream()
        .anyMatch(neighbor -> neighbor.getStableCost() != Neighbor.UNUSABLE_COST);
  }

  private static boolean isFast(long roundTripUs) {
    return roundTripUs > 0 && roundTripUs < UplinkPacer.FAST_ROUND_TRIP_US;
  }

  private void sweep() {
    long nowUs = context.getNowUs();
    port.removeSilentPeers();
    for (Neighbor guard : List.copyOf(bridges.keySet())) {
      if (guard.isRemoved()
          || nowUs - Objects.requireNonNull(bridges.get(guard)).requestedUs > BRIDGE_TIMEOUT_US) {
        removeBridge(guard);
      }
    }
    sweepTimer.scheduleAt(nowUs + SWEEP_INTERVAL_US);
  }
}
