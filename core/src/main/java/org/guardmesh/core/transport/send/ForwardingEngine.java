package org.guardmesh.core.transport.send;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.Custody;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.jspecify.annotations.Nullable;

/**
 * Spends this node's grants: sends the chunks of all its streams in rank order, and drops those
 * that have no grant or have become useless.
 *
 * <p>After a radio burst, a stream leaves room for the next two hops to forward it: they are hidden
 * from this node, and would collide with its next burst at the node in between. A stream whose bit
 * rate has no time for that is sent without pauses, and refused if it still falls behind.
 */
public final class ForwardingEngine {
  /** An enhancement chunk that waits longer at one hop is overtaken by the next base frame. */
  public static final long ENHANCEMENT_DELAY_LIMIT_US = 100_000;

  /** On a slow channel, a longer wait would cost a stream more than the collisions. */
  private static final long MAX_PACING_US = 15_000;

  private static final double HIDDEN_HOP_COUNT = 2;

  /** A burst is built only when the radio is about to send it, so that its advert is current. */
  private static final long MAX_BACKLOG_US = 3_000;

  /**
   * Copies of a one-symbol chunk that were queued together would share a datagram, and its fate.
   */
  private static final long COPY_SPACING_US = 300;

  /** Supplies the custody statement of a burst that ends at {@code endUs}, if it has one. */
  public interface CustodySource {
    @Nullable Custody onBurst(Chunk chunk, Egress egress, long endUs);
  }

  /** One stream's entrance to the engine. */
  public final class StreamQueue {
    private final MediaProfile profile;
    private final ChunkStore store;
    private final Grant grant;
    private final BurstEncoder encoder;
    private final CustodySource custodySource;
    private final BaseRateMeter baseRate = new BaseRateMeter();
    private long pacedUntilUs;
    private long sentUs = Timer.DISTANT_PAST_US;

    private StreamQueue(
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

    public long getPacedUntilUs() {
      return pacedUntilUs;
    }

    public long getSentUs() {
      return sentUs;
    }

    /** Returns for how long {@code subscriber} should not ask for the stream, or 0. */
    public long getRefusalUs(Neighbor subscriber, long nowUs) {
      return uplinkGrants.isRefused(subscriber, grant.getStream(), grant.getBaseRank(), nowUs)
          ? Grant.REFUSAL_US
          : 0;
    }

    /** Returns whether base chunk {@code sequence} waits for its first radio burst. */
    public boolean isQueued(int sequence) {
      for (Burst burst : bursts) {
        if (burst.queue.equals(this)
            && burst.chunk.getLayer() == 0
            && burst.chunk.getSequence() == sequence
            && !burst.policies.isEmpty()
            && burst.egress.medium() == Medium.RADIO) {
          return !burst.chunk.wasSentOnRadio();
        }
      }
      return false;
    }

    /** Keeps whole chunks off the radio until {@code timeUs}. */
    public void holdUntil(long timeUs) {
      pacedUntilUs = Math.max(pacedUntilUs, timeUs);
    }

    /** Queues {@code count} symbols for {@code policy}, and returns when they can start. */
    public long submit(NextHopPolicy policy, Chunk chunk, Egress egress, int count, long readyUs) {
      Burst burst = enqueue(this, chunk, egress, count, readyUs);
      if (burst.policies.isEmpty() && burst.isFirstBaseOnRadio()) {
        baseRate.addChunk(chunk.getHeader(), context.getNowUs());
      }
      burst.policies.add(policy);
      return getStartUs(burst, context.getNowUs());
    }

    /**
     * Queues {@code count} more symbols, unless the request crossed a burst that may satisfy it.
     */
    public void repair(Chunk chunk, Egress egress, int count, long nowUs) {
      if (egress.medium() != Medium.RADIO
          || nowUs >= chunk.getSentUntilUs() + timing.getLatencyUs()) {
        ChunkHeader header = chunk.getHeader();
        int maxCount =
            header.getSymbolCount()
                + (header.isKeyframe() && egress.medium() == Medium.RADIO ? 1 : 0);
        enqueue(this, chunk, egress, Math.min(count, maxCount), nowUs).isRepair = true;
      }
    }
  }

  private record UplinkKey(Chunk chunk, Egress egress) {}

  /** A queued transmission, which serves every policy and repair that asks for the same chunk. */
  private static final class Burst {
    private final StreamQueue queue;
    private final Chunk chunk;
    private final Egress egress;
    private final List<NextHopPolicy> policies = new ArrayList<>(2);
    private int count;
    private long readyUs = Timer.NEVER;
    private boolean isRepair;

    Burst(StreamQueue queue, Chunk chunk, Egress egress) {
      this.queue = queue;
      this.chunk = chunk;
      this.egress = egress;
    }

    boolean isFirstBaseOnRadio() {
      return egress.medium() == Medium.RADIO && chunk.getLayer() == 0 && !chunk.wasSentOnRadio();
    }

