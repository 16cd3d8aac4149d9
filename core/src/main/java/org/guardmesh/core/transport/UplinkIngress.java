package org.guardmesh.core.transport;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.link.UplinkDelay;
import org.guardmesh.core.link.UplinkPacer;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.transport.message.LimitReport;
import org.guardmesh.core.transport.message.StreamId;

/**
 * Refuses talkers while voice arrives through a standing queue on an uplink, the last in rank
 * first. Guards in one cell cannot see each other's flows, but the relay sees them all. A guard
 * refuses nobody, since its downlink concerns only its own listeners.
 */
final class UplinkIngress {
  private static final long MAX_DELAY_US = UplinkDelay.MAX_HARMLESS_QUEUE_US;

  /** Refusing one talker at a time would take longer than voice can wait. */
  private static final long CRITICAL_DELAY_US = 150_000;

  /** Jitter rarely delays every chunk for this long. */
  private static final long PERSISTENCE_US = 130_000;

  /** A report reaches the talker, and the queue starts to drain, in this time. */
  private static final long SETTLING_US = 400_000;

  /** Video yields to a queue by itself within this time, and no talker is refused for it. */
  private static final long VIDEO_DRAIN_US = 1_000_000;

  /** Refused talkers retry within this time, and their queue then needs no further evidence. */
  private static final long OVERLOAD_MEMORY_US = 3_000_000;

  private static final class Talker {
    private long rank;
    private long arrivedUs;
    private long queueStartUs = Timer.NEVER;
    private long peakDelayUs;
    private long refusedUs = Timer.DISTANT_PAST_US;
    private boolean isDelayed;

    boolean isRefusable(long lastKeptRank, long nowUs) {
      return isDelayed && rank > lastKeptRank && nowUs - refusedUs > SETTLING_US;
    }
  }

  private final Router router;
  private final boolean isRelay;
  private final UplinkService uplink;
  private final Map<Long, Talker> talkersByStream = new LinkedHashMap<>(0);
  private long delayedVideoUs = Timer.DISTANT_PAST_US;
  private long overloadedUs = Timer.DISTANT_PAST_US;
  private long reportedUs = Timer.DISTANT_PAST_US;

  UplinkIngress(Router router, UplinkService uplink, boolean isRelay) {
    this.isRelay = isRelay;
    this.router = router;
    this.uplink = uplink;
  }

  /** Records a symbol of {@code stream} that has just arrived from the uplink {@code peer}. */
  void onSymbol(Neighbor peer, long stream, long rank, long nowUs) {
    talkersByStream.values().removeIf(talker -> nowUs - talker.arrivedUs > SETTLING_US);
    long delayUs = peer.getQueueingDelayUs();
    if (!FlowRank.isVoice(rank)) {
      delayedVideoUs = delayUs > MAX_DELAY_US ? nowUs : delayedVideoUs;
      // Frequent probes acknowledge the relay's window of video.
      uplink.activate();
      return;
    }
    if (!isRelay) {
      return;
    }
    Talker talker = talkersByStream.computeIfAbsent(stream, unused -> new Talker());
    talker.rank = rank;
    // A queue that drains more slowly than this counts as standing.
    talker.peakDelayUs -= (nowUs - talker.arrivedUs) / 4;
    talker.arrivedUs = nowUs;
    // Jitter grows with the idle round trip, and no refusal helps a path that is too slow anyway.
    long idleRoundTripUs = peer.getDatagramAgeUs() - delayUs;
    long maxDelayUs = Math.max(MAX_DELAY_US, idleRoundTripUs);
    boolean isQueued = delayUs > maxDelayUs && idleRoundTripUs < UplinkPacer.FAST_ROUND_TRIP_US;
    talker.queueStartUs = isQueued ? Math.min(talker.queueStartUs, nowUs) : Timer.NEVER;
    // A guard that joins a standing queue has never seen the path without it.
    talker.isDelayed =
        delayUs > MAX_DELAY_US / 2 || peer.getDatagramAgeUs() > UplinkPacer.FAST_ROUND_TRIP_US;

    overloadedUs = isQueued && peer.isUplinkOverloaded() ? nowUs : overloadedUs;
    talker.peakDelayUs = isQueued ? Math.max(talker.peakDelayUs, delayUs) : 0;
    boolean isDraining = delayUs < talker.peakDelayUs - UplinkDelay.JITTER_MARGIN_US;
    if (talker.queueStartUs <= nowUs - PERSISTENCE_US
        && nowUs - delayedVideoUs > VIDEO_DRAIN_US
        && !isDraining
        && nowUs - overloadedUs < OVERLOAD_MEMORY_US) {
      refuseTalkers(rank, delayUs > CRITICAL_DELAY_US, nowUs);
    }
  }

  /** Refuses the last delayed talker after {@code delayedRank}, or if critical all of them. */
  private void refuseTalkers(long delayedRank, boolean isCritical, long nowUs) {
    if (!isCritical && nowUs - reportedUs < SETTLING_US) {
      return;
    }
    long lastKeptRank = Math.max(delayedRank, FlowRank.getFirst(FlowClass.VOICE));
    talkersByStream.entrySet().stream()
        .filter(entry -> entry.getValue().isRefusable(lastKeptRank, nowUs))
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().rank))
        .limit(isCritical ? Long.MAX_VALUE : 1)
        .forEach(
            entry -> {
              reportedUs = nowUs;
              entry.getValue().refusedUs = nowUs;
              router.send(
                  StreamId.getSource(entry.getKey()),
                  TrafficClass.SIGNAL,
                  new LimitReport(entry.getKey(), FlowRank.REFUSED_LEVEL, true));
            });
  }
}
