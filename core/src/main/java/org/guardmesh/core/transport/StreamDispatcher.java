package org.guardmesh.core.transport;

import java.util.List;
import java.util.Objects;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.transport.anypath.AnypathForwarder;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.OverlapDecoder;
import org.guardmesh.core.transport.cache.SourceClock;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.custody.CommandPolicy;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.keyframe.KeyframeForwarder;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.AnypathFrame;
import org.guardmesh.core.transport.message.BurstHeader;
import org.guardmesh.core.transport.message.Custody;
import org.guardmesh.core.transport.message.Handoff;
import org.guardmesh.core.transport.message.Join;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Prune;
import org.guardmesh.core.transport.message.RankReport;
import org.guardmesh.core.transport.message.Recoding;
import org.guardmesh.core.transport.message.RepairRequest;
import org.guardmesh.core.transport.message.Solicit;
import org.guardmesh.core.transport.message.Status;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.offload.OffloadSender;
import org.guardmesh.core.transport.repair.LanRepairer;
import org.guardmesh.core.transport.repair.Repairer;
import org.guardmesh.core.transport.repair.Responder;
import org.guardmesh.core.transport.repair.TreeDemand;
import org.guardmesh.core.transport.repair.UpstreamTable;
import org.guardmesh.core.transport.send.BurstEncoder;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.Signaler;
import org.guardmesh.core.transport.site.CommandSites;
import org.guardmesh.core.transport.tree.StreamParts;
import org.guardmesh.core.transport.tree.Tree;
import org.guardmesh.core.transport.tree.credit.CreditTree;
import org.guardmesh.core.transport.tree.lease.JoinRoute;
import org.guardmesh.core.transport.tree.lease.LeaseTree;
import org.guardmesh.core.transport.tree.lease.Subscribers;
import org.jspecify.annotations.Nullable;

/**
 * Passes one stream's messages and new chunks to its parts, which do not know each other's events.
 */
final class StreamDispatcher {
  /** An uplink reorders the symbols of a burst by about this much. */
  private static final long UPLINK_BURST_US = 25_000;

  private final NodeContext context;
  private final ChannelTiming timing;
  private final CommandSites sites;
  private final CommandGradient gradient;
  private final StreamState state;
  private final ChunkStore store;
  private final Grant grant;
  private final UpstreamTable upstreams = new UpstreamTable();
  private final OverlapDecoder overlaps;
  private final SourceClock clock = new SourceClock();
  private final BurstEncoder encoder;
  private final ForwardingEngine.StreamQueue queue;
  private final AnypathForwarder.Flow anypath;
  private final CommandPolicy command;
  private final Repairer repairer;
  private final LanRepairer lanRepairer;
  private final LanRepeater lanRepeater;
  private final Responder responder;
  private final VoiceLossDetector voiceLoss;
  private final Tree tree;
  private final @Nullable KeyframeForwarder keyframes;

