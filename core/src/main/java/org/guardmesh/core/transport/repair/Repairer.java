package org.guardmesh.core.transport.repair;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.ChunkWindow;
import org.guardmesh.core.transport.cache.CustodyRecord;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.RepairRequest;
import org.guardmesh.core.transport.message.Solicit;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.Signaler;
import org.guardmesh.core.transport.tree.StreamParts;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the chunks that a custodian offers to this node, and those that a talker's tree has lost,
 * within the stream's grant.
 *
 * <p>It asks only a neighbor that is known to hold the chunk, so a loss far upstream causes no
 * requests below it. Without such a neighbor it solicits: every node in range of a forwarder caches
 * the stream, so a shadowed or departed parent has many substitutes.
 */
public final class Repairer {
  /** How late a talker's next chunk may be before a node looks for another supplier. */
  public static final long OVERDUE_US = 45_000;

  /** A holder behind a worse link is asked only after a solicit found no better one. */
  static final int GOOD_LINK_COST = 40;

  private static final double SHORTAGE_GAIN = 0.15;
  private static final int NOT_STARTED = Integer.MAX_VALUE;
  private static final int MAX_REQUESTS_PER_ROUND = 4;
  private static final int MAX_ENHANCEMENT_REQUESTS = 3;
  private static final long LEAF_DELAY_US = 25_000;

  private static final long FORWARDER_DELAY_US = 5_000;

  /** A neighbor advertises a chunk as soon as it has it, and may be about to send it. */
  private static final int EMPTY_CHUNK_DELAY_SYMBOLS = 10;

  /** After this many requests, each asks for a spare symbol. */
  private static final int SPARE_SYMBOL_REQUEST_COUNT = 2;

  private static final int REQUESTS_PER_BACKOFF = 6;

  /** The progress of fetching one chunk. */
  private static final class Fetch {
    private final Chunk chunk;
    private final List<Neighbor> asked = new ArrayList<>(0);
    private long nextRequestUs;
    private long firstRequestUs = Timer.NEVER;
    private int requestCount;
    private int solicitCount;

    Fetch(Chunk chunk) {
      this.chunk = chunk;
    }
  }

  private final NodeContext context;
  private final StreamState state;
  private final ChunkStore store;
  private final UpstreamTable upstreams;
  private final TreeDemand demand;
  private final Grant grant;
  private final Signaler signaler;
  private final ChannelTiming timing;
  private final Timer timer;
  private final List<Fetch> fetches = new ArrayList<>(0);

  /** Base chunks from this one on are needed. */
  private int firstSequence = NOT_STARTED;

  /** Base chunks below this one have been checked. */
  private int scannedSequence;

  private boolean needsStart;
  private double repairedShare;
  private long solicitAllowedUs;

  public Repairer(StreamParts parts, UpstreamTable upstreams, TreeDemand demand) {
    context = parts.context();
    state = parts.state();
    store = parts.store();
    grant = parts.grant();
    signaler = parts.signaler();
    timing = parts.timing();
    this.upstreams = upstreams;
    this.demand = demand;
    timer = context.createTimer(this::sendRequests);
  }

  /**
   * Requires every base chunk from {@code sequence} on; with -1, from a point that can start
   * playback.
   */
  public void require(int sequence, boolean hadSubscribers) {
    if (!hadSubscribers) {
      firstSequence = NOT_STARTED;
    }
    if (sequence < 0) {
      needsStart = true;
    } else {
      lowerFirstSequence(sequence);
    }
    long nowUs = context.getNowUs();
    // What this node knew before a silence would have it fetch chunks that no listener can use.
    if (!needsStart || store.getArrivals().isReceiving(nowUs)) {
      scan(nowUs);
    }
  }

  /** Returns the value of {@link Join#fromSequence}. */
  public int getOldestNeeded() {
    if (needsStart || firstSequence == NOT_STARTED) {
      return -1;
    }
    int oldest = scannedSequence;
    for (Fetch fetch : fetches) {
      oldest = Math.min(oldest, fetch.chunk.getSequence());
    }
    return oldest;
  }

  /** Returns the share of recent base chunks that this node has had to ask for. */
  public double getRepairedShare() {
    return repairedShare;
  }

  /** Queues the base chunks that adverts have revealed since the last call. */
  public void scan(long nowUs) {
    int knownSequence = store.getKnownSequence();
    if (needsStart) {
      needsStart = false;
      lowerFirstSequence(store.getStartSequence(nowUs));
    }
    if (firstSequence == NOT_STARTED) {
      return;
    }
    for (int sequence = Math.max(scannedSequence, knownSequence - ChunkWindow.CAPACITY / 2);
        sequence <= knownSequence;
        sequence++) {
      Chunk chunk = store.findOrAdd(0, sequence, nowUs);
      if (chunk != null && !chunk.isComplete() && findFetch(chunk) == null) {
        schedule(chunk, Math.max(nowUs, getQuietUs()) + drawDelayUs(chunk, nowUs, nowUs));
      }
    }
    scannedSequence = Math.max(scannedSequence, knownSequence + 1);
  }

