package org.guardmesh.core.transport.send;

import java.util.function.BooleanSupplier;
import org.guardmesh.core.airtime.CongestionSignal;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowMeter;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.FlowState;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.airtime.SlowReceiver;
import org.guardmesh.core.link.Airtime;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.LimitReport;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.metrics.MediaCounter;

/** One stream's share of this node's radio airtime. Its data and its repairs both spend it. */
public final class Grant {
  /** A refusal silences the subscribers behind it for this long. */
  static final long REFUSAL_US = 1_200_000;

  /** Longer than a report takes to reach the source and the path to drain. */
  private static final long REPORT_INTERVAL_US = 500_000;

  /** One in this many dropped chunks repeats a report that a neighbor has already made. */
  private static final int REPORTER_COUNT = 30;

  private static final int SIGNAL_AIRTIME_US = Airtime.getFrameUs(70);

  /** A chunk is late once it has spent this share of its lifetime at one hop. */
  private static final double LATE_AGE_SHARE = 0.125;

  /** A stream's airtime here is on its way to command if this share of it is. */
  private static final double MIN_TRANSIT_SHARE = 0.3;

  /** Data that was captured this long after a refusal was announced disproves the refusal. */
  private static final long DISPROOF_US = 300_000;

  private final NodeContext context;
  private final long stream;
  private final RadioAirtime airtime;
  private final RoutingService routing;
  private final FlowMeter meter;
  private BooleanSupplier isNearSource = () -> true;
  private Announcement.Refusal announcedRefusal = Announcement.Refusal.NONE;
  private long announcedUs;
  private long withdrawnUs = Timer.DISTANT_PAST_US;
  private long rankSourceTimeUs = -1;
  private long upstreamRefusalEndUs = Timer.DISTANT_PAST_US;
  private long reportedUs = Timer.DISTANT_PAST_US;
  private long lastPauseEndUs = Timer.DISTANT_PAST_US;
  private int reportedLevel;
  private int lateSequence = -1;
  private long lateUs = Timer.DISTANT_PAST_US;

  public Grant(NodeContext context, long stream, RadioAirtime airtime, RoutingService routing) {
    this.context = context;
    this.stream = stream;
    this.airtime = airtime;
    this.routing = routing;
    FlowClass flowClass = StreamId.getProfile(stream).defaultClass();
    meter =
        airtime.createFlow(
            FlowRank.create(flowClass, FlowRank.MAX_START, StreamId.getSource(stream)),
            flow -> onShed());
  }

  /** Sets the test of whether most of the tree depends on this node's neighborhood. */
  public void setNearSourceTest(BooleanSupplier test) {
    isNearSource = test;
  }

  long getStream() {
    return stream;
  }

  /** Returns whether this node has stopped watching the feed, because it receives too slowly. */
  public boolean isRefusedByReceiver() {
    return airtime.getSlowReceiver().isStopped(stream, meter.getRank(), context.getNowUs());
  }

  /** See {@link SlowReceiver#isBacklogged}. */
  public boolean isReceiverBacklogged(long nowUs) {
    return airtime.getSlowReceiver().isBacklogged(nowUs);
  }

  /** See {@link SlowReceiver#onWatchedSymbol}. */
  public void onWatchedSymbol(long nowUs) {
    airtime.getSlowReceiver().onWatchedSymbol(stream, meter.getRank(), nowUs);
  }

  public long getBaseRank() {
    return meter.getRank();
  }

  public long getRank(Chunk chunk) {
    return FlowRank.getLevelRank(meter.getRank(), chunk.getLevel());
  }

  /** See {@link FlowRank#getSendOrder}. */
  public long getSendOrder(Chunk chunk) {
    return FlowRank.getSendOrder(getRank(chunk));
  }

  /** Returns whether the source has stopped its push to command since it sent {@code chunk}. */
  public boolean isWithdrawn(Chunk chunk) {
    return announcedRefusal != Announcement.Refusal.NONE && chunk.getCaptureUs() < withdrawnUs;
  }

  public void setBaseRank(long rank) {
    meter.setRank(rank);
  }

  /** Returns the highest level that may use the radio here. */
  public int getLevel() {
    return airtime.getLevel(meter);
  }

  public boolean admits(Chunk chunk) {
    return chunk.getLevel() <= getLevel();
  }

  /** Returns the load of everything but enhancement around this node. */
  public double getBaseLoad() {
    return airtime.getBaseLoad();
  }

  /** Returns the part of the reserve above the admission limit that this stream may use. */
  public double getAllowance() {
    return airtime.getMeter().getAllowance(meter.getRank());
  }

