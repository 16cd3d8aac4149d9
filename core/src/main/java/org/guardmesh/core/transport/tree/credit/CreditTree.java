package org.guardmesh.core.transport.tree.credit;

import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.keyframe.KeyframeSupplier;
import org.guardmesh.core.transport.keyframe.TreeRole;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Prune;
import org.guardmesh.core.transport.message.Status;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.Signaler;
import org.guardmesh.core.transport.site.CommandSites;
import org.guardmesh.core.transport.tree.ChunkConsumer;
import org.guardmesh.core.transport.tree.StreamParts;
import org.guardmesh.core.transport.tree.Tree;
import org.guardmesh.core.transport.tree.lease.JoinRoute;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in taking one feed to its viewers. There are no parents and no leases: a node
 * that answers a request gains {@link Credit}, and sends that much of each later chunk unasked. See
 * journal/design/credit-tree.md.
 */
public final class CreditTree implements Tree, TreeRole, Requester.Member {
  /** Most of a tree depends on the nodes within this depth. */
  private static final int CORE_DEPTH = 6 * SourceDepth.UNIT;

  /** A node that does not watch forwards only for a neighbor that is this much deeper. */
  private static final int MIN_DEPTH_STEP = 2 * SourceDepth.UNIT / 5;

  /** A node that does not watch and has this much credit is a hop of a branch. */
  private static final double RELAY_CREDIT = 0.8;

  /** Each dip of a relay's credit delays its whole branch by a repair. */
  private static final double RELAY_DECAY_SCALE = 0.1;

  /** A viewer that joins asks for chunks that are still on their way, which are no loss. */
  private static final double LATE_JOIN_DEFICIT_WEIGHT = 0.2;

  /** Previews are several times further apart than base frames. */
  private static final double PREVIEW_DECAY_SCALE = 4;

  // How much later a holder answers an open request, as shares of the election.
  private static final double NO_CREDIT_HANDICAP = 0.2;
  private static final double NON_MEMBER_HANDICAP = 0.25;
  private static final double DEEPER_HANDICAP = 0.2;

  /** A request with this many earlier attempts counts as half a late chunk. */
  private static final int LATE_ATTEMPT_COUNT = 2;

  /** Credit lapses if neither a request nor a chunk has arrived for this long. */
  private static final long CREDIT_TIMEOUT_US = 2_500_000;

  private static final long LEASE_US = 3_500_000;
  private static final long URGENCY_US = 400_000;
  private static final long STATUS_SPACING_US = 5_000;
  private static final long PRUNE_REPEAT_US = 20_000;

  private final NodeContext context;
  private final StreamState state;
  private final ChunkStore store;
  private final Grant grant;
  private final Signaler signaler;
  private final ChannelTiming timing;
  private final ForwardingEngine.StreamQueue queue;
  private final CommandSites sites;
  private final SourceDepth depth;
  private final BranchRoute route;
  private final Credit credit = new Credit();
  private final Requester requester;
  private final RequestResponder responder;
  private final CreditSender creditSender;
  private final Timer pruneTimer;

  /**
   * When the subscription of each LAN or uplink ends. Those lose little, so they need no credit.
   */
  private final Map<Egress, Long> leaseEndsUs = new LinkedHashMap<>(0);

  private @Nullable ChunkConsumer consumer;
  private long askedUs = Timer.DISTANT_PAST_US;

  /** When a viewer here, or behind this node, last left. */
  private long finalUs = Timer.DISTANT_PAST_US - 1;

  private long urgentUntilUs = Timer.DISTANT_PAST_US;
  private long statusUs = Timer.DISTANT_PAST_US;

  public CreditTree(
      StreamParts parts, CommandSites sites, JoinRoute.Finder finder, KeyframeSupplier keyframes) {
    context = parts.context();
    state = parts.state();
    store = parts.store();
    grant = parts.grant();
    signaler = parts.signaler();
    timing = parts.timing();
    queue = parts.queue();
    this.sites = sites;
    depth = new SourceDepth(state.isSource());
    route = new BranchRoute(finder);
    creditSender = new CreditSender(parts, depth);
    pruneTimer = context.createTimer(this::sendPrune);
    requester = new Requester(context, state, store, grant, signaler, timing, depth, route, this);
    responder =
        new RequestResponder(context, store, grant, timing, queue, keyframes, this::onAnswered);
    grant.setNearSourceTest(() -> depth.get(context.getNowUs()) < CORE_DEPTH);
  }

