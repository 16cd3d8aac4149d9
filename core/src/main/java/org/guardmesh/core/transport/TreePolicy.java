package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.platform.Medium;

/**
 * Sends each chunk on the outlets where a child has leased its layer, unless other forwarders
 * nearby have already sent it often enough.
 */
final class TreePolicy implements NextHopPolicy {
  /**
   * A new feed that does not fit this close to its source is suspended as a whole, or its viewers
   * would keep looking for detours. Farther away, a refusal affects only the branch behind it.
   */
  private static final int CORE_COST = 100;

  private static final long MIN_STAGGER_US = 200;
  private static final long STAGGER_WINDOW_US = 1_500;

  private static final int STAGGER_BURSTS = 2;
  private static final int CHAIN_PARITY_COUNT = 1;

  /** A forwarder whose silence caused a repair is harder to suppress for this long. */
  private static final long NEEDED_US = 500_000;

  private final StreamState state;
  private final Leases leases;
  private final UpstreamTable upstreams;
  private long neededUntilUs;
  private final Grant grant;
  private final ChannelTiming timing;
  private final ForwardingEngine.Lane lane;

  TreePolicy(
      StreamState state,
      Leases leases,
      UpstreamTable upstreams,
      Grant grant,
      ChannelTiming timing,
      ForwardingEngine.Lane lane) {
    this.state = state;
    this.leases = leases;
    this.upstreams = upstreams;
    this.grant = grant;
    this.timing = timing;
    this.lane = lane;
  }

  @Override
  public void onComplete(Chunk chunk, long nowUs) {
    for (Outlet outlet : leases.getOutlets(chunk.getLayer(), nowUs)) {
      if (outlet.medium() == Medium.RADIO
          && chunk.getHeader().probesTree()
          && isCore(nowUs)
          && !grant.admitsProbe()) {
        grant.reportLimit(FlowRank.REFUSED_LEVEL, true, nowUs);
      }
      boolean isRelayed = !state.isSource() && outlet.medium() == Medium.RADIO;
      int count = chunk.getHeader().getSymbolCount();
      // The custodians of a chunk for command are siblings too.
      boolean isChain = chunk.findCustody() == null && !upstreams.hasSiblings(nowUs);
      if (isRelayed && state.getProfile().isBursty() && isChain) {
        // On a chain, no other burst replaces a lost symbol, and the repairs of all hops add up.
        lane.submit(
            this,
            chunk,
            outlet,
            count + (count > 1 && chunk.getLayer() == 0 ? CHAIN_PARITY_COUNT : 0),
            nowUs);
      } else {
        lane.submit(
            this, chunk, outlet, count, nowUs + (isRelayed ? drawStaggerUs(chunk.getHeader()) : 0));
      }
    }
  }

  @Override
  public boolean isPending(Chunk chunk, Outlet outlet) {
    if (outlet.medium() != Medium.RADIO) {
      return outlet.medium() != Medium.LAN || !chunk.isOnLan();
    }
    return chunk.getHeardCopyCount()
        < state.getProfile().redundantCopyCount()
            * (chunk.getDiscoveredUs() < neededUntilUs ? 2 : 1);
  }

  /** A request for a chunk that this node has skipped shows that a child depends on it. */
  void onRepairRequest(Chunk chunk, long nowUs) {
    if (!chunk.wasSentOnRadio()) {
      neededUntilUs = nowUs + NEEDED_US;
    }
  }

  @Override
  public void onShed(Chunk chunk, long nowUs) {
    if (state.getProfile().isAllOrNothing()
        || (state.isSource() && chunk.getLayer() == 0 && !grant.isPausedForAlerts())) {
      grant.reportLimit(FlowRank.REFUSED_LEVEL, true, nowUs);
    }
  }

  private boolean isCore(long nowUs) {
    return !state.isSource() && upstreams.getOwnCost(true, nowUs) < CORE_COST;
  }

  /** Siblings complete a chunk at the same instant, and may be hidden from each other. */
  private long drawStaggerUs(ChunkHeader header) {

    return MIN_STAGGER_US
        + timing.drawUs(
            timing.scaleByLoad(STAGGER_WINDOW_US)
                + timing.getBurstUs(header, STAGGER_BURSTS * header.getSymbolCount()));
  }
}
