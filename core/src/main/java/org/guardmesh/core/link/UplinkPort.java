package org.guardmesh.core.link;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.wire.Message;

/**
 * The link layer's side of the uplink. The uplink has no broadcast and no beacon timer of its own:
 * the uplink service decides when a peer is contacted, and which peers are bridges.
 */
public final class UplinkPort {
  private final NodeContext context;
  private final NeighborTable table;
  private final DatagramSender sender;
  private final Scheduler scheduler;
  private final List<LinkLayer.BeaconSource> beaconSources;
  private final Set<Neighbor> bridges = new LinkedHashSet<>();
  private BiConsumer<Neighbor, List<Message>> bridgeContentSource = (bridge, content) -> {};
  private Consumer<Neighbor> bridgeEndListener = peer -> {};
  private Runnable spanStartListener = () -> {};
  private boolean isRoutable = true;
  private boolean isSpanningSites;
  private boolean isReturningLinkState;
  private long alertsOverdueUntilUs;
  private long bottleneckUntilUs;
  private long unsavedAlertUntilUs;

  UplinkPort(
      NodeContext context,
      NeighborTable table,
      DatagramSender sender,
      Scheduler scheduler,
      List<LinkLayer.BeaconSource> beaconSources) {
    this.context = context;
    this.table = table;
    this.sender = sender;
    this.scheduler = scheduler;
    this.beaconSources = beaconSources;
    table.addRemovalListener(bridges::remove);
  }

  /** Sends {@code messages} to an address at which no peer is known yet. */
  public void sendFirstContact(long address, Message... messages) {
    sender.sendUnqueued(Medium.UPLINK, address, messages);
  }

  /** Sends {@code messages} with an echo, which verifies this node to {@code peer}. */
  public void sendKeepalive(Neighbor peer, Message... messages) {
    long nowUs = context.getNowUs();
    long deadlineUs = nowUs + Echoes.MAX_QUEUE_US;
    List<Message> parts = new ArrayList<>(List.of(messages));
    parts.add(0, Echoes.create(List.of(peer), false, Echoes.Precision.COARSE, nowUs));
    for (Message part : parts) {
      scheduler.enqueue(
          Medium.UPLINK, peer, TrafficClass.SIGNAL, scheduler.encode(part), deadlineUs);
    }
  }

  /** Sets the source of the beacon content that differs for each bridge. */
  public void setBridgeContentSource(BiConsumer<Neighbor, List<Message>> source) {
    bridgeContentSource = source;
  }

  /** Sends a bridge the content that the other services add to beacons. */
  public void sendBeaconContent(Neighbor bridge) {
    List<Message> content = new ArrayList<>();
    for (LinkLayer.BeaconSource source : beaconSources) {
      source.appendTo(Medium.UPLINK, content);
    }
    bridgeContentSource.accept(bridge, content);
    long deadlineUs = context.getNowUs() + Echoes.MAX_QUEUE_US;
    for (Message message : content) {
      scheduler.enqueue(
          Medium.UPLINK, bridge, TrafficClass.BEACON, scheduler.encode(message), deadlineUs);
    }
  }

  /** Adds {@code peer} to the receivers of uplink broadcasts, or removes it. */
  public void setBridge(Neighbor peer, boolean isBridge) {
    peer.isBridge = isBridge;
    if (!isBridge) {
      if (bridges.remove(peer)) {
        bridgeEndListener.accept(peer);
      }
    } else if (!peer.isRemoved()) {
      bridges.add(peer);
    }
  }

  /** Sets the action that runs when a peer stops being a bridge, but stays a neighbor. */
  public void setBridgeEndListener(Consumer<Neighbor> listener) {
    bridgeEndListener = listener;
  }

  /** Returns whether this node's bridges may become links of routes, besides carrying floods. */
  public boolean isRoutable() {
    return isRoutable;
  }

  public void setRoutable(boolean isRoutable) {
    this.isRoutable = isRoutable;
  }

  /** Returns whether this guard is a bridge between relays that share no LAN. */
  public boolean isSpanningSites() {
    return isSpanningSites;
  }

  public void setSpanningSites(boolean isSpanningSites) {
    boolean isStart = isSpanningSites && !this.isSpanningSites;
    this.isSpanningSites = isSpanningSites;
    if (isStart) {
      spanStartListener.run();
    }
  }

  /** Sets the listener that runs whenever {@link #isSpanningSites} becomes true. */
  public void setSpanStartListener(Runnable listener) {
    spanStartListener = listener;
  }

  /** Returns whether {@link #isSpanningSites} has lasted, so that routes should cross too. */
  public boolean isReturningLinkState() {
    return isReturningLinkState;
  }

  public void setReturningLinkState(boolean isReturningLinkState) {
    this.isReturningLinkState = isReturningLinkState;
  }

  /** Returns the live set of bridging peers, oldest first. Callers do not modify it. */
  public Set<Neighbor> getBridges() {
    return bridges;
  }

  /** Adapts the sending rate to {@code peer}; see {@link UplinkPacer#onFeedback}. */
  public void adaptRate(Neighbor peer, boolean isCongested, long roundTripUs) {
    updatePacer(peer, pacer -> pacer.onFeedback(isCongested, roundTripUs, context.getNowUs()));
  }

  /** See {@link UplinkPacer#setPathState}. */
  public void setPathState(Neighbor peer, int pathIndex, boolean isTestingPath) {
    updatePacer(peer, pacer -> pacer.setPathState(pathIndex, isTestingPath));
  }

