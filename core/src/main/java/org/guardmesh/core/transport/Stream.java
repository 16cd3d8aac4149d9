package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.jspecify.annotations.Nullable;

/**
 * One camera feed or one talk spurt at this node, as source, forwarder or overhearer. It connects
 * the stream's parts, which do not know each other's events.
 */
public final class Stream {

  /** An uplink reorders the symbols of a burst by about this much. */
  private static final long UPLINK_BURST_US = 25_000;

  /** Receives a stream's complete chunks, in any order. */
  public interface Consumer {
    void onChunk(Chunk chunk);

    /** Reports that no neighbor has new data, so the tree needs a fresh gradient. */
    void onStarved();

    /**
     * Returns false while only a later keyframe can start playback, so that repairs would be
     * wasted.
     */
    boolean canUseChunks();

    /** Returns whether the consumer waits for its first live picture. */
    default boolean isStarting() {
      return false;
    }
  }

  private final NodeContext context;
  private final ChannelTiming timing;
  private final StreamState state;
  private final ChunkStore store;
  private final Grant grant;
  private final UpstreamTable upstreams = new UpstreamTable();
  private final Leases leases = new Leases();
  private final SourceClock clock = new SourceClock();
  private final Signaler signaler;
  private final Audience audience;
  private final ForwardingEngine.Lane lane;
  private final TreePolicy tree;
  private final CommandPolicy command;
  private final Repairer repairer;
  private final Subscription subscription;
  private final Responder responder;

  Stream(
      long id,
      boolean isSource,
      NodeContext context,
      LinkLayer link,
      Router router,
      RadioAirtime airtime,
      ChannelTiming timing,
      ForwardingEngine engine,
      CommandGradient gradient,
      CandidateSelector candidates,
      CommandSites sites) {
    this.context = context;
    this.timing = timing;
    MediaProfile profile = StreamId.getProfile(id);
    signaler = new Signaler(context, link, timing, profile);
    store = new ChunkStore(context, profile);
    state = new StreamState(id, isSource, store, context.getNowUs());
    grant = new Grant(id, airtime, router);
    audience = new Audience(leases, grant, sites, profile.maxLayer());
    BurstEncoder encoder =
        new BurstEncoder(
            state, clock, this::createAdvert, isSource ? 0 : context.getRandom().nextInt());
    lane = engine.createLane(profile, store, grant, encoder, this::createCustody);
    tree = new TreePolicy(state, leases, upstreams, grant, timing, lane);
    command =
        new CommandPolicy(
            context, state, store, upstreams, grant, gradient, candidates, signaler, timing, lane);
    repairer = new Repairer(context, state, store, upstreams, audience, grant, signaler, timing);
    JoinRoute route =
        new JoinRoute(
            upstreams,
            excludedIds ->
                excludedIds.length == 0
                    ? router.findRoute(StreamId.getSource(id))
                    : router.findDetour(StreamId.getSource(id), excludedIds));
    subscription =
        new Subscription(
            context, state, store, upstreams, audience, grant, repairer, signaler, timing, route);
    responder =
        new Responder(context, store, audience, grant, this::createAdvert, signaler, timing);
  }

  public long getId() {
    return state.getId();
  }

  public int getSource() {
    return StreamId.getSource(getId());
  }

  public StreamState getState() {
    return state;
  }

  public ChunkStore getChunks() {
    return store;
  }

  long getBaseRank() {
    return grant.getBaseRank();
  }

  public FlowClass getFlowClass() {
    return FlowRank.getFlowClass(grant.getBaseRank());
  }

  /** Returns whether the stream has no airtime at this node or upstream of it. */
  public boolean isRefused() {
    return grant.wasRefusedRecently(context.getNowUs());
  }

  /** Returns whether this node itself has no airtime for the stream now. */
  public boolean isRefusedLocally() {
    return grant.getLevel() == FlowRank.REFUSED_LEVEL;
  }

  /** Returns whether the load around this node delays the stream's repairs. */
  public boolean isCongested() {
    return grant.getCongestionDelayUs() > 0;
  }

  /** Returns whether any neighbor subscribes to this node. */
  public boolean hasChildren() {
    return audience.hasChildren(context.getNowUs());
  }

  /** Returns whether this node has transmitted data of the stream in the last second. */
  public boolean isForwarding() {
    return context.getNowUs() - lane.getSentUs() < 1_000_000;
  }

  /** Subscribes the local consumer, replacing any other. */
  public void subscribe(Consumer consumer) {
    long nowUs = context.getNowUs();
    boolean hadAudience = audience.isPresent(nowUs);
    audience.setConsumer(consumer);
    if (!state.isSource()) {
      repairer.require(-1, hadAudience);
      // The neighbors react to the same announcement.
      subscription.refresh(
          nowUs == state.getAnnouncedUs() ? state.getProfile().joinSpreadUs() : 1_000);
    }
  }

