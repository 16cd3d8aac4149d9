package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the chunks that this node needs and lacks, within the stream's grant.
 *
 * <p>It asks only a neighbor that is known to hold the chunk, so a loss far upstream causes no
 * requests below it. Without such a neighbor it solicits: every node in range of a forwarder caches
 * the stream, so a shadowed or departed parent has many substitutes.
 */
final class Repairer {
  /** A holder behind a worse link is asked only after a solicit found no better one. */
  static final int GOOD_LINK_COST = 40;

  private static final double SHORTAGE_GAIN = 0.15;
  private static final int NOT_STARTED = Integer.MAX_VALUE;
  private static final int MAX_REQUESTS_PER_ROUND = 4;
  private static final int MAX_ENHANCEMENT_REQUESTS = 3;
  private static final long LEAF_DELAY_US = 25_000;

  /** The delay of a leaf whose viewer has no picture yet. */
  private static final long STARTING_DELAY_US = 8_000;

  private static final long FORWARDER_DELAY_US = 5_000;

  /** Without siblings, no other forwarder will send the missing symbols. */
  private static final long CHAIN_DELAY_US = 300;

  /** Among several forwarders, a chunk is often overheard in part before the parent has it. */
  private static final long PARENT_TIMEOUT_US = 60_000;

  /** A neighbor advertises a chunk as soon as it has it, and may be about to send it. */
  private static final int EMPTY_CHUNK_DELAY_SYMBOLS = 10;

  /** After this many requests, each asks for a spare symbol. For a keyframe, all do. */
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
  private final Audience audience;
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

  Repairer(
      NodeContext context,
      StreamState state,
      ChunkStore store,
      UpstreamTable upstreams,
      Audience audience,
      Grant grant,
      Signaler signaler,
      ChannelTiming timing) {
    this.context = context;
    this.state = state;
    this.store = store;
    this.upstreams = upstreams;
    this.audience = audience;
    this.grant = grant;
    this.signaler = signaler;
    this.timing = timing;
    timer = context.createTimer(this::sendRequests);
  }

  /**
   * Requires every base chunk from {@code sequence} on; with -1, from a point that can start
   * playback.
   */
  void require(int sequence, boolean hadAudience) {
    if (!hadAudience) {
      firstSequence = NOT_STARTED;
    }
    if (sequence < 0) {
      needsStart = true;
    } else {
      lowerFirstSequence(sequence);
    }
    long nowUs = context.getNowUs();
    // What this node knew before a silence would have it fetch frames that no viewer can use.
    if (!needsStart
        || store.getArrivals().isReceiving(nowUs)
        || nowUs - store.getKeyKnownUs() < Upstream.ADVERT_LIFETIME_US) {
      scan(nowUs);
    }
  }

  /** Returns the value of {@link Join#fromSequence}. */
  int getOldestNeeded() {
    if (needsStart || firstSequence == NOT_STARTED) {
      return -1;
    }
    int oldest = scannedSequence;
    for (Fetch fetch : fetches) {
      oldest = fetch.chunk.getLayer() == 0 ? Math.min(oldest, fetch.chunk.getSequence()) : oldest;
    }
    return oldest;
  }

  /** Returns the share of recent base chunks that this node has had to ask for. */
  double getRepairedShare() {
    return repairedShare;
  }

  /** Queues the base chunks that adverts have revealed since the last call. */
  void scan(long nowUs) {
    int knownSequence = store.getKnownSequence();
    if (needsStart) {
      int startSequence = store.getStartSequence(nowUs);
      needsStart = startSequence < 0;
      if (!needsStart || knownSequence >= 0) {
        lowerFirstSequence(needsStart ? knownSequence + 1 : startSequence);
      }
    }
    if (firstSequence == NOT_STARTED) {
      return;
    }
    for (int sequence = Math.max(scannedSequence, knownSequence - ChunkWindow.CAPACITY / 2);
        sequence <= knownSequence;
        sequence++) {
      Chunk chunk = store.findOrAdd(0, sequence, nowUs);
      if (chunk != null && !chunk.isComplete() && findFetch(chunk) == null) {
        schedule(chunk, Math.max(nowUs, timing.getQuietUs()) + drawDelayUs(chunk, nowUs, nowUs));
      }
    }
    scannedSequence = Math.max(scannedSequence, knownSequence + 1);
  }

  /** Reschedules the request for an incomplete chunk to follow the burst that is on the air. */
  void onSymbol(Chunk chunk, long burstEndUs, long nowUs) {
    if (isNeeded(chunk, nowUs)) {
      schedule(chunk, burstEndUs + drawDelayUs(chunk, burstEndUs, nowUs));
    }
  }

  void onComplete(Chunk chunk) {
    Fetch fetch = findFetch(chunk);
    if (chunk.getLayer() == 0) {
      repairedShare +=
          SHORTAGE_GAIN * ((fetch != null && fetch.requestCount > 0 ? 1 : 0) - repairedShare);
    }
    if (fetches.remove(fetch) && fetches.isEmpty()) {
      timer.cancel();
    }
  }

