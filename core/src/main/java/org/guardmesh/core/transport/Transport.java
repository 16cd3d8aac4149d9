package org.guardmesh.core.transport;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.airtime.SourceAdmission;
import org.guardmesh.core.airtime.UplinkIngress;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.AnypathCost;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.transport.anypath.AnypathForwarder;
import org.guardmesh.core.transport.custody.CandidateSelector;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.AnypathFrame;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.Custody;
import org.guardmesh.core.transport.message.Handoff;
import org.guardmesh.core.transport.message.Join;
import org.guardmesh.core.transport.message.LimitReport;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.OffloadGrant;
import org.guardmesh.core.transport.message.Prune;
import org.guardmesh.core.transport.message.RankReport;
import org.guardmesh.core.transport.message.RepairRequest;
import org.guardmesh.core.transport.message.Solicit;
import org.guardmesh.core.transport.message.Status;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.offload.OffloadReceiver;
import org.guardmesh.core.transport.offload.OffloadSender;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.UplinkGrants;
import org.guardmesh.core.transport.site.CommandSites;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Carries this node's video and voice: opens its streams, and passes messages to those of others.
 */
public final class Transport {
  /** The usual time from the end of a custodian's burst to the start of its successor's. */
  private static final long HANDOVER_US = 1_500;

  /** A path of up to this cost lies within the feed's tree, so it adds little load. */
  private static final int MAX_LOCAL_PATH_COST = 7 * AnypathCost.UNIT / 2;

  /** Observes the streams of one profile. */
  public interface Listener {
    /** Reports a stream that is new, or that has a new announcement. */
    default void onStreamUpdated(Stream stream) {}

    default void onStreamRemoved(Stream stream) {}
  }

  private static final Listener NO_LISTENER = new Listener() {};

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final CommandGradient gradient;
  private final RadioAirtime airtime;
  private final ChannelTiming timing;

  private final AnypathForwarder anypath;
  private final UplinkService uplink;
  private final UplinkIngress uplinkIngress;
  private final OffloadReceiver offloadReceiver;
  private final StreamTable streams;
  private final Map<MediaProfile, Listener> listeners = new HashMap<>();
  private final Map<Long, StreamWriter> writers = new HashMap<>();

  private int openedCount;
  private long latestStart;

  public Transport(
      NodeContext context,
      LinkLayer link,
      RadioAirtime airtime,
      RoutingService routing,
      CommandGradient gradient,
      UplinkService uplink,
      CommandSites sites) {
    this.context = context;
    this.link = link;
    this.gradient = gradient;
    this.airtime = airtime;
    flooder = routing.getFlooder();
    timing = new ChannelTiming(context, link);
    Router router = routing.getRouter();
    this.uplink = uplink;
    uplinkIngress =
        new UplinkIngress(
            stream ->
                router.send(
                    StreamId.getSource(stream),
                    TrafficClass.SIGNAL,
                    new LimitReport(stream, FlowRank.REFUSED_LEVEL, true)));
    UplinkGrants uplinkGrants = new UplinkGrants(link, gradient);
    anypath = new AnypathForwarder(context, link, gradient, timing);
    ForwardingEngine engine = new ForwardingEngine(context, link, timing, uplinkGrants);
    CandidateSelector candidates =
        new CandidateSelector(
            gradient, uplink, uplinkGrants, timing, context.getCounters(MediaCounter.class));
    // Voice overtakes video at every sender, and would expire during timeouts that video stretches.
    ChannelTiming voiceTiming =
        new ChannelTiming(context, link, airtime.getMeter()::getVoiceFraction);
    StreamServices services =
        new StreamServices(
            context,
            link,
            routing,
            airtime,
            timing,
            voiceTiming,
            engine,
            gradient,
            candidates,
            sites,
            anypath);
    streams =
        new StreamTable(
            context, (id, isSource) -> new Stream(id, isSource, services), this::onRemoved);

    offloadReceiver = new OffloadReceiver(context, link, gradient, this::onOffloadedChunk);
    link.register(OffloadGrant.TYPE, this::onOffloadGrant);

    // A replayed symbol is harmless: it is either a duplicate or past its deadline.
    link.registerReplaySafe(Symbol.TYPE, (sender, symbol) -> onSymbol(sender, symbol, null));
    link.registerReplaySafe(AnypathFrame.TYPE, this::onAnypathFrame);
    link.bufferWhilePassive(AnypathFrame.TYPE);
    link.bufferWhilePassive(Symbol.TYPE);
    link.registerReplaySafe(
        RankReport.TYPE,
        (sender, report) ->
            dispatch(report.stream(), dispatcher -> dispatcher.onRankReport(sender, report)));
    link.register(Status.TYPE, this::onStatus);
    link.register(
        Solicit.TYPE,
        (sender, solicit) ->
            dispatch(solicit.stream(), dispatcher -> dispatcher.onSolicit(sender, solicit)));
    link.register(Join.TYPE, this::onJoin);
    link.register(RepairRequest.TYPE, this::onRepairRequest);
    link.register(Handoff.TYPE, this::onHandoff);
    link.register(SymbolRequest.TYPE, this::onSymbolRequest);
    link.register(
        Prune.TYPE,
        (sender, prune) ->
            dispatch(prune.stream(), dispatcher -> dispatcher.onPrune(sender, prune)));
    flooder.register(
        Announcement.TYPE,
        (origin, copy, sender, senderCost, isFirstCopy) ->
            onFloodCopy(origin, copy, sender, senderCost));
    router.register(LimitReport.TYPE, (origin, report, hopCount) -> onLimitReport(origin, report));
    flooder.register(
        LimitReport.TYPE,
        (origin, report, sender, senderCost, isFirstCopy) -> {
          if (isFirstCopy) {
            onLimitReport(origin, report);
          }
        });
  }