  public void unsubscribe() {
    audience.setConsumer(null);
  }

  /**
   * Tells a neighbor that does not know the stream about the cached keyframe, unless another node
   * does.
   */
  public void advertiseKeyframe(Neighbor neighbor) {
    long nowUs = context.getNowUs();
    responder.onSolicit(
        neighbor, new Solicit(getId(), store.getStartSequence(nowUs), false, false), nowUs);
  }

  void close() {
    unsubscribe();
    grant.close();
  }

  /** Adds a chunk at the source, and keeps it off the radio for {@code delayUs}. */
  void append(
      ChunkHeader header,
      byte[] data,
      boolean startsKeyframe,
      boolean isCommandBound,
      long delayUs) {
    long nowUs = context.getNowUs();
    Chunk chunk = store.create(header, data, startsKeyframe, nowUs);
    grant.setBaseRank(header.baseRank());
    lane.holdUntil(nowUs + delayUs);
    if (isCommandBound) {
      command.start(chunk, nowUs);
    }
    onComplete(chunk, nowUs);
  }

  /** Returns whether this neighborhood has airtime left for enhancement layers. */
  boolean hasSpareAirtime() {
    return grant.getLevel() > FlowRank.BASE_LEVEL;
  }

  boolean hasRoomToResume() {
    return grant.admitsProbe();
  }

  /** Pushes base chunks from the source to command again, starting at {@code sequence}. */
  void resend(int sequence) {
    command.resend(sequence, context.getNowUs());
  }

  /** Adopts {@code announcement} and returns true if it is newer than the current one. */
  boolean onAnnouncement(Announcement announcement) {
    boolean isNew = state.merge(announcement, context.getNowUs());
    if (isNew) {
      grant.setBaseRank(announcement.baseRank());
      grant.onSuspension(announcement.suspensionUs(), context.getNowUs());
    }
    if (state.isEnded()) {
      grant.close();
    }
    return isNew;
  }

  void onFloodCopy(Neighbor sender, int version, int senderCost) {
    upstreams.onFloodCopy(sender, version, senderCost, context.getNowUs());
    subscription.refresh(state.getProfile().joinSpreadUs());
  }