  public long getCongestionDelayUs() {
    return StreamId.getProfile(stream).hasMultiSymbolChunks()
        ? (long) (Math.max(0, getBaseLoad() - 0.25) * 100_000)
        : 0;
  }

  public Announcement.Refusal getAnnouncedRefusal() {
    return announcedRefusal;
  }

  /** Returns for how long subscribers should not ask for the stream, or 0. */
  public long getRefusalUs(long nowUs) {
    if (StreamId.getProfile(stream).isAllOrNothing()) {
      // Its forwarders must keep their leases, or none would tell the source.
      return 0;
    }
    return getLevel() == FlowRank.REFUSED_LEVEL || announcedRefusal == Announcement.Refusal.ALL
        ? REFUSAL_US
        : Math.max(0, Math.min(REFUSAL_US, upstreamRefusalEndUs - nowUs));
  }

  /** Returns whether a refusal applies, or has ended so recently that it may be renewed. */
  public boolean wasRefusedRecently(long nowUs) {
    return getRefusalUs(nowUs - REFUSAL_US) > 0;
  }

  public void onUpstreamRefusal(long endUs) {
    upstreamRefusalEndUs = Math.max(upstreamRefusalEndUs, endUs);
  }

  public void onAnnouncement(Announcement announcement, long nowUs) {
    meter.setRank(announcement.baseRank());
    announcedRefusal = announcement.refusal();
    announcedUs = nowUs;
    // A camera that is refused at its start sends its first frames once it is admitted.
    withdrawnUs = announcement.isStarting() ? withdrawnUs : nowUs;

    if (announcement.phase() == Announcement.Phase.ENDED) {
      airtime.getFeeds().remove(stream);
    } else if (StreamId.getProfile(stream).equals(MediaProfile.VIDEO)
        // Most fixed cameras are watched only on the LAN, so they reserve no airtime.
        && StreamId.getCameraNumber(stream) == 0
        && airtime
            .getFeeds()
            .update(
                stream,
                announcement.baseRank(),
                announcedRefusal == Announcement.Refusal.ALL,
                announcedRefusal != Announcement.Refusal.NONE,
                announcement.isCommandBound(),
                announcement.isStarting(),
                nowUs)) {
      airtime.pauseEnhancement();
    }
  }

  /** Ends the refusals that a new chunk disproves. */
  public void onProgress(Chunk chunk, boolean isCommand) {
    upstreamRefusalEndUs = Timer.DISTANT_PAST_US;
    if (chunk.getCaptureUs() > announcedUs + DISPROOF_US
        && (isCommand || announcedRefusal == Announcement.Refusal.ALL)) {
      announcedRefusal = Announcement.Refusal.NONE;
    }
  }

  /** Adopts the rank of a chunk that is newer than all before it. */
  public void mergeRank(ChunkHeader header) {
    if (header.sourceTimeUs() > rankSourceTimeUs) {
      rankSourceTimeUs = header.sourceTimeUs();
      meter.setRank(header.baseRank());
    }
  }

  /** Charges a symbol that this node has sent or overheard on the radio. */
  public void chargeSymbol(Symbol symbol, boolean isTransit) {
    ChunkHeader header = symbol.getBurst().chunk();
    if (header.isKeyframe()) {
      airtime.pauseEnhancement();
    }
    airtime.charge(meter, getUsage(header.getLayer(), isTransit), header.getSymbolAirtimeUs());
  }

  /** Charges a control message about {@code layer} that this node has overheard. */
  public void chargeSignal(Neighbor sender, int layer) {
    if (sender.getMedium() == Medium.RADIO) {
      airtime.charge(meter, getUsage(layer, false), SIGNAL_AIRTIME_US);
    }
  }

  /**
   * Reports a chunk that has waited too long for the radio since {@code startUs}, once for each
   * frame.
   */
  public void checkDelay(Chunk chunk, long startUs, long nowUs) {
    MediaProfile profile = StreamId.getProfile(stream);
    if (chunk.getLayer() == 0
        && nowUs - startUs > LATE_AGE_SHARE * profile.maxAgeUs()
        && nowUs - lateUs > profile.chunkIntervalUs()
        && chunk.getSequence() != lateSequence) {
      lateUs = nowUs;
      lateSequence = chunk.getSequence();
      meter.onLateChunk(1);
    }
  }

  boolean isYieldingToAlerts() {
    return airtime.getState(meter).cause() == CongestionSignal.Cause.OVERDUE_ALERTS;
  }

