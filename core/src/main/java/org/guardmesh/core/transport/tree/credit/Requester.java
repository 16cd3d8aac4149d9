package org.guardmesh.core.transport.tree.credit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.ChunkWindow;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.Signaler;
import org.jspecify.annotations.Nullable;

/**
 * Asks the neighbors for what a member of a feed's tree lacks. One request covers all of its
 * missing chunks, and stands for the neighbors that overhear it.
 */
final class Requester {
  private static final long URGENT_US = RequestDelays.URGENT_US;
  private static final long OVERDUE_US = RequestDelays.OVERDUE_US;
  private static final long CHECK_DELAY_US = 10_000;
  private static final long ENHANCEMENT_LIFETIME_US = 100_000;
  private static final int MAX_SYMBOL_COUNT = 14;

  /** After this many attempts, a node that hears nothing of the feed follows link state. */
  private static final int OPEN_ATTEMPT_COUNT = 3;

  private static final long SILENCE_US = 200_000;

  /**
   * After this many, any node does for every third attempt. A branch costs far more than a repair.
   */
  private static final int MAX_OPEN_ATTEMPT_COUNT = 10;

  private static final double MIN_SUPPLIER_DELIVERY = 0.6;

  /** The answer to a request that was heard over a worse link is unlikely to be overheard. */
  private static final double MIN_DEFERRAL_DELIVERY = 0.3;

  /** In a crowd, a node defers for a random further time of up to this many answers. */
  private static final int CROWD_DEFERRAL_COUNT = 5;

  private static final long MAX_RETRY_US = 900_000;
  private static final long DISTANT_RETRY_US = 110_000;
  private static final long REPAIR_RETRY_US = 50_000;
  private static final long LIVE_US = 1_000_000;

  /** A longer time between two checks shows that the process was paused. */
  private static final long PAUSE_US = 1_400_000;

  private static final long UPLINK_ANSWER_US = 200_000;
  private static final long RENEWAL_US = 1_000_000;
  private static final int NOT_STARTED = Integer.MAX_VALUE;

  /** What the requester needs to know of this node's part in the tree. */
  interface Member {
    boolean isMember(long nowUs);

    boolean isForwarder();

    /** Returns whether neighbors get whole chunks from this node, and so share its delays. */
    boolean isMainSupplier();

    /** Returns whether a viewer here, or behind this node, waits for its first picture. */
    boolean isUrgent(long nowUs);

    /** See {@link TreeLoad#getPressure}. */
    double getPressure();

    /** Stops the requester if this node is no longer a member. */
    void leaveIfUnneeded(long nowUs);
  }

  private final NodeContext context;
  private final StreamState state;
  private final ChunkStore store;
  private final Grant grant;
  private final Signaler signaler;
  private final ChannelTiming timing;
  private final SourceDepth depth;
  private final BranchRoute route;
  private final Member member;
  private final RequestDelays delays;
  private final OverlapRepair overlapRepair;
  private final Timer timer;
  private final List<Chunk> enhancements = new ArrayList<>(0);
  private int firstSequence = NOT_STARTED;
  private int lostSequence = -1;
  private boolean needsStart;
  private @Nullable Neighbor supplier;
  private @Nullable Chunk requested;
  private int attemptCount;

  private long allowedUs;
  private long deferralLimitUs = Timer.NEVER;
  private long requestUs = Timer.DISTANT_PAST_US;
  private long routedUs = Timer.DISTANT_PAST_US;
  private boolean isBranchDue;
  private long checkedUs = Timer.DISTANT_PAST_US;
  private long symbolUs = Timer.DISTANT_PAST_US;

  Requester(
      NodeContext context,
      StreamState state,
      ChunkStore store,
      Grant grant,
      Signaler signaler,
      ChannelTiming timing,
      SourceDepth depth,
      BranchRoute route,
      Member member) {
    this.context = context;
    this.state = state;
    this.store = store;
    this.grant = grant;
    this.signaler = signaler;
    this.timing = timing;
    this.depth = depth;
    this.route = route;
    this.member = member;
    delays = new RequestDelays(member, context.getRandom());
    overlapRepair = new OverlapRepair(store, delays, state.getProfile().chunkIntervalUs());
    timer = context.createTimer(this::requestIfDue);
  }

  boolean isStarted() {
    return needsStart || firstSequence != NOT_STARTED;
  }