  @Override
  public void setConsumer(@Nullable ChunkConsumer newConsumer) {
    consumer = newConsumer;
    if (isViewer() && !state.isSource()) {
      // The neighbors react to the same announcement.
      requester.requireStart(
          context.getNowUs() == state.getAnnouncedUs() || isPreview()
              ? state.getProfile().joinSpreadUs()
              : 1_000);
    } else {
      finalUs = context.getNowUs();
      leaveIfUnneeded(finalUs);
    }
  }

  @Override
  public boolean hasChildren(long nowUs) {
    return getCredit(nowUs) > 0
        || (!leaseEndsUs.isEmpty()
            && leaseEndsUs.values().stream().anyMatch(endUs -> endUs > nowUs));
  }

  @Override
  public boolean isMember(long nowUs) {
    return !state.isSource() && (isViewer() || hasChildren(nowUs));
  }

  @Override
  public boolean isForwarder() {
    return credit.get() > 0 || !leaseEndsUs.isEmpty();
  }

  /**
   * The delays of a long branch add up, so its hops are always urgent. The viewers at its end are
   * not, as a crowd of them would ask for each chunk before it has arrived.
   */
  @Override
  public boolean isUrgent(long nowUs) {
    return nowUs < urgentUntilUs
        || (consumer != null && consumer.isStarting())
        || (SourceDepth.isOnBranch(depth.get(nowUs), timing)
            && getOverload() == 0
            && (timing.isSparse() || (credit.get() >= RELAY_CREDIT && !timing.isCrowded())));
  }

  @Override
  public boolean isMainSupplier() {
    return credit.get() >= 1 || !leaseEndsUs.isEmpty();
  }

  @Override
  public double getPressure() {
    return grant.getQueueingDelayUs() > 0 ? 1 : TreeLoad.getPressure(grant.getBaseLoad());
  }

  @Override
  public Advert createAdvert(Egress egress, long nowUs) {
    long keyLifetimeUs = store.getKeyLifetimeUs(nowUs);
    return new Advert(
            state.getId(),
            depth.get(nowUs),
            0,
            false,
            false,
            true,
            store.getNewestSequence(),
            store.getHeldMask(),
            keyLifetimeUs > 0 ? store.getKeySequence() : -1,
            keyLifetimeUs)
        .omitChunks(queue::isQueued);
  }

  @Override
  public void onFloodCopy(Neighbor sender, int version, int senderCost) {
    route.onFloodCopy(sender, version, senderCost);
    refresh();
  }

  @Override
  public void refresh() {
    if (isViewer() && !state.isSource() && !requester.isStarted()) {
      requester.requireStart(state.getProfile().joinSpreadUs());
    }
    requester.onUpdate(context.getNowUs());
  }

  @Override
  public void onSymbol(
      Neighbor sender, Symbol symbol, Chunk chunk, boolean wasMissing, long nowUs) {
    route.onHeard(sender);
    if (sender.getMedium() == Medium.RADIO
        && chunk.getLayer() == 0
        && isViewer()
        && !isPreview()
        && !state.isSource()) {
      grant.onWatchedSymbol(nowUs);
    }
    if (symbol.isOverlapping()) {
      requester.onOverlappingSymbol(nowUs);
    }
    if (wasMissing) {
      depth.onSymbol(symbol.getBurst().advert().cost(), nowUs);
      requester.onSymbol(sender, chunk, nowUs);
    }
  }

  @Override
  public void onStatus(Neighbor sender, Status status, long nowUs) {
    route.onHeard(sender);
    if (status.refusalUs() > 0
        && requester.isStarted()
        && !store.getArrivals().isReceiving(nowUs)) {
      grant.onUpstreamRefusal(nowUs + status.refusalUs());
    }
    requester.onUpdate(nowUs);
  }