  /** Reschedules the request for an incomplete chunk to follow the burst that is on the air. */
  public void onSymbol(Chunk chunk, long burstEndUs, long nowUs) {
    if (isNeeded(chunk, nowUs)) {
      schedule(chunk, burstEndUs + drawDelayUs(chunk, burstEndUs, nowUs));
    }
  }

  public void onComplete(Chunk chunk) {
    Fetch fetch = findFetch(chunk);
    repairedShare +=
        SHORTAGE_GAIN * ((fetch != null && fetch.requestCount > 0 ? 1 : 0) - repairedShare);
    if (fetches.remove(fetch) && fetches.isEmpty()) {
      timer.cancel();
    }
  }

  /** Lets a chunk that had no known holder be requested at once. */
  public void onStatus(Advert advert, long nowUs) {
    for (Fetch fetch : fetches) {
      if (fetch.chunk.getLayer() == 0
          && advert.holds(fetch.chunk.getSequence())
          && (fetch.solicitCount > 0 || (fetch.requestCount == 0 && fetch.chunk.isEmpty()))) {
        schedule(fetch.chunk, Math.min(fetch.nextRequestUs, nowUs + 500 + timing.drawUs(2_000)));
      }
    }
  }

  /**
   * Defers this node's request while the answer to a neighbor's, which it will overhear, is due.
   */
  public void onRequestOverheard(Neighbor requester, RepairRequest request, long nowUs) {
    Fetch fetch = findFetch(store.find(request.layer(), request.sequence()));
    if (fetch == null) {
      return;
    }
    if (upstreams.find(requester.getMedium(), request.holder()) != null) {
      fetch.nextRequestUs =
          Math.max(
              fetch.nextRequestUs,
              nowUs
                  + timing.getFullBurstUs(request.count())
                  + timing.getAnswerTimeoutUs(2_000 + timing.drawUs(2_000)));
    }
  }

  public void onSolicitOverheard(long nowUs) {
    solicitAllowedUs = Math.max(solicitAllowedUs, nowUs + timing.getAnswerTimeoutUs(8_000));
  }

  public void solicit(Solicit solicit) {
    long nowUs = context.getNowUs();
    if (nowUs >= signaler.getNextRequestUs()) {
      solicitAllowedUs = nowUs + timing.getAnswerTimeoutUs(10_000);
      signaler.sendRequest(Egress.RADIO, MediaCounter.MEDIA_SOLICITS_SENT, solicit);
    }
  }

  /** Returns when a request may be sent. Voice waits for neither a burst nor a pause of video. */
  private long getQuietUs() {
    return state.getProfile().hasMultiSymbolChunks()
        ? timing.getQuietUs(grant)
        : Timer.DISTANT_PAST_US;
  }

  private void lowerFirstSequence(int sequence) {
    if (sequence < firstSequence) {
      firstSequence = sequence;
      scannedSequence = sequence;
    }
  }

  private @Nullable Fetch findFetch(@Nullable Chunk chunk) {
    for (int index = 0; index < fetches.size(); index++) {
      if (fetches.get(index).chunk.equals(chunk)) {
        return fetches.get(index);
      }
    }
    return null;
  }

  private void schedule(Chunk chunk, long requestUs) {
    Fetch fetch = findFetch(chunk);
    if (fetch == null) {
      fetch = new Fetch(chunk);
      fetches.add(fetch);
    }
    fetch.nextRequestUs = requestUs;
    timer.scheduleNoLaterThan(requestUs);
  }

  /**
   * Others wait for a forwarder, whereas a leaf can first see what nearby forwarders send anyway.
   */
  private long drawDelayUs(Chunk chunk, long burstEndUs, long nowUs) {
    long latencyUs = timing.getLatencyUs();
    if (chunk.isOffered()) {
      CustodyRecord custody = chunk.findOrAddCustody();
      if (chunk.isEmpty()) {
        return custody.getSlotIndex() * (450 + latencyUs);
      }
      // A candidate asks only after all slots have passed, and the one that lacks least asks first.
      return Math.max(0, custody.getSlotsEndUs() - burstEndUs)
          + (450 + latencyUs / 2) * (chunk.getMissingCount() - 1)
          + 150L * custody.getSlotIndex()
          + grant.getCongestionDelayUs() * (custody.getSlotIndex() + 1) / 10;
    }

    long delayUs =
        demand.hasChildren(nowUs)
            ? FORWARDER_DELAY_US + latencyUs / 2
            : LEAF_DELAY_US + 2 * latencyUs;
    delayUs += chunk.isEmpty() ? timing.getFullBurstUs(EMPTY_CHUNK_DELAY_SYMBOLS) : 0;
    return timing.drawBackoffUs() + delayUs + timing.drawUs(delayUs);
  }