  @Nullable Neighbor getSupplier() {
    return supplier;
  }

  /** Requires the base chunks from a point that can start playback, after a random delay. */
  void requireStart(long maxDelayUs) {
    needsStart = true;
    attemptCount = 0;
    delays.redraw();
    allowedUs = context.getNowUs() + timing.drawUs(maxDelayUs);
    timer.scheduleNoLaterThan(allowedUs);
  }

  /**
   * Requires the same for a neighbor. Retries that are under way keep their backoff, or two starved
   * nodes that route through each other would exchange requests without a pause.
   */
  void requireStartForNeighbor() {
    if (attemptCount == 0) {
      requireStart(0);
    } else {
      needsStart = true;
    }
  }

  /** Requires every base chunk from {@code sequence} on. */
  void require(int sequence) {
    firstSequence = Math.min(firstSequence, sequence);
    timer.scheduleNoLaterThan(context.getNowUs() + URGENT_US / 2);
  }

  /** Continues a routed request towards the source, and returns false if that is not needed. */
  boolean extendBranch(List<Integer> recentIds, long nowUs) {
    if (hasCurrentData(nowUs) || nowUs - routedUs < 2 * OVERDUE_US) {
      return false;
    }
    route.setDownstream(recentIds);
    isBranchDue = true;
    allowedUs = nowUs;
    timer.scheduleAt(nowUs);
    return true;
  }

  void stop() {
    needsStart = false;
    firstSequence = NOT_STARTED;
    attemptCount = 0;
    route.reset();
    checkedUs = Timer.DISTANT_PAST_US;
    symbolUs = Timer.DISTANT_PAST_US;
    timer.cancel();
  }

  /** Records a symbol of a chunk that this node lacked. */
  void onSymbol(Neighbor sender, Chunk chunk, long nowUs) {
    if (!isStarted()) {
      return;
    }
    if (nowUs - symbolUs > state.getProfile().maxAgeUs() && symbolUs != Timer.DISTANT_PAST_US) {
      // The next chunk has expired, so the ones after it are of no use before a keyframe.
      firstSequence = NOT_STARTED;
      needsStart = true;
      attemptCount = 0;
    }
    symbolUs = nowUs;
    if (chunk.getHeader().isKeyframe()
        && sender.getMedium() == Medium.RADIO
        && member.isUrgent(nowUs)) {
      // Its symbols delay the next request themselves, for as long as they keep coming.
      allowedUs = Math.min(allowedUs, nowUs + URGENT_US);
    }
    if (chunk.getLayer() > 0) {
      if (!chunk.isComplete()
          && member.getPressure() < 1
          && !enhancements.contains(chunk)
          && chunk.getDiscoveredUs() == nowUs) {
        enhancements.add(chunk);
      }
    } else if (chunk.isComplete()) {
      if (sender.getMedium() != Medium.RADIO
          || (chunk.equals(requested) && sender.getInboundDelivery() > MIN_SUPPLIER_DELIVERY)) {
        supplier = sender;
      }
      if (attemptCount > 0
          && (requested == null
              || chunk.getSequence() <= requested.getSequence()
              || requested.isEmpty())) {
        attemptCount = 0;
        allowedUs = Math.min(allowedUs, nowUs + URGENT_US);
        route.reset();
      }
      deferralLimitUs = Timer.NEVER;
      Chunk previous = store.findComplete(0, chunk.getSequence() - 2);
      if (previous != null) {
        delays.onSettledChunk(previous);
      }
    }
    timer.scheduleNoLaterThan(
        Math.max(allowedUs, nowUs + (member.isUrgent(nowUs) ? URGENT_US / 2 : CHECK_DELAY_US)));
  }

  void onOverlappingSymbol(long nowUs) {
    overlapRepair.onOverlappingSymbol(nowUs);
  }

  /** Records that the stream, or what is known of it, has changed. */
  void onUpdate(long nowUs) {
    if (isStarted()) {
      timer.scheduleNoLaterThan(Math.max(allowedUs, nowUs + URGENT_US));
    }
  }