  /** Returns a number that changes whenever the idle round trip to {@code peer} has risen. */
  public int getPathIndex(Neighbor peer) {
    UplinkPacer pacer = scheduler.findUplinkPacer(peer);
    return pacer == null ? 0 : pacer.getPathIndex();
  }

  /** Returns whether video for {@code peer} has just paused for a delay that may be no queue. */
  public boolean isPathInDoubt(Neighbor peer) {
    return testPacer(peer, pacer -> pacer.isPathInDoubt(context.getNowUs()));
  }

  /** Records that the probe {@code sequence}, or the reply to it, has left for {@code peer}. */
  public void onProbeSent(Neighbor peer, int sequence) {
    updatePacer(peer, pacer -> pacer.getWindow().onProbeSent(sequence, context.getNowUs()));
  }

  /** Records that {@code peer} has received the probe {@code sequence}, or the reply to it. */
  public void onProbeAcknowledged(Neighbor peer, int sequence) {
    updatePacer(peer, pacer -> pacer.getWindow().onProbeAcknowledged(sequence, context.getNowUs()));
  }

  /** Returns the round trip that the probes measure to {@code peer}, or 0 before the first. */
  public long getRoundTripUs(Neighbor peer) {
    UplinkPacer pacer = scheduler.findUplinkPacer(peer);
    return pacer == null ? 0 : pacer.getRoundTripUs();
  }

  /**
   * Frees capacity for alert repair. All bridges yield, since the bottleneck may be this node's
   * own.
   */
  public void yieldToAlertRepair() {
    bridges.forEach(
        bridge -> updatePacer(bridge, pacer -> pacer.yieldToAlertRepair(context.getNowUs())));
  }

  /** Returns whether the last probe of {@code peer} showed a queue. */
  public boolean isCongested(Neighbor peer) {
    return testPacer(peer, UplinkPacer::isCongested);
  }

  public void setBottleneckUntil(long untilUs) {
    bottleneckUntilUs = untilUs;
  }

  /** Returns whether this relay's own connection, which all its paths share, may be full. */
  public boolean isBottleneck() {
    return context.getNowUs() < bottleneckUntilUs;
  }

  /** Holds media on every choked path until {@code untilUs}. */
  public void holdMediaUntil(long untilUs) {
    scheduler.getUplinkState().holdMediaUntil(untilUs);
  }

  /** Returns whether this node has sent video to {@code peer} in the last second. */
  public boolean isSendingVideo(Neighbor peer) {
    return testPacer(peer, pacer -> pacer.isSendingVideo(context.getNowUs()));
  }

  /** Like {@link #isSendingVideo}, but uploads do not count. */
  public boolean isSendingLiveVideo(Neighbor peer) {
    return testPacer(peer, pacer -> pacer.isSendingLiveVideo(context.getNowUs()));
  }

  /** Holds video for {@code peer} until {@code untilUs}, however fast the path. */
  public void holdVideoUntil(Neighbor peer, long untilUs) {
    updatePacer(peer, pacer -> pacer.holdVideoUntil(untilUs));
  }

  /** Returns how long a base chunk for {@code peer} would wait behind those that are queued. */
  public long getVideoBacklogUs(Neighbor peer) {
    return scheduler.getBacklogUs(Medium.UPLINK, peer, TrafficClass.BASE_VIDEO);
  }

  /** Returns whether video for {@code peer} would wait in this node's queue. */
  public boolean isVideoHeld(Neighbor peer) {
    return testPacer(peer, pacer -> pacer.isVideoHeld(context.getNowUs()));
  }

  public void setAlertsOverdueUntil(long untilUs) {
    alertsOverdueUntilUs = untilUs;
  }

  /** Returns whether this node's alert log has differed from its bridges' for too long. */
  public boolean hasOverdueAlerts() {
    return context.getNowUs() < alertsOverdueUntilUs;
  }

  public void setUnsavedAlertUntil(long untilUs) {
    unsavedAlertUntilUs = untilUs;
  }

  /** Returns whether this node's neighbors have left its requests for a receipt unanswered. */
  public boolean hasUnsavedAlert() {
    return context.getNowUs() < unsavedAlertUntilUs;
  }

  public void removeSilentPeers() {
    table.removeExpired(Medium.UPLINK);
  }

  /**
   * Relays serve each other over the LAN, so a guard's alert for its second relay is a second copy.
   */
  boolean tryAdmitBroadcast(Neighbor bridge, TrafficClass trafficClass, Message message) {
    return trafficClass != TrafficClass.ALERT
        || context.getConfig().role() == Role.RELAY
        || bridge.equals(bridges.iterator().next())
        || getRoundTripUs(bridge) < UplinkPacer.FAST_ROUND_TRIP_US
        || testPacer(
            bridge,
            pacer -> pacer.tryTakeRedundancy(scheduler.encode(message).length, context.getNowUs()));
  }

  boolean isMediaHeld(Neighbor peer) {
    return testPacer(peer, pacer -> pacer.isMediaHeld(context.getNowUs()));
  }

  /** Returns false unless {@code peer} is a current uplink neighbor. */
  private boolean testPacer(Neighbor peer, Predicate<UplinkPacer> predicate) {
    UplinkPacer pacer = scheduler.findUplinkPacer(peer);
    return pacer != null && predicate.test(pacer);
  }

  private void updatePacer(Neighbor peer, Consumer<UplinkPacer> update) {
    UplinkPacer pacer = scheduler.findUplinkPacer(peer);
    if (pacer != null) {
      update.accept(pacer);
    }
  }
}