  @Override
  public void onSymbolRequest(Neighbor sender, SymbolRequest request, long nowUs) {
    route.onHeard(sender);
    boolean isNamed = request.supplier() == context.getDeviceId();
    if ((sender.getMedium() == Medium.RADIO && grant.getRefusalUs(nowUs) > 0)
        || queue.getRefusalUs(sender, nowUs) > 0) {
      if (isNamed) {
        sendStatus(sender, nowUs);
      }
      return;
    }
    if (sender.getMedium() == Medium.RADIO
        && request.attemptCount() >= LATE_ATTEMPT_COUNT
        && !request.deficits().isEmpty()
        && !isPreview()) {
      grant.onRetry(0.5);
    }

    boolean isAnswering = responder.onRequest(sender, request, getHandicap(request, nowUs), nowUs);
    if (!isNamed) {
      requester.onRequestOverheard(sender, request, nowUs);
    } else if (sender.getMedium() != Medium.RADIO
        || (request.isRouted() && (!isAnswering || request.nextSequence() >= 0))) {
      addBranch(sender, request, isAnswering, nowUs);
    } else if (!isAnswering && shouldRejoin(request, nowUs)) {
      credit.onAnswer(sender, 1, 0);
      join(request, nowUs);
    }
  }

  @Override
  public void onPrune(Neighbor sender, Prune prune, long nowUs) {
    if (sender.getMedium() == Medium.UPLINK) {
      leaseEndsUs.remove(Egress.toward(sender));
    } else if (!isViewer() && credit.get() > 0) {
      finalUs = prune.isFinal() ? nowUs : finalUs;
      credit.onPrune(sender, prune.isFinal());
      leaveIfUnneeded(nowUs);
    }
  }

  @Override
  public void onComplete(Chunk chunk, boolean isNewest, long nowUs) {
    ChunkHeader header = chunk.getHeader();
    if (!header.isKeyframe()) {
      creditSender.send(chunk, credit.getShare(), isRelay(), isUrgent(nowUs), nowUs);
    }
    if (!isViewer()) {
      responder.onComplete(chunk, nowUs);
    }
    leaseEndsUs.values().removeIf(endUs -> endUs <= nowUs);
    leaseEndsUs
        .keySet()
        .forEach(
            egress -> queue.submit(creditSender, chunk, egress, header.getSymbolCount(), nowUs));
    if (chunk.getLayer() == 0 && !header.hasMore()) {
      credit.onChunk(
          getOverload(),
          isPreview()
              ? PREVIEW_DECAY_SCALE
              : isRelay() && SourceDepth.isOnBranch(depth.get(nowUs), timing)
                  ? RELAY_DECAY_SCALE
                  : 1);
      leaveIfUnneeded(nowUs);
    }
    if (consumer != null) {
      consumer.onChunk(chunk);
    }
  }

  @Override
  public double getHopCount(long nowUs) {
    return (double) depth.get(nowUs) / SourceDepth.UNIT;
  }

  @Override
  public double getForwardedShare(long nowUs) {
    return getCredit(nowUs) > 0 ? credit.getShare() : 0;
  }

  @Override
  public void leaveIfUnneeded(long nowUs) {
    if (requester.isStarted() && !isMember(nowUs)) {
      credit.clear();
      requester.stop();
      if (!state.isEnded()) {
        // A lost prune would keep a whole branch alive for seconds.
        sendPrune();
        pruneTimer.scheduleAt(nowUs + PRUNE_REPEAT_US + timing.drawUs(PRUNE_REPEAT_US));
      }
    }
  }

  @Override
  public boolean isViewer() {
    return consumer != null && !sites.isServedByPush(state) && !grant.isRefusedByReceiver();
  }

  private boolean isPreview() {
    return state.getProfile().equals(MediaProfile.PREVIEW);
  }

  private boolean isRelay() {
    return !isViewer() && !state.isSource() && credit.get() >= RELAY_CREDIT && !timing.isCrowded();
  }

  private double getOverload() {
    return TreeLoad.getOverload(grant);
  }

  private double getCredit(long nowUs) {
    return nowUs - Math.max(askedUs, store.getArrivals().getProgressUs()) < CREDIT_TIMEOUT_US
        ? credit.get()
        : 0;
  }

  private double getHandicap(SymbolRequest request, long nowUs) {
    return state.isSource()
        ? 0
        : (credit.get() > 0 ? 0 : NO_CREDIT_HANDICAP)
            + (isMember(nowUs) ? 0 : NON_MEMBER_HANDICAP)
            + (depth.get(nowUs) < request.depth() ? 0 : DEEPER_HANDICAP);
  }

  /**
   * Returns whether this node is outside the tree, although a deeper neighbor names it for a base
   * chunk. That neighbor would otherwise wait until its retries become a routed request.
   */
  private boolean shouldRejoin(SymbolRequest request, long nowUs) {
    return !state.isSource()
        && !isMember(nowUs)
        && depth.get(nowUs) < request.depth()
        && getOverload() == 0
        && request.deficits().stream().anyMatch(deficit -> deficit.layer() == 0);
  }