  /** Waits for the answer to a neighbor's request, which this node will probably overhear. */
  void onRequestOverheard(Neighbor sender, SymbolRequest request, long nowUs) {
    if (!isStarted()
        || isBranchDue
        || (route.isUnanswered() && !(timing.isCrowded() && request.isRouted()))
        || sender.getInboundDelivery() < MIN_DEFERRAL_DELIVERY
        || (isRepairing(nowUs)
            && !request.contains(Objects.requireNonNull(requested).getSequence()))) {
      return;
    }
    long answerUs = getAnswerTimeoutUs(countSymbols(request.deficits()), request.isUrgent());
    boolean isStarved = request.nextSequence() >= 0 && !hasCurrentData(nowUs);
    if (isStarved) {
      // All of a starved neighborhood backs off together.
      attemptCount =
          Math.max(attemptCount, Math.min(request.attemptCount(), SymbolRequest.MAX_ATTEMPT_COUNT));
      answerUs =
          Math.min(Math.max(answerUs, getMaxRetryUs(nowUs)), answerUs << Math.min(attemptCount, 5));
    }
    if (deferralLimitUs == Timer.NEVER) {
      // A crowd hears one request together, and would reach a common limit together.
      long spreadUs = timing.isCrowded() ? timing.drawUs(CROWD_DEFERRAL_COUNT * answerUs) : 0;
      deferralLimitUs = nowUs + (isStarved ? 4 : 3) * answerUs + spreadUs;
    }
    allowedUs =
        Math.max(
            allowedUs, Math.min(deferralLimitUs, nowUs + answerUs + timing.drawUs(answerUs / 2)));
  }

  /**
   * Returns whether a requested chunk is still missing while the feed passes by. Its loss would
   * cost a keyframe, which takes far more airtime than retries, unless the channel is overloaded.
   */
  private boolean isRepairing(long nowUs) {
    return requested != null
        && !requested.isComplete()
        && requested.getExpiryUs() > nowUs
        && nowUs - store.getLastSymbolUs() < SILENCE_US
        && TreeLoad.getOverload(grant) < 1;
  }

  /** Returns when to ask for the missing chunk {@code chunk}. */
  private long getDueUs(Chunk chunk, boolean isUrgent) {
    int deficitCount = countDeficit(chunk);
    if (deficitCount <= 0) {
      return Timer.NEVER;
    }
    long dueUs = delays.getDueUs(chunk, isUrgent);
    return isUrgent || member.isMainSupplier()
        ? dueUs
        : Math.max(dueUs, overlapRepair.getRepairEndUs(chunk, deficitCount));
  }

  /** After several attempts, no chunk relies on the repair of an adjacent one. */
  private int countDeficit(Chunk chunk) {
    return chunk.getLayer() > 0 || attemptCount >= OPEN_ATTEMPT_COUNT
        ? chunk.getMissingCount()
        : overlapRepair.countDeficit(chunk, chunk.getSequence() > firstSequence);
  }

  private boolean hasCurrentData(long nowUs) {
    return nowUs < getOverdueUs();
  }

  private long getOverdueUs() {
    return overlapRepair.getProgressUs()
        + state.getProfile().chunkIntervalUs()
        + delays.getOverdueUs();
  }

  private long getAnswerTimeoutUs(int symbolCount, boolean isUrgent) {
    return timing.getAnswerTimeoutUs(RequestResponder.getElectionUs(isUrgent) * 2 / 3)
        + timing.getFullBurstUs(2 * symbolCount)
        + 2 * grant.getQueueingDelayUs();
  }

  /** The first symbols of a keyframe's answer show that the rest is coming. */
  private static int countSymbols(List<SymbolRequest.Deficit> deficits) {
    return deficits.stream()
        .mapToInt(deficit -> Math.min(ChunkHeader.MAX_SYMBOL_COUNT, deficit.count()))
        .sum();
  }