  public void setListener(MediaProfile profile, Listener listener) {
    listeners.put(profile, listener);
  }

  /** Creates a stream of which this node is the source. */
  public StreamWriter open(MediaProfile profile, FlowClass flowClass, String label) {
    return open(
        StreamId.create(context.getDeviceId(), getBootTag(), openedCount++, profile),
        flowClass,
        label);
  }

  /** Creates a video stream of this node's fixed camera {@code number}, or with 0 of its own. */
  public StreamWriter openVideo(int number, FlowClass flowClass, String codec) {
    return number == 0
        ? open(MediaProfile.VIDEO, flowClass, codec)
        : open(
            StreamId.createForCamera(context.getDeviceId(), getBootTag(), openedCount++, number),
            flowClass,
            codec);
  }

  private int getBootTag() {
    return new WireReader(context.getBootId()).readInt();
  }

  private StreamWriter open(long id, FlowClass flowClass, String label) {
    Stream stream = streams.add(id, true);
    stream.getState().setLabel(label);
    return createWriter(stream, flowClass);
  }

  /** Creates the stream of the previews of this node's {@code video}. */
  public StreamWriter openPreviews(Stream video) {
    return createWriter(streams.add(StreamId.toPreviews(video.getId()), true), FlowClass.PREVIEW);
  }

  /** Returns the stream of the previews of {@code video}. */
  public Stream findPreviews(Stream video) {
    return streams.findOrAdd(StreamId.toPreviews(video.getId()));
  }

  private StreamWriter createWriter(Stream stream, FlowClass flowClass) {
    StreamWriter writer =
        new StreamWriter(
            context,
            flooder,
            airtime,
            gradient,
            new SourceAdmission(context, airtime, this::getPathHeadroom),
            new OffloadSender(context, link, uplink, stream.getId()),
            stream,
            flowClass,
            takeStart());
    writers.put(stream.getId(), writer);
    return writer;
  }

  /**
   * Returns the start of a flow that begins now: a hybrid logical clock in seconds, so that a wrong
   * wall clock does not put the flow ahead of any that was announced before it.
   */
  public long takeStart() {
    latestStart = peekStart();
    return latestStart;
  }

  /** Returns whether a new talker of {@code flowClass} has airtime at this node. */
  public boolean admits(FlowClass flowClass) {
    return airtime.admitsTalker(FlowRank.create(flowClass, peekStart(), context.getDeviceId()));
  }

  /** Returns whether {@link #admits} judges by a load that is too low for a slow radio. */
  public boolean isLoadUnderestimated() {
    return airtime.getMeter().isLoadUnderestimated();
  }

  /** Returns whether hosts are so slow that a hop costs far more time than airtime. */
  public boolean isLatencyBound() {
    return timing.isLatencyBound();
  }

  /** Returns whether a path can be longer than any in one venue. */
  public boolean hasLongPaths() {
    return timing.hasLongPaths();
  }

