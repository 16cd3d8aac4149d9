package org.guardmesh.core.transport.tree.lease;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.NextHopPolicy;
import org.guardmesh.core.transport.tree.StreamParts;

/**
 * Sends each chunk on the egresses that a child has leased, unless other forwarders nearby have
 * already sent it often enough.
 */
final class TreePolicy implements NextHopPolicy {

  private static final long MIN_STAGGER_US = 200;
  private static final long STAGGER_WINDOW_US = 1_500;

  /** On a campus's roads few siblings compete, and the window adds up over a hundred hops. */
  private static final long SHORT_STAGGER_WINDOW_US = 500;

  private static final int STAGGER_BURSTS = 2;

  /** A forwarder skips a chunk of which it has overheard this many copies. */
  private static final int REDUNDANT_COPY_COUNT = 3;

  /** A forwarder whose silence caused a repair is harder to suppress for this long. */
  private static final long NEEDED_US = 500_000;

  private final StreamState state;
  private final Leases leases;

  private final Grant grant;
  private final ChannelTiming timing;
  private final ForwardingEngine.StreamQueue queue;
  private long neededUntilUs;

  TreePolicy(StreamParts parts, Leases leases) {
    state = parts.state();
    grant = parts.grant();
    timing = parts.timing();
    queue = parts.queue();
    this.leases = leases;
  }

  void onComplete(Chunk chunk, long nowUs) {
    for (Egress egress : leases.getEgresses(nowUs)) {

      boolean isRelayed = !state.isSource() && egress.medium() == Medium.RADIO;
      ChunkHeader header = chunk.getHeader();
      queue.submit(
          this,
          chunk,
          egress,
          header.getSymbolCount(),
          nowUs + (isRelayed ? drawStaggerUs(header) : 0));
    }
  }

  @Override
  public boolean isPending(Chunk chunk, Egress egress) {
    if (egress.medium() != Medium.RADIO) {
      return egress.medium() != Medium.LAN || !chunk.isOnLan();
    }
    return !chunk.isAnypathOrigin()
        && chunk.getHeardCopyCount()
            < REDUNDANT_COPY_COUNT * (chunk.getDiscoveredUs() < neededUntilUs ? 2 : 1);
  }

  /** A request for a chunk that this node has skipped shows that a child depends on it. */
  void onRepairRequest(Chunk chunk, long nowUs) {
    if (!chunk.wasSentOnRadio()) {
      neededUntilUs = nowUs + NEEDED_US;
    }
  }

  @Override
  public void onShed(Chunk chunk, long nowUs) {
    grant.reportLimit(FlowRank.REFUSED_LEVEL, true, nowUs);
  }

  /** Siblings complete a chunk at the same instant, and may be hidden from each other. */
  private long drawStaggerUs(ChunkHeader header) {
    long windowUs =
        timing.hasLongPaths() && timing.isSparse() ? SHORT_STAGGER_WINDOW_US : STAGGER_WINDOW_US;
    return MIN_STAGGER_US
        + timing.drawUs(
            timing.scaleByLoad(windowUs)
                + timing.getBurstUs(header, STAGGER_BURSTS * header.getSymbolCount()));
  }
}