  void onSymbol(Neighbor sender, Symbol symbol) {
    long nowUs = context.getNowUs();
    BurstHeader burst = symbol.getBurst();
    long maxAgeUs = state.getProfile().maxAgeUs();
    if (sender.getMedium() == Medium.RADIO) {
      grant.chargeSymbol(symbol);
    }
    long captureUs = clock.boundCaptureUs(sender, burst, nowUs);
    if (captureUs < nowUs - maxAgeUs || captureUs > nowUs) {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_DROPPED_STALE);
      return;
    }
    Chunk chunk = findOrAddChunk(burst.chunk().getLayer(), burst.chunk().sequence(), nowUs);
    if (chunk == null) {
      return;
    }
    if (!state.isSource()) {
      grant.mergeRank(burst.chunk());
    }
    if (state.getLabel().isEmpty()) {
      state.setLabel(burst.label());
    }
    if (sender.getMedium() == Medium.LAN) {
      chunk.markOnLan();
    }
    long burstEndUs =
        nowUs
            + (sender.getMedium() == Medium.UPLINK
                ? UPLINK_BURST_US
                : timing.getBurstUs(burst.chunk(), symbol.getRemaining()));
    if (sender.isVerified()) {
      Upstream entry = onAdvert(sender, burst.advert(), nowUs);
      if (sender.getMedium() == Medium.RADIO) {
        entry.onSymbol(symbol.getSerial());
        chunk.countHeardSymbol();
      }
      if (burst.custody() != null) {
        command.onCustody(sender, chunk, burst.custody(), burstEndUs, nowUs);
      }
    }
    if (!chunk.isComplete()) {
      chunk.addSymbol(sender, symbol, captureUs, maxAgeUs);
      if (chunk.isComplete()) {
        onComplete(chunk, nowUs);
      } else {
        repairer.onSymbol(chunk, burstEndUs, nowUs);
      }
    }
  }

  void onStatus(Neighbor sender, Status status) {
    long nowUs = context.getNowUs();
    grant.chargeSignal(sender, 0);
    Upstream entry = onAdvert(sender, status.advert(), nowUs);
    if (status.refusalUs() > 0 && entry.equals(upstreams.getParent())) {
      grant.onUpstreamRefusal(nowUs + status.refusalUs());
    }
    responder.onStatusOverheard(status.advert());
    repairer.onStatus(status.advert(), nowUs);
  }

  void onJoin(Neighbor sender, Join join) {
    long nowUs = context.getNowUs();
    grant.chargeSignal(sender, 0);
    signaler.chargeRequest(sender.getMedium());
    if (join.parent() != context.getDeviceId()) {
      // The answer may make this node's own join unnecessary.
      Upstream entry = upstreams.find(sender.getMedium(), join.parent());
      if (entry != null && join.layer() != Join.LEAVE) {
        entry.onJoinOverheard(nowUs + timing.getAnswerTimeoutUs(entry.getRetryUs()), nowUs);
      }
    } else if (join.layer() == Join.LEAVE) {
      leases.shorten(Outlet.toward(sender), nowUs);
    } else {
      boolean hadAudience = audience.isPresent(nowUs);
      leases.renew(
          Outlet.toward(sender),
          Math.min(join.layer(), state.getProfile().maxLayer()),
          nowUs,
          context.getRandom());
      if (!state.isSource()) {
        repairer.require(join.fromSequence(), hadAudience);
        upstreams.findOrAdd(sender, nowUs).markChild(nowUs);
        subscription.onChildJoin(join);
      }
      responder.onJoin(sender, nowUs);
    }
  }

  void onRepairRequest(Neighbor sender, RepairRequest request) {
    long nowUs = context.getNowUs();
    grant.chargeSignal(sender, request.layer());
    signaler.chargeRequest(sender.getMedium());
    if (request.holder() != context.getDeviceId()) {
      repairer.onRequestOverheard(sender, request, nowUs);
      return;
    }
    Chunk chunk = store.findComplete(request.layer(), request.sequence());
    if (sender.getMedium() == Medium.RADIO && grant.getLevel() == FlowRank.REFUSED_LEVEL) {
      responder.onJoin(sender, nowUs);
    } else if (chunk != null
        && request.count() > 0
        && !command.answerStaleRequest(sender, chunk, nowUs)) {
      tree.onRepairRequest(chunk, nowUs);
      lane.repair(chunk, Outlet.toward(sender), request.count(), nowUs);
    }
  }

  void onSolicit(Neighbor sender, Solicit solicit) {
    long nowUs = context.getNowUs();
    grant.chargeSignal(sender, 0);
    signaler.chargeRequest(sender.getMedium());
    responder.onSolicit(sender, solicit, nowUs);
    repairer.onSolicitOverheard(nowUs);
    subscription.onSolicitOverheard(solicit, nowUs);
  }

  void onHandoff(Neighbor sender, Handoff handoff) {
    long nowUs = context.getNowUs();
    grant.chargeSignal(sender, handoff.layer());
    boolean isOffer = handoff.custody().indexOf(context.getDeviceId()) >= 0;
    Chunk chunk =
        isOffer
            ? findOrAddChunk(handoff.layer(), handoff.sequence(), nowUs)
            : store.find(handoff.layer(), handoff.sequence());
    if (chunk != null) {
      command.onCustody(sender, chunk, handoff.custody(), nowUs, nowUs);
      if (isOffer && !chunk.isComplete()) {
        upstreams.findOrAdd(sender, nowUs).onHeard();
        repairer.onSymbol(chunk, nowUs, nowUs);
      }
    }
  }

  private @Nullable Chunk findOrAddChunk(int layer, int sequence, long nowUs) {
    return state.isSource() ? store.find(layer, sequence) : store.findOrAdd(layer, sequence, nowUs);
  }

  private Upstream onAdvert(Neighbor sender, Advert advert, long nowUs) {
    Upstream entry = upstreams.onAdvert(sender, advert, context.getDeviceId(), nowUs);
    if (!state.isSource()) {
      store.mergeAdvert(advert, nowUs);
      if (audience.isPresent(nowUs)) {
        repairer.scan(nowUs);
        subscription.onAdvert(entry, advert, nowUs);
      }
    }
    return entry;
  }

  private void onComplete(Chunk chunk, long nowUs) {
    if (store.onComplete(chunk, nowUs)) {
      grant.onProgress();
      subscription.onProgress(nowUs);
    }
    repairer.onComplete(chunk);
    command.onComplete(chunk, nowUs);
    tree.onComplete(chunk, nowUs);
    audience.onChunk(chunk);
  }

  private Advert createAdvert(Outlet outlet, long nowUs) {
    Upstream parent = upstreams.getParent();
    long keyLifetimeUs = store.getKeyLifetimeUs(nowUs);
    boolean isReceiving = store.getArrivals().isReceiving(nowUs);
    return new Advert(
            getId(),
            state.isSource() ? 0 : upstreams.getOwnCost(isReceiving, nowUs),
            parent == null ? 0 : parent.getNeighbor().getId(),
            leases.getAdvertisedLayer(outlet, nowUs),
            leases.isLeased(outlet, nowUs),
            state.isSource() || isReceiving,
            store.getNewestSequence(),
            store.getHeldMask(),
            keyLifetimeUs > 0 ? store.getKeySequence() : -1,
            keyLifetimeUs)
        .omitChunks(lane::isQueued);
  }

  private @Nullable Custody createCustody(Chunk chunk, Outlet outlet, long endUs) {
    return command.onBurst(chunk, outlet, endUs);
  }
}