  StreamDispatcher(StreamServices services, StreamState state, ChunkStore store, Grant grant) {
    context = services.context();
    timing =
        state.getProfile().equals(MediaProfile.VOICE) ? services.voiceTiming() : services.timing();
    sites = services.sites();
    gradient = services.gradient();
    this.state = state;
    this.store = store;
    this.grant = grant;
    overlaps = new OverlapDecoder(store, chunk -> onComplete(chunk, context.getNowUs()));
    MediaProfile profile = state.getProfile();
    encoder =
        new BurstEncoder(
            state,
            clock,
            (egress, nowUs) -> prepareBurst(services.link(), egress, nowUs),
            state.isSource() ? 0 : context.getRandom().nextInt());
    queue = services.engine().createQueue(profile, store, grant, encoder, this::createCustody);
    anypath = services.forwarder().createFlow(state.getId(), store, grant, encoder);
    Signaler signaler = new Signaler(context, services.link(), timing, profile, grant);
    StreamParts parts = new StreamParts(context, state, store, grant, signaler, timing, queue);
    command = new CommandPolicy(parts, services.gradient(), services.candidates(), anypath);
    Subscribers subscribers =
        profile.equals(MediaProfile.VOICE) ? new Subscribers(sites, state) : null;
    TreeDemand demand = subscribers == null ? TreeDemand.NONE : subscribers;
    repairer = new Repairer(parts, upstreams, demand);
    voiceLoss = new VoiceLossDetector(parts);
    lanRepairer = new LanRepairer(parts);
    lanRepeater = new LanRepeater(services.link(), queue);
    responder = new Responder(parts, demand, this::createAdvert);
    Router router = services.routing().getRouter();
    int source = StreamId.getSource(state.getId());
    JoinRoute.Finder finder = excludedIds -> router.findSubscriptionRoute(source, excludedIds);
    if (subscribers == null) {
      CreditTree creditTree =
          new CreditTree(
              parts,
              sites,
              finder,
              (requester, chunk, missingCount) ->
                  getKeyframes().supply(requester, chunk, missingCount, context.getNowUs()));
      tree = creditTree;
      keyframes =
          new KeyframeForwarder(
              parts,
              services.link(),
              services.gradient(),
              encoder,
              creditTree,
              this::pushByCustody);
    } else {
      tree = new LeaseTree(parts, upstreams, subscribers, repairer, responder, finder);
      keyframes = null;
    }
  }

  /** Returns the advert of a burst that this node sends. */
  private Advert prepareBurst(LinkLayer link, Egress egress, long nowUs) {
    if (state.getProfile().equals(MediaProfile.VOICE)
        && timing.hasLongPaths()
        && clock.isLongPath()) {
      link.refreshClockBounds(egress.medium());
    }
    return createAdvert(egress, nowUs);
  }

  /** Returns the forwarder of a stream that is not voice. */
  KeyframeForwarder getKeyframes() {
    return Objects.requireNonNull(keyframes);
  }

  Tree getTree() {
    return tree;
  }

  /** Returns when this node last transmitted data of the stream. */
  long getSentUs() {
    long sentUs = Math.max(queue.getSentUs(), anypath.getSentUs());
    return keyframes == null ? sentUs : Math.max(sentUs, keyframes.getSentUs());
  }

  /** Sends a new chunk at its source, but not on the radio for {@code delayUs}. */
  void onAppended(Chunk chunk, boolean isCommandBound, long delayUs) {
    long nowUs = context.getNowUs();
    queue.holdUntil(nowUs + delayUs);
    if (isCommandBound && !chunk.getHeader().isKeyframe()) {
      command.start(chunk, nowUs);
    }
    onComplete(chunk, nowUs);
    if (chunk.getHeader().isKeyframe()) {
      getKeyframes().start(chunk, isCommandBound, nowUs);
    }
  }

  /** Pushes base chunks from the source to command again, starting at {@code sequence}. */
  void resend(int sequence) {
    command.resend(sequence, context.getNowUs());
  }

  /** Passes a new base chunk at its source to {@code sender}. */
  void offload(Chunk chunk, OffloadSender sender) {
    sender.send(encoder.createHeader(chunk, Egress.LAN, null, context.getNowUs()), chunk.getData());
  }