  private boolean isNeeded(Chunk chunk, long nowUs) {
    return !store.isObsolete(chunk, nowUs)
        && (chunk.isOffered() || (demand.isPresent(nowUs) && chunk.getSequence() >= firstSequence));
  }

  private static boolean isExhausted(Fetch fetch, long nowUs) {
    return fetch.chunk.getLayer() > 0
        && (fetch.requestCount >= MAX_ENHANCEMENT_REQUESTS
            || nowUs - fetch.chunk.getDiscoveredUs()
                >= ForwardingEngine.ENHANCEMENT_DELAY_LIMIT_US);
  }

  private void sendRequests() {
    long nowUs = context.getNowUs();
    fetches.removeIf(fetch -> isExhausted(fetch, nowUs) || !isNeeded(fetch.chunk, nowUs));
    List<Upstream> asked = new ArrayList<>(0);
    for (Fetch fetch : fetches) {
      if (fetch.nextRequestUs <= nowUs) {
        fetch.nextRequestUs = advance(fetch, asked, nowUs);
      }
      timer.scheduleNoLaterThan(fetch.nextRequestUs);
    }
  }

  /** Takes the next step of a fetch that is due, and returns when the one after it is. */
  private long advance(Fetch fetch, List<Upstream> asked, long nowUs) {
    Chunk chunk = fetch.chunk;
    grant.checkDelay(chunk, fetch.firstRequestUs, nowUs);
    if (nowUs < getQuietUs()) {
      return timing.getQuietUs(grant) + 200 + timing.drawBackoffUs() / 2;
    }
    if (asked.size() == MAX_REQUESTS_PER_ROUND
        || !(chunk.isOffered() || grant.admits(chunk))
        || (state.getProfile().hasMultiSymbolChunks() && grant.isReceiverBacklogged(nowUs))) {
      return nowUs + timing.scaleByLoad(30_000);
    }

    Upstream holder =
        HolderSelector.select(upstreams, chunk, fetch.asked, fetch.solicitCount > 1, nowUs);
    if (holder == null) {
      return findHolder(fetch, nowUs);
    }
    if (holder.getNeighbor().getMedium() == Medium.RADIO) {
      fetch.firstRequestUs = Math.min(fetch.firstRequestUs, nowUs);
    }
    long allowedUs = signaler.getNextRequestUs();
    if (asked.isEmpty() && !chunk.isOffered() && nowUs < allowedUs) {
      return allowedUs + timing.drawBackoffUs();
    }
    if (!asked.contains(holder)) {
      holder.onAsked(nowUs);
    }
    Neighbor neighbor = holder.getNeighbor();
    boolean needsSpare = fetch.requestCount >= SPARE_SYMBOL_REQUEST_COUNT;
    int count =
        Math.min(
            ChunkHeader.MAX_KEYFRAME_SYMBOL_COUNT, chunk.getMissingCount() + (needsSpare ? 1 : 0));
    signaler.sendRequest(
        Egress.toward(neighbor),
        MediaCounter.MEDIA_REPAIR_REQUESTS_SENT,
        new RepairRequest(
            state.getId(), neighbor.getId(), chunk.getLayer(), chunk.getSequence(), count));
    // A radio loses an answer, whereas an uplink has usually only queued it.
    int requestsPerBackoff = neighbor.getMedium() == Medium.UPLINK ? 1 : REQUESTS_PER_BACKOFF;
    // The answers to this round's earlier requests come first, each with its pacing.
    long retryUs =
        (timing.getAnswerTimeoutUs(holder.getRetryUs() / 2)
                + timing.getFullBurstUs(3 * asked.size() * count))
            << Math.min(fetch.requestCount++ / requestsPerBackoff, 4);
    retryUs += grant.getCongestionDelayUs() / 2;
    asked.add(holder);
    fetch.asked.add(neighbor);
    return nowUs + retryUs + timing.drawUs(retryUs / 2);
  }

  /** Solicits a holder once the parent has had its time, and returns when to check again. */
  private long findHolder(Fetch fetch, long nowUs) {
    Chunk chunk = fetch.chunk;
    Upstream parent = upstreams.getParent();
    boolean isSupplyExpected =
        parent == null ? !demand.needsParent(nowUs) : !parent.isUnresponsive(nowUs);
    long graceUs = isSupplyExpected ? timing.getAnswerTimeoutUs(OVERDUE_US * 2 / 3) : 0;
    if (chunk.getLayer() > 0
        || nowUs < chunk.getDiscoveredUs() + graceUs
        || nowUs < solicitAllowedUs) {
      return nowUs + 10_000 + timing.drawUs(10_000);
    }
    if (!demand.isPresent(nowUs)) {
      // The custodian repeats its offer if no other candidate has taken it.
      return chunk.getExpiryUs();
    }
    solicit(new Solicit(state.getId(), chunk.getSequence(), false, fetch.solicitCount > 0));
    long retryUs = timing.getAnswerTimeoutUs(15_000L << Math.min(fetch.solicitCount++, 4));
    return nowUs + retryUs + timing.drawUs(retryUs);
  }
}
