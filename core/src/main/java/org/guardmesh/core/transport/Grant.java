package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.FlowMeter;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.Airtime;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;

/** One stream's share of this node's radio airtime. Its data and its repairs both spend it. */
final class Grant {
  /** A refusal silences the subscribers behind it for this long. */
  static final long REFUSAL_US = 1_200_000;

  /** Longer than a report takes to reach the source and the path to drain. */
  private static final long REPORT_INTERVAL_US = 300_000;

  /** Covers the rounding of a suspension, and the flood that extends it. */
  private static final long SUSPENSION_MARGIN_US = 300_000;

  private static final int SIGNAL_AIRTIME_US = Airtime.getFrameUs(70);

  /** A chunk is late once it has spent this share of its lifetime at one hop. */
  private static final double LATE_AGE_SHARE = 0.125;

  private final long stream;
  private final RadioAirtime airtime;
  private final Router router;
  private final FlowMeter meter;
  private long rankSourceTimeUs = -1;
  private long upstreamRefusalEndUs = Timer.DISTANT_PAST_US;
  private long reportedUs = Timer.DISTANT_PAST_US;
  private int reportedLevel;
  private int lateSequence = -1;
  private long lateUs = Timer.DISTANT_PAST_US;
  private long suspensionEndUs = Timer.DISTANT_PAST_US;

  Grant(long stream, RadioAirtime airtime, Router router) {
    this.stream = stream;
    this.airtime = airtime;
    this.router = router;
    MediaProfile profile = StreamId.getProfile(stream);
    meter =
        new FlowMeter(
            FlowRank.create(profile.defaultClass(), FlowRank.MAX_START, StreamId.getSource(stream)),
            profile.maxLayer());
  }

  long getBaseRank() {
    return meter.getRank();
  }

  long getRank(Chunk chunk) {
    return FlowRank.getLevelRank(meter.getRank(), chunk.getLevel());
  }

  void setBaseRank(long rank) {
    meter.setRank(rank);
  }

  /** Returns the highest level that may use the radio here. */
  int getLevel() {
    return FlowRank.getGrantedLevel(meter.getRank(), airtime.getCutoffs().getSendCutoff());
  }

  boolean admits(Chunk chunk) {
    return getRank(chunk) < airtime.getCutoffs().getSendCutoff();
  }

  /** Returns whether there is room here for the stream to start using a path. */
  boolean admitsProbe() {
    return meter.getRank() < airtime.getCutoffs().admission();
  }

  /** Returns how much longer than usual the load delays an answer. Voice overtakes that load. */
  long getCongestionDelayUs() {
    return StreamId.getProfile(stream).isBursty() ? airtime.getCongestionDelayUs() : 0;
  }

  /**
   * Returns whether the stream yields to overdue alerts, which without a jam takes less time than
   * to suspend and resume it.
   */
  boolean isPausedForAlerts() {
    return !airtime.isJammed() && meter.getRank() >= airtime.getAlertCutoff();
  }

  /** Returns for how long subscribers should not ask for the stream, or 0. */
  long getRefusalUs(long nowUs) {
    if (StreamId.getProfile(stream).isAllOrNothing()) {
      // Its forwarders must keep their leases, or none would tell the source.
      return 0;
    }
    return getLevel() == FlowRank.REFUSED_LEVEL
        ? REFUSAL_US
        : Math.max(
            0, Math.min(REFUSAL_US, Math.max(suspensionEndUs, upstreamRefusalEndUs) - nowUs));
  }

  /** Returns whether a refusal applies, or has ended so recently that it may be renewed. */
  boolean wasRefusedRecently(long nowUs) {
    return getRefusalUs(nowUs - REFUSAL_US) > 0;
  }

  void onUpstreamRefusal(long endUs) {
    upstreamRefusalEndUs = Math.max(upstreamRefusalEndUs, endUs);
  }

  /**
   * Applies the source's announcement that it withholds the stream for {@code durationUs}, or no
   * longer.
   */
  void onSuspension(long durationUs, long nowUs) {
    suspensionEndUs =
        durationUs == 0 ? Timer.DISTANT_PAST_US : nowUs + durationUs + SUSPENSION_MARGIN_US;
  }

  /** Ends an upstream refusal, which new data disproves. */
  void onProgress() {
    upstreamRefusalEndUs = Timer.DISTANT_PAST_US;
  }

  /** Adopts the rank of a chunk that is newer than all before it. */
  void mergeRank(ChunkHeader header) {
    if (header.sourceTimeUs() > rankSourceTimeUs) {
      rankSourceTimeUs = header.sourceTimeUs();
      meter.setRank(header.baseRank());
    }
  }

  /** Charges a symbol that this node has sent or overheard on the radio. */
  void chargeSymbol(Symbol symbol) {
    BurstHeader burst = symbol.getBurst();
    ChunkHeader header = burst.chunk();
    airtime.charge(meter, header.getLayer(), header.isKeyframe(), header.getSymbolAirtimeUs());
    if (burst.custody() != null && header.getLayer() == 0) {
      airtime.addTransit(header.getSymbolAirtimeUs());
    }
    if (symbol.getRemaining() == 0 && burst.hopDelayMs() != BurstHeader.NO_DELAY_SAMPLE) {
      airtime.addHopDelay(meter, burst.hopDelayMs() * 1_000L);
    }
  }

  /**
   * Reports a chunk that has waited too long for the radio since {@code startUs}, once for each
   * frame.
   */
  void checkDelay(Chunk chunk, long startUs, long nowUs) {
    MediaProfile profile = StreamId.getProfile(stream);
    if (chunk.getLayer() == 0
        && nowUs - startUs > LATE_AGE_SHARE * profile.maxAgeUs()
        && nowUs - lateUs > profile.chunkIntervalUs()
        && chunk.getSequence() != lateSequence) {
      lateUs = nowUs;
      lateSequence = chunk.getSequence();
      airtime.onLateChunk(meter, startUs);
    }
  }

  /** Charges a control message about {@code layer} that this node has overheard. */
  void chargeSignal(Neighbor sender, int layer) {
    if (sender.getMedium() == Medium.RADIO) {
      airtime.charge(meter, layer, false, SIGNAL_AIRTIME_US);
    }
  }

  /** Tells the source that nothing above {@code level} gets past this node. */
  void reportLimit(int level, boolean isTree, long nowUs) {
    if (level < reportedLevel || nowUs - reportedUs > REPORT_INTERVAL_US) {
      reportedLevel = level;
      reportedUs = nowUs;
      router.send(
          StreamId.getSource(stream), TrafficClass.SIGNAL, new LimitReport(stream, level, isTree));
    }
  }

  void close() {
    meter.close();
  }
}
