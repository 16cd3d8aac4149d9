package org.guardmesh.core.airtime;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.UplinkDelay;
import org.guardmesh.core.link.UplinkPacer;
import org.guardmesh.core.platform.Timer;

/**
 * Detects that voice arrives at a relay through a standing queue on an uplink. Guards in one cell
 * cannot see each other's flows, but the relay sees them all.
 */
public final class UplinkIngress {
  private static final long MAX_DELAY_US = UplinkDelay.MAX_HARMLESS_QUEUE_US;

  /** Refusing one talker at a time would take longer than voice can wait. */
  private static final long CRITICAL_DELAY_US = 150_000;

  /** Jitter rarely delays every chunk for this long. */
  private static final long PERSISTENCE_US = 130_000;

  /** Video yields to a queue by itself within this time, and no talker is refused for it. */
  private static final long VIDEO_DRAIN_US = 1_000_000;

  /** Refused talkers retry within this time, and their queue then needs no further evidence. */
  private static final long OVERLOAD_MEMORY_US = 3_000_000;

  private final class Talker extends Flow {
    private final long stream;
    private long arrivedUs;
    private long queueStartUs = Timer.NEVER;
    private long peakDelayUs;

    Talker(long stream, long rank) {
      super(rank);
      this.stream = stream;
    }

    @Override
    void onShed() {
      shedListener.accept(stream);
    }
  }

  private final LongConsumer shedListener;

  private final Map<Long, Talker> talkersByStream = new LinkedHashMap<>(0);
  private long delayedVideoUs = Timer.DISTANT_PAST_US;
  private long overloadedUs = Timer.DISTANT_PAST_US;
  private final FlowController controller =
      new FlowController(
          new Bottleneck() {
            @Override
            public double getHeadroom(long rank) {
              return 1;
            }

            @Override
            public Collection<Talker> getFlows() {
              return talkersByStream.values();
            }
          },
          Thresholds.VOICE_QUEUE);

  /** {@code shedListener} receives the stream of each talker that is stopped. */
  public UplinkIngress(LongConsumer shedListener) {
    this.shedListener = shedListener;
  }

  /** Records a symbol of {@code stream} that has just arrived from the uplink {@code peer}. */
  public void onSymbol(Neighbor peer, long stream, long rank, long nowUs) {
    talkersByStream
        .values()
        .removeIf(talker -> nowUs - talker.arrivedUs > Thresholds.VOICE_QUEUE.settlingUs());
    long delayUs = peer.getQueueingDelayUs();
    if (!FlowRank.isVoice(rank)) {
      delayedVideoUs = delayUs > MAX_DELAY_US ? nowUs : delayedVideoUs;

      return;
    }

    Talker talker = talkersByStream.computeIfAbsent(stream, unused -> new Talker(stream, rank));
    controller.requestAdmission(talker, nowUs);
    // A queue that drains more slowly than this counts as standing.
    talker.peakDelayUs -= (nowUs - talker.arrivedUs) / 4;
    talker.arrivedUs = nowUs;
    // Jitter grows with the idle round trip, and no refusal helps a path that is too slow anyway.
    long idleRoundTripUs = peer.getDatagramAgeUs() - delayUs;
    long maxDelayUs = Math.max(MAX_DELAY_US, idleRoundTripUs);
    boolean isQueued = delayUs > maxDelayUs && idleRoundTripUs < UplinkPacer.FAST_ROUND_TRIP_US;
    talker.queueStartUs = isQueued ? Math.min(talker.queueStartUs, nowUs) : Timer.NEVER;
    // A guard that joins a standing queue has never seen the path without it.
    boolean isDelayed =
        delayUs > MAX_DELAY_US / 2 || peer.getDatagramAgeUs() > UplinkPacer.FAST_ROUND_TRIP_US;

    talker.setLoad(isDelayed ? 1 : 0);
    overloadedUs = isQueued && peer.isUplinkOverloaded() ? nowUs : overloadedUs;
    talker.peakDelayUs = isQueued ? Math.max(talker.peakDelayUs, delayUs) : 0;
    boolean isDraining = delayUs < talker.peakDelayUs - UplinkDelay.JITTER_MARGIN_US;
    if (talker.queueStartUs <= nowUs - PERSISTENCE_US
        && nowUs - delayedVideoUs > VIDEO_DRAIN_US
        && !isDraining
        && nowUs - overloadedUs < OVERLOAD_MEMORY_US) {
      controller.onSignal(
          new CongestionSignal(
              CongestionSignal.Cause.UPLINK_QUEUE,
              Math.max(rank + 1, FlowRank.getFirst(FlowClass.VOICE)),
              delayUs > CRITICAL_DELAY_US ? CongestionSignal.ALL : 1,
              0,
              0),
          nowUs);
    }
  }
}
