package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Spends this node's grants: sends the chunks of all its streams in rank order, and drops those
 * that have no grant or have become useless.
 *
 * <p>After a radio burst, a stream leaves room for the next two hops to forward it: they are hidden
 * from this node, and would collide with its next burst at the node in between.
 */
final class ForwardingEngine {
  /** An enhancement chunk that waits longer at one hop is overtaken by the next base frame. */
  static final long ENHANCEMENT_DELAY_LIMIT_US = 100_000;

  /** On a slow channel, a longer wait would cost a stream more than the collisions. */
  private static final long MAX_PACING_US = 15_000;

  private static final double HIDDEN_HOP_COUNT = 2;

  /** A large keyframe fills every hop for a long time, so repairs and siblings need room too. */
  private static final double LARGE_KEYFRAME_HOP_COUNT = 4;

  /** The chunks of a small keyframe are shorter than this. */
  private static final int LARGE_KEYFRAME_SYMBOL_COUNT = 4;

  /** A burst is built only when the radio is about to send it, so that its advert is current. */
  private static final long MAX_BACKLOG_US = 3_000;

  /**
   * Copies of a one-symbol chunk that were queued together would share a datagram, and its fate.
   */
  private static final long COPY_SPACING_US = 300;

  /** Supplies the custody statement of a burst that ends at {@code endUs}, if it has one. */
  interface CustodySource {
    @Nullable Custody onBurst(Chunk chunk, Outlet outlet, long endUs);
  }

  /** One stream's entrance to the engine. */
  final class Lane {
    private final MediaProfile profile;
    private final ChunkStore store;
    private final Grant grant;
    private final BurstEncoder encoder;
    private final CustodySource custodySource;
    private long pacedUntilUs;
    private long sentUs = Timer.DISTANT_PAST_US;

    private Lane(
        MediaProfile profile,
        ChunkStore store,
        Grant grant,
        BurstEncoder encoder,
        CustodySource custodySource) {
      this.profile = profile;
      this.store = store;
      this.grant = grant;
      this.encoder = encoder;
      this.custodySource = custodySource;
    }

    long getSentUs() {
      return sentUs;
    }

    /** Returns whether base chunk {@code sequence} waits for its first radio burst. */
    boolean isQueued(int sequence) {
      for (Burst burst : bursts) {
        if (burst.lane.equals(this)
            && burst.chunk.getLayer() == 0
            && burst.chunk.getSequence() == sequence
            && !burst.policies.isEmpty()
            && burst.outlet.medium() == Medium.RADIO) {
          return !burst.chunk.wasSentOnRadio();
        }
      }
      return false;
    }

    /** Keeps whole chunks off the radio until {@code timeUs}. */
    void holdUntil(long timeUs) {
      pacedUntilUs = Math.max(pacedUntilUs, timeUs);
    }

    /** Queues {@code count} symbols for {@code policy}, and returns when they can start. */
    long submit(NextHopPolicy policy, Chunk chunk, Outlet outlet, int count, long readyUs) {
      Burst burst = enqueue(this, chunk, outlet, count, readyUs);
      burst.policies.add(policy);
      return getStartUs(burst, context.getNowUs());
    }

    /**
     * Queues {@code count} more symbols, unless the request crossed a burst that may satisfy it.
     */
    void repair(Chunk chunk, Outlet outlet, int count, long nowUs) {
      if (outlet.medium() != Medium.RADIO
          || nowUs >= chunk.getSentUntilUs() + timing.getLatencyUs()) {
        ChunkHeader header = chunk.getHeader();
        int maxCount =
            header.getSymbolCount()
                + (header.isKeyframe() && outlet.medium() == Medium.RADIO ? 1 : 0);
        enqueue(this, chunk, outlet, Math.min(count, maxCount), nowUs).isRepair = true;
      }
    }
  }

  /** A queued transmission, which serves every policy and repair that asks for the same chunk. */
  private static final class Burst {
    private final Lane lane;
    private final Chunk chunk;
    private final Outlet outlet;
    private final long queuedUs;
    private final List<NextHopPolicy> policies = new ArrayList<>(2);
    private int count;
    private long readyUs = Timer.NEVER;
    private boolean isRepair;

    Burst(Lane lane, Chunk chunk, Outlet outlet, long queuedUs) {
      this.lane = lane;
      this.chunk = chunk;
      this.outlet = outlet;
      this.queuedUs = queuedUs;
    }

