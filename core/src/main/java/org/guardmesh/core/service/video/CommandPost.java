package org.guardmesh.core.service.video;

import java.util.Objects;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.transport.CommandSites;
import org.guardmesh.core.transport.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A screen's part in asking for feeds. Screens share their interests on the LAN, and the interested
 * screen with the lowest ID floods one {@link Demand} for all. Any other takes over if it stops.
 */
final class CommandPost {
  private static final long INTERVAL_US = 400_000;
  private static final long INTEREST_TIMEOUT_US = 1_000_000;

  /** A feed that is this much overdue may have lost its path. */
  private static final long STALL_US = 50_000;

  private static final long STALL_CHECK_INTERVAL_US = 25_000;

  private final VideoService service;
  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final CommandSites sites;
  private final CommandAdmission admission;
  private final Timer interestTimer;
  private final Timer demandTimer;
  private final Timer stallTimer;
  private @Nullable Demand sentDemand;
  private long sentUs;
  private long lowerScreenUs = Stream.LONG_AGO_US;

  CommandPost(
      VideoService service,
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      CommandSites sites) {
    this.sites = sites;
    this.service = service;
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    admission = new CommandAdmission(service);
    interestTimer = context.createTimer(this::sendInterest);
    demandTimer = context.createTimer(this::sendDemand);
    stallTimer = context.createTimer(this::recoverStalledFeed);
    link.register(Interest.TYPE, this::onInterest);
  }

  /** Publishes a change in this screen's watches or pins. */
  void onInterestChanged() {
    interestTimer.scheduleAt(context.getNowUs());
  }

  void onDemand(int origin, Demand demand) {
    if (origin < context.getDeviceId()) {
      admission.adopt(demand);
    }
  }

  private void sendInterest() {
    long nowUs = context.getNowUs();
    Interest interest = new Interest(service.getWatchedSources(), service.getPins());
    PinList pins = interest.pins();
    if (pins != null) {
      addInterests(pins.sources(), nowUs);
    }
    addInterests(interest.sources(), nowUs);
    if (interest.sources().length > 0 || pins != null) {
      link.broadcast(Medium.LAN, TrafficClass.SIGNAL, interest, nowUs + INTERVAL_US);
      interestTimer.scheduleAt(nowUs + INTERVAL_US);
      demandTimer.scheduleNoLaterThan(nowUs + INTERVAL_US);
    }
  }

  private void onInterest(Neighbor sender, Interest interest) {
    if (service.isCommand(sender.getId())) {
      long nowUs = context.getNowUs();
      lowerScreenUs = sender.getId() < context.getDeviceId() ? nowUs : lowerScreenUs;
      service.mergePins(interest.pins());
      addInterests(interest.sources(), nowUs);
    }
  }

  private void addInterests(int[] sources, long nowUs) {
    for (int source : sources) {
      if (admission.addInterest(source, nowUs)) {
        demandTimer.scheduleNoLaterThan(nowUs + 1_000);
      }
    }
  }

  private void sendDemand() {
    long nowUs = context.getNowUs();
    admission.removeUnwatched(nowUs - INTEREST_TIMEOUT_US);
    if (!interestTimer.isPending()) {
      return;
    }
    demandTimer.scheduleAt(nowUs + INTERVAL_US);
    if (nowUs - lowerScreenUs > INTEREST_TIMEOUT_US) {

      // The screens of a split command join the feeds' trees, which a push would only duplicate.
      Demand demand =
          sites.isSplit()
              ? new Demand(new int[0], new int[0], service.getPins())
              : admission.createDemand(service.getPins(), nowUs);
      service.applyDemand(demand);
      if (demand.sources().length > 0 || service.hasPinnedFeed() || service.hasRecentPinChange()) {
        flooder.flood(TrafficClass.SIGNAL, demand, Flooder.UNLIMITED_HOPS);
        sentDemand = demand;
        sentUs = nowUs;
        if (!stallTimer.isPending()) {
          stallTimer.scheduleAt(nowUs + STALL_CHECK_INTERVAL_US);
        }
      }
    }
  }

  /**
   * Chunks that wait at a break follow the next flood out, so a feed that has just stalled gets one
   * early. Its next chunk may have died with its custodian, so its source is asked for it again.
   */
  private void recoverStalledFeed() {
    long nowUs = context.getNowUs();
    if (nowUs - sentUs > 2 * INTERVAL_US) {
      return;
    }
    Demand demand = Objects.requireNonNull(sentDemand);
    for (Stream stream : service.getStreams()) {
      long overdueUs = stream.getOverdueUs(nowUs);
      if (overdueUs > STALL_US
          && overdueUs < INTERVAL_US
          && !link.getLoadMonitor().isJammed()
          && demand.getLayer(stream.getSource()) >= 0) {
        flooder.flood(TrafficClass.SIGNAL, demand, Flooder.UNLIMITED_HOPS);
        flooder.flood(
            TrafficClass.SIGNAL,
            new ResendRequest(stream.getSource(), stream.getNewestSequence() + 1),
            Flooder.UNLIMITED_HOPS);
        stallTimer.scheduleAt(nowUs + INTERVAL_US);
        return;
      }
    }
    stallTimer.scheduleAt(nowUs + STALL_CHECK_INTERVAL_US);
  }
}