  private void requestIfDue() {
    long nowUs = context.getNowUs();
    if (!member.isMember(nowUs) || state.isEnded()) {
      member.leaveIfUnneeded(nowUs);
      return;
    }
    if (grant.getRefusalUs(nowUs) > 0 || grant.isReceiverBacklogged(nowUs)) {
      attemptCount = 0;
      checkedUs = nowUs;
      timer.scheduleAt(nowUs + OVERDUE_US + timing.drawUs(2 * OVERDUE_US));
      return;
    }
    if (nowUs - checkedUs > PAUSE_US && checkedUs != Timer.DISTANT_PAST_US) {
      // The process was paused, so its silence says nothing about the tree.
      firstSequence = NOT_STARTED;
      needsStart = true;
      allowedUs = nowUs + 2 * OVERDUE_US;
    }
    checkedUs = nowUs;

    if (nowUs < allowedUs) {
      timer.scheduleAt(allowedUs);
      return;
    }
    if (attemptCount > 0
        && !route.isUnanswered()
        && requestUs == routedUs
        && getMaxRetryUs(nowUs) == MAX_RETRY_US
        && nowUs < routedUs + getBranchTimeoutUs()
        && store.getKnownSequence() <= store.getNewestSequence()
        && !isBranchDue) {
      // The next hop has joined, and sends what it gets.
      timer.scheduleAt(routedUs + getBranchTimeoutUs());
      return;
    }
    boolean isUrgent = member.isUrgent(nowUs);
    List<Chunk> missing = findMissingChunks(nowUs);
    long dueUs = isBranchDue ? nowUs : getOverdueUs();
    for (Chunk chunk : missing) {
      dueUs = Math.min(dueUs, getDueUs(chunk, isUrgent));
    }
    if (!missing.isEmpty() && !isBranchDue && !missing.get(0).isEmpty()) {
      dueUs = Math.max(dueUs, Math.min(getDueUs(missing.get(0), isUrgent), nowUs + URGENT_US));
    }
    if (supplier != null && supplier.getMedium() != Medium.RADIO) {
      dueUs = Math.min(dueUs, requestUs + RENEWAL_US);
    }
    dueUs += isBranchDue ? 0 : grant.getQueueingDelayUs();
    if (dueUs > nowUs) {
      timer.scheduleAt(dueUs);
    } else if (nowUs < timing.getQuietUs(grant) && !isBranchDue) {
      timer.scheduleAt(timing.getQuietUs(grant) + 200 + timing.drawBackoffUs());
    } else {
      sendRequest(missing, isUrgent, nowUs);
      timer.scheduleAt(allowedUs);
    }
  }

  private long getBranchTimeoutUs() {
    return Math.min(
        MAX_RETRY_US,
        Math.max(
            state.getProfile().chunkIntervalUs(), OVERDUE_US << Math.min(3, attemptCount / 2)));
  }

  private List<Chunk> findMissingChunks(long nowUs) {
    int knownSequence = store.getKnownSequence();
    int startSequence = store.getStartSequence(nowUs);
    if (needsStart && knownSequence >= 0 && startSequence >= 0) {
      needsStart = false;
      firstSequence = Math.min(firstSequence, startSequence);
    } else if (needsStart && nowUs - store.getLastSymbolUs() < SILENCE_US) {
      // After a longer silence, the chunks that follow knownSequence may have expired.
      firstSequence = Math.min(firstSequence, knownSequence + 1);
    }
    List<Chunk> missing = new ArrayList<>();
    if (firstSequence <= knownSequence) {
      firstSequence = Math.max(firstSequence, knownSequence - ChunkWindow.CAPACITY / 2);
      for (int sequence = firstSequence; sequence <= knownSequence; sequence++) {
        Chunk chunk = store.findOrAdd(0, sequence, nowUs);
        // Older chunks that no neighbor holds would fill every request, and leave out the keyframe.
        boolean isSuperseded =
            state.getProfile().startBacklog() == 0
                ? sequence < store.getNewestSequence()
                : sequence < startSequence || store.isSuperseded(sequence);
        if (chunk != null && !chunk.isComplete() && chunk.getExpiryUs() > nowUs && !isSuperseded) {
          missing.add(chunk);
        } else if (missing.isEmpty()) {
          boolean isLost = chunk != null && !chunk.isComplete() && !isSuperseded;
          lostSequence = isLost && state.getProfile().startBacklog() != 0 ? sequence : lostSequence;
          firstSequence = sequence + 1;
        }
      }
    }
    if (lostSequence >= Math.max(0, store.getKeySequence()) && !member.isForwarder()) {
      // Nothing can be decoded before the next keyframe.
      missing.clear();
    }
    enhancements.removeIf(
        chunk ->
            chunk.isComplete()
                || nowUs - chunk.getDiscoveredUs() > ENHANCEMENT_LIFETIME_US
                || !grant.admits(chunk)
                || (!member.isForwarder() && store.isBehindPlayout(chunk)));
    missing.addAll(enhancements);
    return missing;
  }