    boolean precedes(Burst other) {
      long rank = lane.grant.getRank(chunk);
      long otherRank = other.lane.grant.getRank(other.chunk);
      return rank < otherRank
          || (rank == otherRank && chunk.getSequence() < other.chunk.getSequence());
    }
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final ChannelTiming timing;
  private final UplinkGrants uplinkGrants;
  private final Counters<MediaCounter> counters;
  private final Timer timer;
  private final List<Burst> bursts = new ArrayList<>(0);
  private long keyframeTransitEndUs = Timer.DISTANT_PAST_US;

  ForwardingEngine(
      NodeContext context, LinkLayer link, ChannelTiming timing, UplinkGrants uplinkGrants) {
    this.uplinkGrants = uplinkGrants;
    this.context = context;
    this.link = link;
    this.timing = timing;
    counters = context.getCounters(MediaCounter.class);
    timer = context.createTimer(this::sendReadyBursts);
  }

  Lane createLane(
      MediaProfile profile,
      ChunkStore store,
      Grant grant,
      BurstEncoder encoder,
      CustodySource custodySource) {
    return new Lane(profile, store, grant, encoder, custodySource);
  }

  /**
   * Drops command-bound enhancement on the radio until {@code timeUs}. The allocator reacts only
   * after a keyframe has passed, and on a long path the collisions of all hops add up.
   */
  void reserveForKeyframe(long timeUs) {
    keyframeTransitEndUs = Math.max(keyframeTransitEndUs, timeUs);
  }

  private Burst enqueue(Lane lane, Chunk chunk, Outlet outlet, int count, long readyUs) {
    timer.scheduleNoLaterThan(readyUs);
    Burst burst = null;
    for (Burst queued : bursts) {
      burst = queued.chunk.equals(chunk) && queued.outlet.equals(outlet) ? queued : burst;
    }
    if (burst == null) {
      burst = new Burst(lane, chunk, outlet, context.getNowUs());
      bursts.add(burst);
    }
    burst.count = Math.max(burst.count, count);
    burst.readyUs = Math.min(burst.readyUs, readyUs);
    return burst;
  }

  private void sendReadyBursts() {
    long nowUs = context.getNowUs();
    bursts.removeIf(burst -> dropIfObsolete(burst, nowUs));
    while (!bursts.isEmpty()) {
      Burst next = null;
      long wakeUs = Timer.NEVER;
      boolean hasBaseBurst = false;
      for (Burst burst : bursts) {
        long startUs = getStartUs(burst, nowUs);
        hasBaseBurst |= burst.chunk.getLayer() == 0;
        if (startUs > nowUs) {
          wakeUs = Math.min(wakeUs, startUs);
        } else if (next == null || burst.precedes(next)) {
          next = burst;
        }
      }
      if (next == null) {
        // Every neighbor that defers to one burst would otherwise start in the same slot.
        boolean isShared = wakeUs == timing.getQuietUs() || wakeUs == timing.getClearAheadUs();
        timer.scheduleAt(
            wakeUs + (isShared ? timing.drawBackoffUs() * (hasBaseBurst ? 2 : 5) / 5 : 0));
        return;
      }
      int count = next.chunk.getHeader().getSymbolCount() == 1 ? 1 : next.count;
      if (tryChargeUplink(next, count, nowUs)) {
        send(next, count, nowUs);
      } else {
        counters.increment(MediaCounter.MEDIA_DROPPED_SHED);
      }
      next.count -= count;
      next.readyUs = nowUs + COPY_SPACING_US + timing.getLatencyUs();
      if (next.count == 0) {
        bursts.remove(next);
      }
    }
  }

  /** A chunk in custody was charged when its path was selected. */
  private boolean tryChargeUplink(Burst burst, int count, long nowUs) {
    Chunk chunk = burst.chunk;
    return burst.outlet.medium() != Medium.UPLINK
        || chunk.isHeld()
        || uplinkGrants.tryGrant(
            Objects.requireNonNull(burst.outlet.peer()),
            chunk.getHeader(),
            count,
            burst.lane.grant.getRank(chunk),
            nowUs);
  }