  /** Adds a stream from an announcement, whether that was flooded or sent to this node. */
  public void addAnnouncement(Announcement announcement) {
    Stream stream = streams.findOrAdd(announcement.stream());
    boolean isFirst = stream.getState().getAnnouncement() == null;
    if (!stream.getState().isSource() && stream.onAnnouncement(announcement)) {
      if (isFirst) {
        gradient.onMedia();
      }
      latestStart = Math.max(latestStart, FlowRank.getStart(announcement.baseRank()));
      getListener(stream).onStreamUpdated(stream);
    }
  }

  private double getPathHeadroom() {
    boolean isLong =
        gradient.getBestPath() == CommandPath.MESH
            && gradient.getAnypath().getCost() > MAX_LOCAL_PATH_COST;
    return isLong ? gradient.getPathHeadroom().getHeadroom() : 1;
  }

  /** Refuses a capture time in the future, which would make a frame seem younger than it is. */
  public void checkCaptureTime(long captureTimeUs) throws RefusedException {
    long nowUs = context.getNowUs();
    if (captureTimeUs < 0 || captureTimeUs > nowUs) {
      throw new RefusedException(
          "invalid",
          "capture time is "
              + captureTimeUs
              + " us; it must be 0 to the node's clock, "
              + nowUs
              + " us");
    }
  }

  private long peekStart() {
    return Math.min(
        FlowRank.MAX_START, Math.max(latestStart + 1, context.getHost().getWallTimeMs() / 1000));
  }

  private void dispatch(long id, Consumer<StreamDispatcher> handler) {
    Stream stream = streams.find(id);
    if (stream != null) {
      handler.accept(stream.getDispatcher());
    }
  }

  private void onFloodCopy(int origin, Announcement copy, Neighbor sender, int senderCost) {
    if (origin == StreamId.getSource(copy.stream())) {
      streams
          .findOrAdd(copy.stream())
          .getDispatcher()
          .onFloodCopy(sender, copy.version(), senderCost);
      addAnnouncement(copy);
    }
  }

  private void onAnypathFrame(Neighbor sender, AnypathFrame frame) {
    Symbol part = frame.part();
    if (part != null) {
      onSymbol(sender, part, frame);
    }
    anypath.onAcknowledgements(frame);
  }

  private void onSymbol(Neighbor sender, Symbol symbol, @Nullable AnypathFrame frame) {
    long id = symbol.getBurst().advert().stream();
    Stream stream = sender.isVerified() ? streams.findOrAdd(id) : streams.find(id);
    if (stream == null) {
      return;
    }
    if (sender.getMedium() == Medium.RADIO && StreamId.getProfile(id).hasMultiSymbolChunks()) {
      deferToBurst(symbol);
      if (symbol.getBurst().chunk().getLayer() == 0) {
        airtime.onSymbolDelay(sender.getDatagramAgeUs());
        airtime.getSlowReceiver().onSymbol(sender, context.getNowUs());
      }
    }
    if (sender.getMedium() == Medium.UPLINK && sender.isVerified()) {
      onUplinkSymbol(sender, id, symbol);
    }
    boolean wasEmpty = stream.getChunks().getKnownSequence() < 0;
    stream.getDispatcher().onSymbol(sender, symbol, frame);
    reportFirstChunk(stream, wasEmpty);
  }

  /** A guard stops no talker, since its downlink concerns only its own listeners. */
  private void onUplinkSymbol(Neighbor sender, long stream, Symbol symbol) {
    long rank = symbol.getBurst().chunk().baseRank();
    if (!FlowRank.isVoice(rank)) {
      // Frequent probes acknowledge the relay's window of video.
      uplink.activate();
    }
    if (context.getConfig().role() == Role.RELAY) {
      uplinkIngress.onSymbol(sender, stream, rank, context.getNowUs());
      offloadReceiver.onOtherMedia(sender, symbol);
    }
  }

  private void onOffloadGrant(Neighbor sender, OffloadGrant grant) {
    StreamWriter writer = writers.get(grant.stream());
    if (writer != null && sender.getMedium() == Medium.UPLINK) {
      writer.getOffloadSender().onGrant(sender, grant);
    }
  }

  private void onOffloadedChunk(Neighbor sender, List<Symbol> symbols) {
    streams
        .findOrAdd(symbols.get(0).getBurst().advert().stream())
        .getDispatcher()
        .onOffloadedChunk(sender, symbols);
  }