  private boolean needsRoute(boolean isStarved, long nowUs) {
    long silenceUs = nowUs - store.getLastSymbolUs();
    return isBranchDue
        || route.isUnanswered()
        || (isStarved && silenceUs > state.getProfile().chunkIntervalUs() + 3 * OVERDUE_US)
        || (attemptCount >= OPEN_ATTEMPT_COUNT && silenceUs > SILENCE_US)
        || (attemptCount >= MAX_OPEN_ATTEMPT_COUNT && attemptCount % 3 == 1);
  }

  /** Returns the deficits of the chunks that are due, or nearly so. */
  private List<SymbolRequest.Deficit> takeDeficits(
      List<Chunk> missing, boolean isUrgent, long nowUs) {
    List<SymbolRequest.Deficit> deficits = new ArrayList<>();
    requested = null;
    for (Chunk chunk : missing) {
      boolean isDue =
          isBranchDue
              || getDueUs(chunk, isUrgent) <= nowUs + delays.getSilenceUs(isUrgent) / 2
              || (isUrgent && chunk.getSequence() < store.getKnownSequence());
      if (isDue
          && countDeficit(chunk) > 0
          && deficits.size() < SymbolRequest.MAX_DEFICIT_COUNT
          && countSymbols(deficits) < MAX_SYMBOL_COUNT) {
        deficits.add(
            new SymbolRequest.Deficit(chunk.getLayer(), chunk.getSequence(), countDeficit(chunk)));
        requested = requested == null && chunk.getLayer() == 0 ? chunk : requested;
        enhancements.remove(chunk);
      }
    }
    return deficits;
  }

  private void sendRequest(List<Chunk> missing, boolean isUrgent, long nowUs) {
    List<SymbolRequest.Deficit> deficits = takeDeficits(missing, isUrgent, nowUs);
    boolean isStarved = !hasCurrentData(nowUs);
    boolean isRouted = needsRoute(isStarved, nowUs);
    boolean hasSupplier =
        supplier != null
            && !supplier.isRemoved()
            && (attemptCount == 0 || supplier.getMedium() != Medium.RADIO);
    supplier = hasSupplier && attemptCount < OPEN_ATTEMPT_COUNT ? supplier : null;
    Neighbor target = isRouted ? route.takeNextHop() : supplier;
    isRouted &= target != null;
    signaler.send(
        target == null ? Egress.RADIO : Egress.toward(target),
        isRouted ? MediaCounter.MEDIA_BRANCHES_REQUESTED : MediaCounter.MEDIA_SYMBOL_REQUESTS_SENT,
        new SymbolRequest(
            state.getId(),
            target == null ? 0 : target.getId(),
            target == null || ((isRouted || isStarved) && !isBranchDue),
            isUrgent,
            Math.min(attemptCount, SymbolRequest.MAX_ATTEMPT_COUNT),
            depth.get(nowUs),
            deficits,
            isStarved ? store.getKnownSequence() + 1 : -1,
            isRouted ? route.extendPath(context.getDeviceId()) : List.of()));
    long timeoutUs =
        target != null && target.getMedium() == Medium.UPLINK
            ? UPLINK_ANSWER_US
            : getAnswerTimeoutUs(countSymbols(deficits), isUrgent || isRouted);
    int backoff =
        isRouted && isStarved && deficits.isEmpty()
            ? route.getUnansweredCount() / 3
            : attemptCount / 2;
    timeoutUs =
        Math.min(Math.max(timeoutUs, getMaxRetryUs(nowUs)), timeoutUs << Math.min(backoff, 6));
    allowedUs = nowUs + timeoutUs + timing.drawUs(timeoutUs / 2);
    attemptCount += requested != null || isStarved ? 1 : 0;
    delays.redraw();
    deferralLimitUs = Timer.NEVER;
    requestUs = nowUs;
    routedUs = isRouted ? nowUs : routedUs;
    isBranchDue = false;
  }

  /**
   * On a long branch, where delays add up, requests back off only once the next chunk is about to
   * expire.
   */
  private long getMaxRetryUs(long nowUs) {
    if (isRepairing(nowUs)) {
      return REPAIR_RETRY_US;
    }
    boolean isLive = nowUs - store.getArrivals().getProgressUs() < LIVE_US;
    return isLive && SourceDepth.isOnBranch(depth.get(nowUs), timing)
        ? DISTANT_RETRY_US
        : MAX_RETRY_US;
  }
}