  private boolean dropIfObsolete(Burst burst, long nowUs) {
    Chunk chunk = burst.chunk;
    if (burst.lane.store.isObsolete(chunk, nowUs)
        || (chunk.getLayer() > 0 && nowUs - burst.readyUs > ENHANCEMENT_DELAY_LIMIT_US)) {
      counters.increment(MediaCounter.MEDIA_DROPPED_EXPIRED);
      return true;
    }
    if (chunk.getLayer() > 0
        && chunk.isHeld()
        && nowUs < keyframeTransitEndUs
        && burst.outlet.medium() == Medium.RADIO
        && chunk.findOrAddCustody().isOfferedOn(burst.outlet)) {
      counters.increment(MediaCounter.MEDIA_DROPPED_SHED);
      chunk.findOrAddCustody().abandon();
    }
    burst.policies.removeIf(policy -> !policy.isPending(chunk, burst.outlet));
    if (burst.outlet.medium() == Medium.RADIO && !burst.lane.grant.admits(chunk)) {
      counters.increment(
          chunk.getLayer() == 0
              ? MediaCounter.MEDIA_DROPPED_REFUSED
              : MediaCounter.MEDIA_DROPPED_SHED);
      burst.policies.forEach(policy -> policy.onShed(chunk, nowUs));
      return true;
    }
    if (burst.outlet.medium() == Medium.RADIO) {
      burst.lane.grant.checkDelay(chunk, burst.readyUs, nowUs);
    }
    return burst.policies.isEmpty() && !burst.isRepair;
  }

  private long getStartUs(Burst burst, long nowUs) {
    Lane lane = burst.lane;
    if (burst.outlet.medium() != Medium.RADIO || !lane.profile.isBursty()) {
      return burst.readyUs;
    }
    long startUs = Math.max(burst.readyUs, timing.getQuietUs());
    boolean isHeld = burst.chunk.isHeld();
    if (!burst.policies.isEmpty()
        || (!isHeld && burst.count >= burst.chunk.getHeader().getSymbolCount())) {
      startUs =
          Math.max(startUs, Math.max(lane.pacedUntilUs, isHeld ? timing.getClearAheadUs() : 0));
    }
    if (startUs > nowUs) {
      return startUs;
    }
    long backlogUs = link.getBacklogUs(lane.profile.getTrafficClass(burst.chunk.getLayer()));
    return backlogUs > MAX_BACKLOG_US ? nowUs + backlogUs - MAX_BACKLOG_US / 2 : startUs;
  }

  private void send(Burst burst, int count, long nowUs) {
    Lane lane = burst.lane;
    Chunk chunk = burst.chunk;
    boolean isRadio = burst.outlet.medium() == Medium.RADIO;
    TrafficClass trafficClass = lane.profile.getTrafficClass(chunk.getLayer());
    long startUs = nowUs + (isRadio ? link.getBacklogUs(trafficClass) : 0);
    long durationUs = isRadio ? timing.getBurstUs(chunk.getHeader(), count) : 0;
    long endUs = startUs + durationUs;
    lane.sentUs = nowUs;
    if (isRadio) {
      chunk.markSentOnRadio(endUs);
      lane.holdUntil(
          endUs
              + Math.min(MAX_PACING_US, (long) (getPacingFactor(chunk.getHeader()) * durationUs)));
    } else if (burst.outlet.medium() == Medium.LAN) {
      chunk.markOnLan();
    }
    Custody custody = lane.custodySource.onBurst(chunk, burst.outlet, endUs);
    long deadlineUs =
        chunk.getLayer() == 0 ? chunk.getExpiryUs() : nowUs + ENHANCEMENT_DELAY_LIMIT_US;
    for (Symbol symbol :
        lane.encoder.encode(
            chunk, burst.outlet, count, getHopDelayMs(burst, startUs), custody, nowUs)) {
      burst.outlet.send(link, trafficClass, symbol, deadlineUs);
      if (isRadio) {
        lane.grant.chargeSymbol(symbol);
      }
    }

    counters.add(
        burst.policies.isEmpty()
            ? MediaCounter.MEDIA_SYMBOLS_REPAIRED
            : MediaCounter.MEDIA_SYMBOLS_FORWARDED,
        count);
  }

  private static double getPacingFactor(ChunkHeader header) {
    return header.isKeyframe() && header.getSymbolCount() >= LARGE_KEYFRAME_SYMBOL_COUNT
        ? LARGE_KEYFRAME_HOP_COUNT
        : HIDDEN_HOP_COUNT;
  }

  /**
   * A repair may serve a new viewer, and a keyframe queues behind itself, so neither is a sample.
   */
  private static int getHopDelayMs(Burst burst, long startUs) {
    Chunk chunk = burst.chunk;
    if (chunk.getLayer() > 0
        || chunk.getHeader().isKeyframe()
        || (burst.policies.isEmpty() && !chunk.isHeld())) {
      return BurstHeader.NO_DELAY_SAMPLE;
    }
    long delayUs = startUs - chunk.getDiscoveredUs() - (burst.readyUs - burst.queuedUs);
    return (int) Math.min(BurstHeader.NO_DELAY_SAMPLE - 1, delayUs / 1_000);
  }
}
