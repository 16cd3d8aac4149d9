package org.guardmesh.core.transport.tree.credit;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.OverlapDecoder;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.NextHopPolicy;
import org.guardmesh.core.transport.tree.StreamParts;
import org.jspecify.annotations.Nullable;

/** Sends the share of each chunk that this node's {@link Credit} stands for. */
final class CreditSender implements NextHopPolicy {
  /** A forwarder skips a chunk that it has overheard this often, with room and in overload. */
  private static final double REDUNDANT_COPY_COUNT = 2.5;

  private static final double OVERLOAD_COPY_COUNT = 2;

  /** The same once no neighbor has asked it for this long. */
  private static final double QUIET_COPY_COUNT = 1.6;

  /** A forwarder with this much credit is some neighbor's only supplier. */
  private static final double SOLE_SUPPLIER_CREDIT = 0.7;

  private static final long NEEDED_US = 400_000;

  /** Forwarders complete a chunk at the same instant, and may be hidden from each other. */
  private static final long IDLE_STAGGER_US = 12_000;

  private static final long LOADED_STAGGER_US = 45_000;
  private static final long RELAY_STAGGER_US = 1_000;

  private static final double URGENT_STAGGER_SHARE = 0.6;

  /** Enhancement is rarely repaired, so a forwarder sends all of it, or with less credit none. */
  private static final double MIN_ENHANCEMENT_CREDIT = 0.5;

  private static final long PUSH_TIMEOUT_US = 400_000;

  /** On a quieter channel, a prompt repair is affordable, and enhancement depends on it. */
  private static final double MIN_OVERLAP_PRESSURE = 0.35;

  private final StreamState state;

  private final ChunkStore store;
  private final SourceDepth depth;
  private final Grant grant;
  private final ChannelTiming timing;
  private final ForwardingEngine.StreamQueue queue;
  private double symbolRemainder = 0.5;

  private long pushedUs = Timer.DISTANT_PAST_US;

  private long neededUntilUs = Timer.DISTANT_PAST_US;

  CreditSender(StreamParts parts, SourceDepth depth) {
    this.depth = depth;
    state = parts.state();
    store = parts.store();

    grant = parts.grant();
    timing = parts.timing();
    queue = parts.queue();
  }

  /** Records that a neighbor has needed this node, whatever else it overhears. */
  void onRequest(long nowUs) {
    neededUntilUs = nowUs + NEEDED_US;
  }

  /**
   * Queues the radio burst of a complete chunk; {@code isRelay} tells whether no sibling sends it.
   */
  void send(Chunk chunk, double credit, boolean isRelay, boolean isUrgent, long nowUs) {
    ChunkHeader header = chunk.getHeader();
    // The viewers beside a source may need no requests while its base layer goes to command.
    boolean isPushed = nowUs - pushedUs < PUSH_TIMEOUT_US;
    pushedUs = chunk.isAnypathOrigin() ? nowUs : pushedUs;
    double share = Math.max(credit, isPushed ? 1 : 0);
    if (chunk.getLayer() > 0 && share > 0) {
      boolean isAffordable =
          chunk.getLevel() <= grant.getTransitLevel() || !SourceDepth.isDistant(depth.get(nowUs));
      share = isAffordable && (state.isSource() || share >= MIN_ENHANCEMENT_CREDIT) ? 1 : 0;
    }
    if (share == 0) {
      return;
    }

    symbolRemainder += header.getSymbolCount() * share;
    int count = (int) symbolRemainder;
    symbolRemainder -= count;
    count -= chunk.isAnypathOrigin() ? header.getSymbolCount() : 0;
    // Every viewer depends on the source's burst, and enhancement has little time for a repair.
    count += state.isSource() && chunk.getLayer() > 0 ? 1 : 0;
    if (count > 0) {
      neededUntilUs =
          credit >= SOLE_SUPPLIER_CREDIT && !timing.isCrowded()
              ? Math.max(neededUntilUs, nowUs + 1)
              : neededUntilUs;
      queue.submit(
          this,
          chunk,
          Egress.RADIO,
          Math.min(ChunkHeader.MAX_BURST_COUNT, count),
          nowUs + drawStaggerUs(chunk, isRelay, isUrgent));
    }
  }

  @Override
  public boolean isPending(Chunk chunk, Egress egress) {
    if (egress.medium() != Medium.RADIO) {
      return egress.medium() != Medium.LAN || !chunk.isOnLan();
    }
    double overload = TreeLoad.getOverload(grant);
    double maxCopyCount =
        chunk.getDiscoveredUs() < neededUntilUs
            ? TreeLoad.interpolate(REDUNDANT_COPY_COUNT, OVERLOAD_COPY_COUNT, overload)
            : QUIET_COPY_COUNT;
    return chunk.getHeardCopyCount() < maxCopyCount;
  }

  @Override
  public @Nullable Chunk findOverlappedChunk(Chunk chunk, Egress egress) {
    Chunk previous = store.findComplete(0, chunk.getSequence() - 1);
    return egress.medium() == Medium.RADIO
            && TreeLoad.getPressure(grant.getBaseLoad()) >= MIN_OVERLAP_PRESSURE
            && state.getProfile().equals(MediaProfile.VIDEO)
            && OverlapDecoder.canOverlap(chunk)
            && OverlapDecoder.canOverlap(previous)
        ? previous
        : null;
  }

  @Override
  public void onShed(Chunk chunk, long nowUs) {
    if (state.isSource() && chunk.getLayer() == 0) {
      grant.reportLimit(FlowRank.REFUSED_LEVEL, true, nowUs);
    }
  }

  private long drawStaggerUs(Chunk chunk, boolean isAlone, boolean isUrgent) {
    if (state.isSource()) {
      // The parity follows the parts that go to command.
      return chunk.isAnypathOrigin() ? timing.getFullBurstUs(2 * ChunkHeader.MAX_SYMBOL_COUNT) : 0;
    }
    double windowUs =
        TreeLoad.interpolate(
                IDLE_STAGGER_US, LOADED_STAGGER_US, TreeLoad.getPressure(grant.getBaseLoad()))
            * (isUrgent ? URGENT_STAGGER_SHARE : 1);
    return timing.drawUs(isAlone ? RELAY_STAGGER_US : (long) windowUs);
  }
}