  /** Lets a chunk that had no known holder be requested at once. */
  void onStatus(Advert advert, long nowUs) {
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
  void onRequestOverheard(Neighbor requester, RepairRequest request, long nowUs) {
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

  void onSolicitOverheard(long nowUs) {
    solicitAllowedUs = Math.max(solicitAllowedUs, nowUs + timing.getAnswerTimeoutUs(8_000));
  }

  void solicit(Solicit solicit) {
    long nowUs = context.getNowUs();
    if (nowUs >= signaler.getNextRequestUs(audience.hasChildren(nowUs))) {
      solicitAllowedUs = nowUs + timing.getAnswerTimeoutUs(10_000);
      signaler.sendRequest(Outlet.RADIO, MediaCounter.MEDIA_SOLICITS_SENT, solicit);
    }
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
        audience.hasChildren(nowUs)
            ? (state.getProfile().isBursty() && !upstreams.hasSiblings(nowUs)
                    ? CHAIN_DELAY_US
                    : FORWARDER_DELAY_US)
                + latencyUs / 2
            : (audience.isStarting() ? STARTING_DELAY_US : LEAF_DELAY_US) + 2 * latencyUs;
    delayUs += chunk.isEmpty() ? timing.getFullBurstUs(EMPTY_CHUNK_DELAY_SYMBOLS) : 0;
    return timing.drawBackoffUs() + delayUs + timing.drawUs(delayUs);
  }

  private boolean isNeeded(Chunk chunk, long nowUs) {
    if (chunk.isOffered()) {
      return !store.isObsolete(chunk, nowUs);
    }
    if (!audience.isPresent(nowUs) || store.isObsolete(chunk, nowUs)) {
      return false;
    }
    return chunk.getLayer() > 0
        ? chunk.getLayer() <= audience.getRequiredLayer(nowUs)
            && grant.admits(chunk)
            && (audience.hasChildren(nowUs) || !store.isBehindPlayout(chunk))
        : chunk.getSequence() >= firstSequence && !store.isSuperseded(chunk.getSequence());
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
    if (state.getProfile().isBursty() && nowUs < timing.getQuietUs()) {
      return timing.getQuietUs() + 200 + timing.drawBackoffUs() / 2;
    }
    if (asked.size() == MAX_REQUESTS_PER_ROUND
        || (!chunk.isOffered()
            && !(grant.admits(chunk)
                && grant.getRefusalUs(nowUs) == 0
                && audience.canUseChunks(nowUs)))) {
      return nowUs + timing.scaleByLoad(30_000);
    }
    if (isDueFromParent(chunk, nowUs)) {
      return nowUs + 4_000 + timing.drawUs(4_000);
    }
    Upstream holder =
        HolderSelector.select(upstreams, chunk, fetch.asked, fetch.solicitCount > 1, nowUs);
    if (holder == null) {
      return findHolder(fetch, nowUs);
    }
    if (holder.getNeighbor().getMedium() == Medium.RADIO) {
      fetch.firstRequestUs = Math.min(fetch.firstRequestUs, nowUs);
    }
    long allowedUs = signaler.getNextRequestUs(audience.hasChildren(nowUs));
    if (asked.isEmpty() && !chunk.isOffered() && nowUs < allowedUs) {
      return allowedUs + timing.drawBackoffUs();
    }
    if (!asked.contains(holder)) {
      holder.onAsked(nowUs);
    }
    Neighbor neighbor = holder.getNeighbor();
    boolean needsSpare =
        fetch.requestCount >= SPARE_SYMBOL_REQUEST_COUNT
            || (!chunk.isOffered() && !chunk.isEmpty() && chunk.getHeader().isKeyframe());
    int count =
        Math.min(ChunkHeader.MAX_SYMBOL_COUNT, chunk.getMissingCount() + (needsSpare ? 1 : 0));
    signaler.sendRequest(
        Outlet.toward(neighbor),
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

  /** Returns whether the parent has yet to send the chunk, which would make a repair redundant. */
  private boolean isDueFromParent(Chunk chunk, long nowUs) {
    Upstream parent = upstreams.getParent();
    return state.getProfile().isBursty()
        && !chunk.isOffered()
        && nowUs - chunk.getDiscoveredUs() < PARENT_TIMEOUT_US
        && parent != null
        && parent.isForwarding(nowUs)
        && !parent.holds(chunk, nowUs)
        && upstreams.hasSiblings(nowUs);
  }

  /** Solicits a holder once the parent has had its time, and returns when to check again. */
  private long findHolder(Fetch fetch, long nowUs) {
    Chunk chunk = fetch.chunk;
    Upstream parent = upstreams.getParent();
    boolean isSupplyExpected =
        parent == null ? audience.getRequiredLayer(nowUs) < 0 : !parent.isUnresponsive(nowUs);
    long graceUs =
        isSupplyExpected ? timing.getAnswerTimeoutUs(state.getProfile().overdueUs() * 2 / 3) : 0;
    if (chunk.getLayer() > 0
        || nowUs < chunk.getDiscoveredUs() + graceUs
        || nowUs < solicitAllowedUs) {
      return nowUs + 10_000 + timing.drawUs(10_000);
    }
    if (!audience.isPresent(nowUs)) {
      // The custodian repeats its offer if no other candidate has taken it.
      return chunk.getExpiryUs();
    }
    solicit(new Solicit(state.getId(), chunk.getSequence(), false, fetch.solicitCount > 0));
    long retryUs = timing.getAnswerTimeoutUs(15_000L << Math.min(fetch.solicitCount++, 4));
    return nowUs + retryUs + timing.drawUs(retryUs);
  }
}