  /** See {@link FlowState#getPauseEndUs}. */
  public long getPauseEndUs() {
    long endUs = airtime.getState(meter).getPauseEndUs();
    lastPauseEndUs = Math.max(lastPauseEndUs, endUs);
    return endUs;
  }

  /** Returns whether a pause has lately delayed this stream's data or requests here. */
  public boolean wasPausedRecently() {
    return context.getNowUs() - lastPauseEndUs < REFUSAL_US;
  }

  /** Tells the source that nothing above {@code level} gets past this node. */
  public void reportLimit(int level, boolean isTree, long nowUs) {
    if (level == FlowRank.REFUSED_LEVEL
        && FlowRank.getFlowClass(meter.getRank()) == FlowClass.EMERGENCY_VOICE) {
      // It yields only briefly to alerts, and keeps the floor.
      return;
    }
    // A whole neighborhood stops a flow after a notice, and all would send the same report.
    CongestionSignal.Cause cause = airtime.getState(meter).cause();
    if ((cause == CongestionSignal.Cause.REMOTE_LIMIT
            || cause == CongestionSignal.Cause.OVERDUE_ALERTS)
        && context.getRandom().nextInt(REPORTER_COUNT) > 0
        && StreamId.getSource(stream) != context.getDeviceId()) {
      return;
    }
    if (isReportDue(level, nowUs)) {
      onLimitReported(level, nowUs);
      routing
          .getRouter()
          .send(
              StreamId.getSource(stream),
              TrafficClass.SIGNAL,
              new LimitReport(stream, level, isTree));
    }
  }

  /** Records that this node or another has told the source of a limit. */
  public void onLimitReported(int level, long nowUs) {
    reportedLevel = level;
    reportedUs = nowUs;
  }

  /** A routed report often takes a second to leave an overloaded area, and a flood 100 ms. */
  private void reportStop(boolean isTree, long nowUs) {
    if (!StreamId.getProfile(stream).equals(MediaProfile.VIDEO)
        || StreamId.getSource(stream) == context.getDeviceId()) {
      reportLimit(FlowRank.REFUSED_LEVEL, isTree, nowUs);
    } else if (isReportDue(FlowRank.REFUSED_LEVEL, nowUs)) {
      onLimitReported(FlowRank.REFUSED_LEVEL, nowUs);
      routing
          .getFlooder()
          .flood(
              TrafficClass.SIGNAL,
              new LimitReport(stream, FlowRank.REFUSED_LEVEL, isTree),
              Flooder.UNLIMITED_HOPS);
    }
  }

  private boolean isReportDue(int level, long nowUs) {
    return level < reportedLevel || nowUs - reportedUs > REPORT_INTERVAL_US;
  }

  /**
   * Stops the stream at its source, unless only a distant branch of its tree is here, or a jam that
   * its other viewers need not share.
   */
  private void onShed() {
    long nowUs = context.getNowUs();
    context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_FLOWS_TERMINATED);
    boolean isSource = StreamId.getSource(stream) == context.getDeviceId();
    if (isSource
        || StreamId.getProfile(stream).isAllOrNothing()
        || (isNearSource.getAsBoolean()
            && (!airtime.getMeter().isJammed() || airtime.getMeter().isMeshBusy()))) {
      reportStop(true, nowUs);
    } else if (meter.getShare(FlowMeter.Usage.TRANSIT) > MIN_TRANSIT_SHARE * meter.getBaseShare()) {
      reportStop(false, nowUs);
    }
  }

  private static FlowMeter.Usage getUsage(int layer, boolean isTransit) {
    return layer > 0
        ? FlowMeter.Usage.ENHANCEMENT
        : isTransit ? FlowMeter.Usage.TRANSIT : FlowMeter.Usage.TREE;
  }

  /**
   * Records a repeated attempt at a base chunk, here or at a neighbor, as {@code weight} late
   * chunks.
   */
  public void onRetry(double weight) {
    meter.onLateChunk(weight);
  }

  /** See {@link RadioAirtime#onVoiceOverdue}. */
  public void onVoiceOverdue() {
    airtime.onVoiceOverdue(meter);
  }

  public int countFeeds() {
    return airtime.getFeeds().countWatched();
  }

  /** See {@link RadioAirtime#getSustainedLevel}. */
  public int getTransitLevel() {
    return airtime.getSustainedLevel();
  }

  /** See {@link RadioAirtime#getQueueingDelayUs}. */
  public long getQueueingDelayUs() {
    return airtime.getQueueingDelayUs();
  }
}