  /** Pushes the offloaded base chunk {@code sequence}, which the cell has lost, over the mesh. */
  void resendOffloaded(int sequence) {
    Chunk chunk = store.findComplete(0, sequence);
    if (chunk != null && chunk.findCustody() == null && !store.isSuperseded(sequence)) {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_CHUNKS_RESENT);
      pushByCustody(chunk);
    }
  }

  /** Adds all {@code symbols} of an offloaded chunk at a relay, and shares it on the LAN. */
  void onOffloadedChunk(Neighbor sender, List<Symbol> symbols) {
    symbols.forEach(symbol -> onSymbol(sender, symbol, null, true));
    Chunk chunk = store.findComplete(0, symbols.get(0).getBurst().chunk().sequence());
    if (chunk != null) {
      queue.submit(command, chunk, Egress.LAN, symbols.size(), context.getNowUs());
    }
  }

  /** See {@link StreamWriter#pushWithheld}. */
  void pushWithheld(long captureUs) {
    long nowUs = context.getNowUs();
    for (int sequence = store.getStartSequence(nowUs);
        sequence <= store.getNewestSequence();
        sequence++) {
      Chunk chunk = store.findComplete(0, sequence);
      if (chunk != null && chunk.getCaptureUs() >= captureUs && chunk.findCustody() == null) {
        if (chunk.getHeader().isKeyframe()) {
          getKeyframes().pushToCommand(chunk, nowUs);
        } else {
          pushByCustody(chunk);
        }
      }
    }
  }

  void advertiseKeyframe(Neighbor neighbor) {
    long nowUs = context.getNowUs();
    responder.onSolicit(
        neighbor, new Solicit(state.getId(), store.getStartSequence(nowUs), false, false), nowUs);
  }

  void onSymbol(Neighbor sender, Symbol symbol, @Nullable AnypathFrame frame) {
    onSymbol(sender, symbol, frame, false);
  }

  private void onSymbol(
      Neighbor sender, Symbol symbol, @Nullable AnypathFrame frame, boolean isOffloaded) {
    long nowUs = context.getNowUs();
    BurstHeader burst = symbol.getBurst();
    long maxAgeUs = state.getProfile().maxAgeUs();
    Recoding recoding = symbol.getRecoding();
    if (sender.getMedium() == Medium.RADIO) {
      grant.chargeSymbol(
          symbol,
          frame != null
              || burst.custody() != null
              || (recoding != null && recoding.isCommandBound()));
    }
    long captureUs = clock.boundCaptureUs(sender, burst, timing.hasLongPaths(), nowUs);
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
      store.mergeHeader(burst.chunk(), nowUs);
      store.mergeAdvert(burst.advert(), nowUs);
    }
    if (state.getLabel().isEmpty()) {
      state.setLabel(burst.label());
    }
    if (sender.getMedium() == Medium.LAN
        || frame != null
        || (recoding != null && gradient.isCommand())) {
      chunk.markOnLan();
    } else if (!chunk.isComplete()) {
      // Anypath shares each part by itself, so the LAN lacks the parts that this node lacks.
      chunk.clearOnLan();
    }

    long burstEndUs =
        nowUs
            + (sender.getMedium() == Medium.UPLINK
                ? UPLINK_BURST_US
                : timing.getBurstUs(burst.chunk(), symbol.getRemaining()));
    chunk.onBurst(burstEndUs);
    boolean wasMissing = !chunk.isComplete();
    if (sender.getMedium() == Medium.RADIO) {
      chunk.countHeardSymbol();
    }
    if (sender.isVerified() && (burst.custody() != null || chunk.findCustody() != null)) {
      upstreams.onAdvert(sender, burst.advert(), context.getDeviceId(), nowUs);
      if (burst.custody() != null) {
        command.onCustody(sender, chunk, burst.custody(), burstEndUs, nowUs);
      }
    }
    boolean hasRaisedRank = false;
    if (wasMissing) {
      voiceLoss.onNewSymbol(sender, chunk.getSequence(), nowUs);
      hasRaisedRank =
          chunk.addSymbol(
              frame == null || sender.getId() == StreamId.getSource(state.getId()) ? sender : null,
              symbol,
              captureUs,
              maxAgeUs);
      if (chunk.isComplete()) {
        onComplete(chunk, nowUs);
      } else {
        overlaps.onProgress(chunk);
        if (!chunk.isComplete()) {
          repairer.onSymbol(chunk, burstEndUs, nowUs);
        }
      }
    } else if (symbol.isOverlapping()) {
      chunk.addWaitingSymbol(symbol);
      overlaps.onProgress(chunk);
    }
    if (!isOffloaded) {
      // The cell is no branch of the tree, whose requests and repairs nothing would admit.
      tree.onSymbol(sender, symbol, chunk, wasMissing, nowUs);
    }
    if (burst.chunk().isKeyframe() && chunk.getHeader().isKeyframe()) {
      getKeyframes().onSymbol(sender, symbol, chunk, hasRaisedRank, nowUs);
    }
    lanRepeater.onSymbol(sender, chunk, nowUs);
    if (sender.getMedium() == Medium.LAN
        && sender.isVerified()
        && !state.isSource()
        && sites.isServedByPush(state)) {
      lanRepairer.onAdvert(sender, burst.advert(), nowUs);
    }
    // In a new crowd, handshakes take many seconds. The source's clock has proved the part recent.
    if (frame != null && !chunk.isEmpty()) {
      anypath.onPart(sender, frame, chunk, symbol, burstEndUs);
    }
  }

  void onStatus(Neighbor sender, Status status) {
    long nowUs = context.getNowUs();
    grant.chargeSignal(sender, 0);
    if (!state.isSource()) {
      store.mergeAdvert(status.advert(), nowUs);
    }
    tree.onStatus(sender, status, nowUs);
    responder.onStatusOverheard(status.advert());
    repairer.onStatus(status.advert(), nowUs);
  }

  void onJoin(Neighbor sender, Join join) {
    long nowUs = context.getNowUs();
    grant.chargeSignal(sender, 0);

    tree.onJoin(sender, join, nowUs);
  }

  void onRepairRequest(Neighbor sender, RepairRequest request) {
    long nowUs = context.getNowUs();
    grant.chargeSignal(sender, request.layer());
    voiceLoss.onChunkMissing(sender, request.sequence(), nowUs);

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
      queue.repair(chunk, Egress.toward(sender), request.count(), nowUs);
    }
  }

  void onSolicit(Neighbor sender, Solicit solicit) {
    long nowUs = context.getNowUs();
    grant.chargeSignal(sender, 0);

    voiceLoss.onChunkMissing(sender, solicit.sequence(), nowUs);
    responder.onSolicit(sender, solicit, nowUs);
    repairer.onSolicitOverheard(nowUs);
    tree.onSolicit(solicit, nowUs);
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

  void onSymbolRequest(Neighbor sender, SymbolRequest request) {
    grant.chargeSignal(
        sender, request.deficits().isEmpty() ? 0 : request.deficits().get(0).layer());
    tree.onSymbolRequest(sender, request, context.getNowUs());
  }

  void onRankReport(Neighbor sender, RankReport report) {
    grant.chargeSignal(sender, 0);
    if (keyframes != null) {
      keyframes.onReport(sender, report, context.getNowUs());
    }
  }

  void onPrune(Neighbor sender, Prune prune) {
    tree.onPrune(sender, prune, context.getNowUs());
  }

  void onFloodCopy(Neighbor sender, int version, int senderCost) {
    tree.onFloodCopy(sender, version, senderCost);
  }

  private @Nullable Chunk findOrAddChunk(int layer, int sequence, long nowUs) {
    return state.isSource() ? store.find(layer, sequence) : store.findOrAdd(layer, sequence, nowUs);
  }

  private void onComplete(Chunk chunk, long nowUs) {
    boolean isNewest = store.onComplete(chunk, nowUs);
    if (isNewest) {
      grant.onProgress(chunk, sites.isServedByPush(state));
    }
    repairer.onComplete(chunk);
    command.onComplete(chunk, nowUs);
    tree.onComplete(chunk, isNewest, nowUs);
    overlaps.onProgress(chunk);
  }

  private void pushByCustody(Chunk chunk) {
    command.start(chunk, context.getNowUs());
    command.onComplete(chunk, context.getNowUs());
  }

  private Advert createAdvert(Egress egress, long nowUs) {
    return tree.createAdvert(egress, nowUs);
  }

  private @Nullable Custody createCustody(Chunk chunk, Egress egress, long endUs) {
    return command.onBurst(chunk, egress, endUs);
  }
}