  /** Makes this node the supplier of a neighbor that has named it as its next hop to the source. */
  private void addBranch(Neighbor sender, SymbolRequest request, boolean isAnswering, long nowUs) {
    boolean isRadio = sender.getMedium() == Medium.RADIO;
    if (isRadio) {
      credit.onBranch(sender);
    } else if (leaseEndsUs.put(Egress.toward(sender), nowUs + LEASE_US) == null
        && request.nextSequence() == 0) {
      sendCachedStart(Egress.toward(sender), nowUs);
    }
    join(request, nowUs);
    if (request.isRouted()) {
      // On the radio, the sender overhears the request that extends the branch.
      boolean isExtending = !state.isSource() && requester.extendBranch(request.recentIds(), nowUs);
      if (!isAnswering && !(isExtending && isRadio)) {
        sendStatus(sender, nowUs);
      }
    }
  }

  /** On an uplink, repairs of the chunks after a keyframe would be dropped while it is queued. */
  private void sendCachedStart(Egress egress, long nowUs) {
    int startSequence = store.getStartSequence(nowUs);
    for (int sequence = startSequence;
        startSequence >= 0 && sequence <= store.getNewestSequence();
        sequence++) {
      Chunk chunk = store.findComplete(0, sequence);
      if (chunk != null) {
        queue.submit(creditSender, chunk, egress, chunk.getHeader().getSymbolCount(), nowUs);
      }
    }
  }

  private void onAnswered(Neighbor sender, SymbolRequest request, double deficit) {
    long nowUs = context.getNowUs();
    boolean isUpstream = state.isSource() || depth.get(nowUs) + MIN_DEPTH_STEP <= request.depth();
    if (sender.getMedium() != Medium.RADIO || !(isViewer() || isUpstream)) {
      return;
    }
    if (getCredit(nowUs) == 0) {
      credit.clear();
    }
    if (isRelay() && request.supplier() == context.getDeviceId() && getOverload() == 0) {
      credit.onBranch(sender);
    } else {
      boolean isLateJoin =
          request.isUrgent()
              && store.getKeySequence() > 0
              && !SourceDepth.isOnBranch(request.depth(), timing);
      credit.onAnswer(sender, deficit * (isLateJoin ? LATE_JOIN_DEFICIT_WEIGHT : 1), getOverload());
    }
    join(request, nowUs);
  }

  /** Makes this node need what {@code request} asks for. */
  private void join(SymbolRequest request, long nowUs) {
    askedUs = nowUs;
    creditSender.onRequest(nowUs);
    boolean isStarting = request.isUrgent() && !SourceDepth.isDistant(request.depth());
    urgentUntilUs = isStarting ? nowUs + URGENCY_US : urgentUntilUs;
    if (state.isSource()) {
      return;
    }
    int sequence =
        request.nextSequence() > 0 ? request.nextSequence() : store.getKnownSequence() + 1;
    for (SymbolRequest.Deficit deficit : request.deficits()) {
      sequence = deficit.layer() == 0 ? Math.min(sequence, deficit.sequence()) : sequence;
    }
    boolean needsStart = request.nextSequence() == 0 || (isStarting && request.nextSequence() > 0);
    if (needsStart) {
      requester.requireStartForNeighbor();
    }
    // The hops of a thin chain are urgent too, but they have a depth, and need their gaps filled.
    if (!needsStart || request.depth() != SourceDepth.UNKNOWN) {
      requester.require(sequence);
    }
  }

  private void sendStatus(Neighbor neighbor, long nowUs) {
    if (nowUs - statusUs > STATUS_SPACING_US || neighbor.getMedium() != Medium.RADIO) {
      statusUs = nowUs;
      signaler.send(
          Egress.toward(neighbor),
          MediaCounter.MEDIA_STATUSES_SENT,
          new Status(
              createAdvert(Egress.toward(neighbor), nowUs),
              Math.max(grant.getRefusalUs(nowUs), queue.getRefusalUs(neighbor, nowUs))));
    }
  }

  private void sendPrune() {
    Neighbor supplier = requester.getSupplier();
    if (!requester.isStarted()) {
      signaler.send(
          supplier == null ? Egress.RADIO : Egress.toward(supplier),
          MediaCounter.MEDIA_PRUNES_SENT,
          new Prune(state.getId(), finalUs >= askedUs || grant.isRefusedByReceiver()));
    }
  }
}
