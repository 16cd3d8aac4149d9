package org.guardmesh.core.transport;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.wire.WireReader;

/**
 * Carries this node's video and voice: opens its streams, and passes messages to those of others.
 */
public final class Transport {
  /** The usual time from the end of a custodian's burst to the start of its successor's. */
  private static final long HANDOVER_US = 1_500;

  /** The other chunks of a keyframe follow one that was overheard within this time. */
  private static final long KEYFRAME_SPREAD_US = 150_000;

  /** A new camera's keyframe follows its announcement within this time. */
  private static final long FIRST_KEYFRAME_DELAY_US = 400_000;

  /** Observes the streams of one profile. */
  public interface Listener {
    /** Reports a stream that is new, or that has a new announcement. */
    void onStreamUpdated(Stream stream);

    void onStreamRemoved(Stream stream);
  }

  private final NodeContext context;
  private final Flooder flooder;
  private final CommandGradient gradient;
  private final RadioAirtime airtime;
  private final ChannelTiming timing;
  private final ForwardingEngine engine;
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
    this.gradient = gradient;
    this.airtime = airtime;
    flooder = routing.getFlooder();
    timing = new ChannelTiming(context, link);
    Router router = routing.getRouter();
    UplinkGrants uplinkGrants = new UplinkGrants(link, gradient);
    engine = new ForwardingEngine(context, link, timing, uplinkGrants);
    CandidateSelector candidates =
        new CandidateSelector(
            gradient, uplink, uplinkGrants, timing, context.getCounters(MediaCounter.class));
    streams =
        new StreamTable(
            context,
            (id, isSource) ->
                new Stream(
                    id,
                    isSource,
                    context,
                    link,
                    router,
                    airtime,
                    timing,
                    engine,
                    gradient,
                    candidates,
                    sites),
            this::onRemoved);
    // A replayed symbol is harmless: it is either a duplicate or past its deadline.
    link.registerReplaySafe(Symbol.TYPE, this::onSymbol);
    link.bufferWhilePassive(Symbol.TYPE);
    link.register(Status.TYPE, this::onStatus);
    link.register(
        Solicit.TYPE,
        (sender, solicit) ->
            dispatch(solicit.stream(), stream -> stream.onSolicit(sender, solicit)));
    link.register(Join.TYPE, this::onJoin);
    link.register(RepairRequest.TYPE, this::onRepairRequest);
    link.register(Handoff.TYPE, this::onHandoff);
    flooder.register(
        Announcement.TYPE,
        (origin, copy, sender, senderCost, isFirstCopy) ->
            onFloodCopy(origin, copy, sender, senderCost));
    router.register(LimitReport.TYPE, (origin, report, hopCount) -> onLimitReport(report));
  }

  public void setListener(MediaProfile profile, Listener listener) {
    listeners.put(profile, listener);
  }

  /** Creates a stream of which this node is the source. */
  public StreamWriter open(MediaProfile profile, FlowClass flowClass, String label) {
    int bootTag = new WireReader(context.getBootId()).readInt();
    Stream stream =
        streams.add(StreamId.create(context.getDeviceId(), bootTag, openedCount++, profile), true);
    stream.getState().setLabel(label);
    StreamWriter writer =
        new StreamWriter(context, flooder, airtime, streams, stream, flowClass, takeStart());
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

  /** Returns whether a new flow of {@code flowClass} has airtime at this node. */
  public boolean admits(FlowClass flowClass) {
    return FlowRank.create(flowClass, peekStart(), context.getDeviceId())
        < airtime.getCutoffs().admission();
  }

  /** Returns whether hosts are so slow that a hop costs far more time than airtime. */
  public boolean isLatencyBound() {
    return timing.isLatencyBound();
  }

  /** Adds a stream from an announcement, whether that was flooded or sent to this node. */
  public void addAnnouncement(Announcement announcement) {
    Stream stream = streams.findOrAdd(announcement.stream());
    if (!stream.getState().isSource() && stream.onAnnouncement(announcement)) {
      if (announcement.isStarting()
          && !stream.getState().isEnded()
          && stream.getState().getProfile().isBursty()) {
        engine.reserveForKeyframe(context.getNowUs() + FIRST_KEYFRAME_DELAY_US);
      }
      latestStart = Math.max(latestStart, FlowRank.getStart(announcement.baseRank()));
      if (stream.getState().isEnded() && stream.getState().getProfile().isBursty()) {
        writers.values().forEach(writer -> writer.onFeedEnded(announcement.baseRank()));
      }
      getListener(stream).onStreamUpdated(stream);
    }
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

  private void dispatch(long id, Consumer<Stream> handler) {
    Stream stream = streams.find(id);
    if (stream != null) {
      handler.accept(stream);
    }
  }

  private void onFloodCopy(int origin, Announcement copy, Neighbor sender, int senderCost) {
    if (origin == StreamId.getSource(copy.stream())) {
      streams.findOrAdd(copy.stream()).onFloodCopy(sender, copy.version(), senderCost);
      addAnnouncement(copy);
    }
  }

  private void onSymbol(Neighbor sender, Symbol symbol) {
    long id = symbol.getBurst().advert().stream();
    Stream stream = sender.isVerified() ? streams.findOrAdd(id) : streams.find(id);
    if (stream == null) {
      return;
    }
    if (sender.getMedium() == Medium.RADIO && StreamId.getProfile(id).isBursty()) {
      deferToBurst(symbol);
    }
    boolean wasEmpty = stream.getChunks().getKnownSequence() < 0;
    stream.onSymbol(sender, symbol);
    reportFirstChunk(stream, wasEmpty);
  }

  private void onStatus(Neighbor sender, Status status) {
    Advert advert = status.advert();
    Stream stream =
        advert.keySequence() < 0
            ? streams.find(advert.stream())
            : streams.findOrAdd(advert.stream());
    if (stream != null) {
      boolean wasEmpty = stream.getChunks().getKnownSequence() < 0;
      stream.onStatus(sender, status);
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
    if (custody != null && header.isKeyframe()) {
      engine.reserveForKeyframe(endUs + KEYFRAME_SPREAD_US);
    }
    if (custody != null && custody.cost() < gradient.getCost(custody.path())) {
      // The next custodian is hidden from this node, but not from this node's candidates.
      timing.onBurstAhead(endUs + HANDOVER_US + timing.getBurstUs(header, header.getSymbolCount()));
    }
  }

  private void onJoin(Neighbor sender, Join join) {
    if (join.parent() == context.getDeviceId() && join.layer() != Join.LEAVE) {
      streams.findOrAdd(join.stream());
    }
    dispatch(join.stream(), stream -> stream.onJoin(sender, join));
  }

  private void onRepairRequest(Neighbor sender, RepairRequest request) {
    if (request.holder() != context.getDeviceId()
        && sender.getMedium() == Medium.RADIO
        && StreamId.getProfile(request.stream()).isBursty()) {
      // The request doubles as a clear-to-send: the holder may be hidden from this node.
      timing.onBurst(context.getNowUs() + 300 + timing.getFullBurstUs(request.count()));
    }
    dispatch(request.stream(), stream -> stream.onRepairRequest(sender, request));
  }

  private void onHandoff(Neighbor sender, Handoff handoff) {
    if (handoff.custody().indexOf(context.getDeviceId()) >= 0) {
      streams.findOrAdd(handoff.stream());
    }
    dispatch(handoff.stream(), stream -> stream.onHandoff(sender, handoff));
  }

  private void onLimitReport(LimitReport report) {
    StreamWriter writer = writers.get(report.stream());
    if (writer != null) {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_LIMITS_RECEIVED);
      writer.onLimit(report);
    }
  }

  private void onRemoved(Stream stream) {
    writers.remove(stream.getId());
    getListener(stream).onStreamRemoved(stream);
  }

  private Listener getListener(Stream stream) {
    return Objects.requireNonNull(listeners.get(stream.getState().getProfile()));
  }
}