    boolean precedes(Burst other) {
      long rank = queue.grant.getSendOrder(chunk);
      long otherRank = other.queue.grant.getSendOrder(other.chunk);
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

  /** Apart from {@link #bursts}, because a relay queues each chunk for thousands of peers. */
  private final Map<UplinkKey, Burst> uplinkBursts = new LinkedHashMap<>(0);

  public ForwardingEngine(
      NodeContext context, LinkLayer link, ChannelTiming timing, UplinkGrants uplinkGrants) {
    this.uplinkGrants = uplinkGrants;
    this.context = context;
    this.link = link;
    this.timing = timing;
    counters = context.getCounters(MediaCounter.class);
    timer =
        context.createTimer(
            () -> {
              sendReadyBursts();
              sendReadyUplinkBursts();
            });
  }

  public StreamQueue createQueue(
      MediaProfile profile,
      ChunkStore store,
      Grant grant,
      BurstEncoder encoder,
      CustodySource custodySource) {
    return new StreamQueue(profile, store, grant, encoder, custodySource);
  }

  private Burst enqueue(StreamQueue queue, Chunk chunk, Egress egress, int count, long readyUs) {
    timer.scheduleNoLaterThan(readyUs);
    Burst burst = null;
    for (Burst queued : bursts) {
      burst = queued.chunk.equals(chunk) && queued.egress.equals(egress) ? queued : burst;
    }
    if (egress.medium() == Medium.UPLINK) {
      burst =
          uplinkBursts.computeIfAbsent(
              new UplinkKey(chunk, egress), unused -> new Burst(queue, chunk, egress));
    }
    if (burst == null) {
      burst = new Burst(queue, chunk, egress);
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
      boolean isPaused = false;
      for (Burst burst : bursts) {
        long startUs = getStartUs(burst, nowUs);
        hasBaseBurst |= burst.chunk.getLayer() == 0;
        if (startUs > nowUs) {
          isPaused = startUs < wakeUs ? startUs == burst.queue.grant.getPauseEndUs() : isPaused;
          wakeUs = Math.min(wakeUs, startUs);
        } else if (next == null || burst.precedes(next)) {
          next = burst;
        }
      }
      if (next == null) {
        // Every neighbor that defers to one burst would otherwise start in the same slot.
        boolean isShared =
            wakeUs == timing.getBurstEndUs() || isPaused || wakeUs == timing.getClearAheadUs();
        timer.scheduleAt(
            wakeUs + (isShared ? timing.drawBackoffUs() * (hasBaseBurst ? 2 : 5) / 5 : 0));
        return;
      }
      sendOrShed(next, nowUs);
      if (next.count == 0) {
        bursts.remove(next);
      }
    }
  }

  private void sendReadyUplinkBursts() {
    if (uplinkBursts.isEmpty()) {
      return;
    }
    long nowUs = context.getNowUs();
    uplinkBursts.values().removeIf(burst -> dropIfObsolete(burst, nowUs));
    List<Burst> ranked = new ArrayList<>(uplinkBursts.values());
    ranked.sort((first, second) -> first.precedes(second) ? -1 : second.precedes(first) ? 1 : 0);
    for (Burst burst : ranked) {
      if (burst.readyUs <= nowUs) {
        sendOrShed(burst, nowUs);
      }
      if (burst.count == 0) {
        uplinkBursts.remove(new UplinkKey(burst.chunk, burst.egress));
      } else {
        timer.scheduleNoLaterThan(burst.readyUs);
      }
    }
  }

  private void sendOrShed(Burst burst, long nowUs) {
    int count = burst.chunk.getHeader().getSymbolCount() == 1 ? 1 : burst.count;
    if (tryChargeUplink(burst, count, nowUs)) {
      send(burst, count, nowUs);
    } else {
      counters.increment(MediaCounter.MEDIA_DROPPED_SHED);
    }
    burst.count -= count;
    burst.readyUs = nowUs + COPY_SPACING_US + timing.getLatencyUs();
  }

  /**
   * A chunk in custody was charged when its path was selected. During a hold, a repair would only
   * duplicate symbols that are still queued.
   */
  private boolean tryChargeUplink(Burst burst, int count, long nowUs) {
    Chunk chunk = burst.chunk;
    if (burst.egress.medium() != Medium.UPLINK) {
      return true;
    }
    Neighbor peer = Objects.requireNonNull(burst.egress.peer());
    long rank = burst.queue.grant.getRank(chunk);
    if (burst.policies.isEmpty() && uplinkGrants.isBacklogged(peer, rank)) {
      return false;
    }
    if (chunk.isHeld()) {
      return true;
    }
    if (burst.queue.getRefusalUs(peer, nowUs) > 0) {
      return false;
    }
    return (burst.queue.profile.equals(MediaProfile.VIDEO)
            && chunk.getLayer() == 0
            && !burst.policies.isEmpty())
        ? uplinkGrants.tryGrantBaseLayer(
            peer, burst.queue.grant.getStream(), chunk.getHeader(), count, rank, nowUs)
        : uplinkGrants.tryGrant(peer, chunk.getHeader(), count, rank, nowUs);
  }

  private boolean dropIfObsolete(Burst burst, long nowUs) {
    Chunk chunk = burst.chunk;
    if (burst.queue.store.isObsolete(chunk, nowUs)
        || (chunk.getLayer() > 0 && nowUs - burst.readyUs > ENHANCEMENT_DELAY_LIMIT_US)) {
      counters.increment(MediaCounter.MEDIA_DROPPED_EXPIRED);
      refuseIfRateTooHigh(burst, nowUs);
      return true;
    }

    burst.policies.removeIf(policy -> !policy.isPending(chunk, burst.egress));
    if (burst.egress.medium() == Medium.RADIO && !burst.queue.grant.admits(chunk)) {
      counters.increment(
          chunk.getLayer() == 0
              ? MediaCounter.MEDIA_DROPPED_REFUSED
              : MediaCounter.MEDIA_DROPPED_SHED);
      burst.policies.forEach(policy -> policy.onShed(chunk, nowUs));
      return true;
    }
    if (burst.egress.medium() == Medium.RADIO) {
      burst.queue.grant.checkDelay(chunk, burst.readyUs, nowUs);
    }
    return burst.policies.isEmpty() && !burst.isRepair;
  }

  /** Such a loss needs no busy channel, so the overload detector can miss it. */
  private void refuseIfRateTooHigh(Burst expired, long nowUs) {
    if (expired.isFirstBaseOnRadio()
        && expired.policies.stream().anyMatch(each -> each.isPending(expired.chunk, expired.egress))
        && expired.queue.baseRate.isExceeded(nowUs)) {
      counters.increment(MediaCounter.MEDIA_BIT_RATE_TOO_HIGH);
      expired.queue.grant.reportLimit(FlowRank.REFUSED_LEVEL, true, nowUs);
    }
  }

  private long getStartUs(Burst burst, long nowUs) {
    StreamQueue queue = burst.queue;
    if (burst.egress.medium() != Medium.RADIO || !queue.profile.hasMultiSymbolChunks()) {
      return burst.readyUs;
    }
    long startUs = Math.max(burst.readyUs, timing.getQuietUs(queue.grant));
    boolean isHeld = burst.chunk.isHeld();
    if (!burst.policies.isEmpty()
        || (!isHeld && burst.count >= burst.chunk.getHeader().getSymbolCount())) {
      startUs =
          Math.max(startUs, Math.max(queue.pacedUntilUs, isHeld ? timing.getClearAheadUs() : 0));
    }
    if (startUs > nowUs) {
      return startUs;
    }
    long backlogUs = link.getBacklogUs(queue.profile.getTrafficClass(burst.chunk.getLayer()));
    return backlogUs > MAX_BACKLOG_US ? nowUs + backlogUs - MAX_BACKLOG_US / 2 : startUs;
  }

  private void send(Burst burst, int count, long nowUs) {
    StreamQueue queue = burst.queue;
    Chunk chunk = burst.chunk;
    boolean isRadio = burst.egress.medium() == Medium.RADIO;
    TrafficClass trafficClass = queue.profile.getTrafficClass(chunk.getLayer());
    long startUs = nowUs + (isRadio ? link.getBacklogUs(trafficClass) : 0);
    long durationUs = isRadio ? timing.getBurstUs(chunk.getHeader(), count) : 0;
    long endUs = startUs + durationUs;
    queue.sentUs = nowUs;
    if (isRadio) {
      chunk.markSentOnRadio(endUs);
      if (!queue.baseRate.isExceeded(nowUs)) {
        queue.holdUntil(endUs + Math.min(MAX_PACING_US, (long) (HIDDEN_HOP_COUNT * durationUs)));
      }
    } else if (burst.egress.medium() == Medium.LAN) {
      chunk.markOnLan();
    }
    Custody custody = queue.custodySource.onBurst(chunk, burst.egress, endUs);
    long deadlineUs =
        chunk.getLayer() == 0 ? chunk.getExpiryUs() : nowUs + ENHANCEMENT_DELAY_LIMIT_US;
    // A requester, or a candidate for custody, may lack the previous chunk.
    Chunk previous =
        burst.policies.size() == 1 && !burst.isRepair && custody == null
            ? burst.policies.get(0).findOverlappedChunk(chunk, burst.egress)
            : null;
    for (Symbol symbol :
        queue.encoder.encode(chunk, previous, burst.egress, count, custody, nowUs)) {
      burst.egress.send(link, trafficClass, symbol, deadlineUs);
      if (isRadio) {
        queue.grant.chargeSymbol(symbol, custody != null);
      }
    }

    counters.add(
        burst.policies.isEmpty()
            ? MediaCounter.MEDIA_SYMBOLS_REPAIRED
            : MediaCounter.MEDIA_SYMBOLS_FORWARDED,
        count);
  }
}