  private void onStatus(Neighbor sender, Status status) {
    Advert advert = status.advert();
    Stream stream =
        advert.keySequence() < 0
            ? streams.find(advert.stream())
            : streams.findOrAdd(advert.stream());
    if (stream != null) {
      boolean wasEmpty = stream.getChunks().getKnownSequence() < 0;
      stream.getDispatcher().onStatus(sender, status);
      reportFirstChunk(stream, wasEmpty);
    }
  }

  private void reportFirstChunk(Stream stream, boolean wasEmpty) {
    if (wasEmpty && stream.getChunks().getKnownSequence() >= 0) {
      getListener(stream).onStreamUpdated(stream);
    }
  }

  private void deferToBurst(Symbol symbol) {
    ChunkHeader header = symbol.getBurst().chunk();
    long endUs = context.getNowUs() + timing.getBurstUs(header, symbol.getRemaining());
    if (symbol.getRemaining() > 0) {
      timing.onBurst(endUs);
    }
    Custody custody = symbol.getBurst().custody();

    if (custody != null && custody.cost() < gradient.getCost(custody.path())) {
      // The next custodian is hidden from this node, but not from this node's candidates.
      timing.onBurstAhead(endUs + HANDOVER_US + timing.getBurstUs(header, header.getSymbolCount()));
    }
  }

  private void onJoin(Neighbor sender, Join join) {
    if (join.parent() == context.getDeviceId()
        && !join.isLeaving()
        && !acceptRequest(join.stream(), join.recentIds())) {
      return;
    }
    dispatch(join.stream(), dispatcher -> dispatcher.onJoin(sender, join));
  }

  private void onRepairRequest(Neighbor sender, RepairRequest request) {
    if (request.holder() != context.getDeviceId()
        && sender.getMedium() == Medium.RADIO
        && StreamId.getProfile(request.stream()).hasMultiSymbolChunks()) {
      // The request doubles as a clear-to-send: the holder may be hidden from this node.
      timing.onBurst(context.getNowUs() + 300 + timing.getFullBurstUs(request.count()));
    }
    dispatch(request.stream(), dispatcher -> dispatcher.onRepairRequest(sender, request));
  }

  private void onSymbolRequest(Neighbor sender, SymbolRequest request) {
    if (request.supplier() == context.getDeviceId()
        && !acceptRequest(request.stream(), request.recentIds())) {
      return;
    }
    dispatch(request.stream(), dispatcher -> dispatcher.onSymbolRequest(sender, request));
  }

  /**
   * Adds the stream that a neighbor requests from this node. Returns false if the stream has shown
   * no sign of life, and is this device's own or the request has looped: forwarders would then
   * renew each other's subscriptions forever.
   */
  private boolean acceptRequest(long id, List<Integer> recentIds) {
    Stream stream = streams.find(id);
    boolean isAlive =
        stream != null
            && (stream.getState().isSource()
                || stream.getState().getAliveUs() > Timer.DISTANT_PAST_US);
    int deviceId = context.getDeviceId();
    if (!isAlive && (StreamId.getSource(id) == deviceId || recentIds.contains(deviceId))) {
      return false;
    }
    streams.findOrAdd(id);
    return true;
  }

  private void onHandoff(Neighbor sender, Handoff handoff) {
    if (handoff.custody().indexOf(context.getDeviceId()) >= 0) {
      streams.findOrAdd(handoff.stream());
    }
    dispatch(handoff.stream(), dispatcher -> dispatcher.onHandoff(sender, handoff));
  }

  private void onLimitReport(int origin, LimitReport report) {
    StreamWriter writer = writers.get(report.stream());
    Stream stream = streams.find(report.stream());
    if (writer == null && stream != null) {
      stream.onLimitReported(report.level());
    } else if (writer != null) {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_LIMITS_RECEIVED);
      writer.onLimit(report, gradient.getLanMembers().listEnrolledIds(Role.RELAY).contains(origin));
    }
  }

  private void onRemoved(Stream stream) {
    writers.remove(stream.getId());
    airtime.getFeeds().remove(stream.getId());
    getListener(stream).onStreamRemoved(stream);
  }

  private Listener getListener(Stream stream) {
    return listeners.getOrDefault(stream.getState().getProfile(), NO_LISTENER);
  }
}
