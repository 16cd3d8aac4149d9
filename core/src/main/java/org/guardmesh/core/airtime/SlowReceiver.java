package org.guardmesh.core.airtime;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Timer;

/**
 * Detects a standing queue in front of this node's receiver, as CoDel does, and reports it for the
 * feeds that it watches. The channel has room, so no sender would. See
 * journal/design/receiver-bottleneck.md.
 */
public final class SlowReceiver {
  /** Access to a channel with room takes less. */
  private static final long MIN_DELAY_US = 60_000;

  private static final long MAX_DELAY_US = 150_000;

  /** A keyframe, or the backlog after a host's stall, passes sooner. */
  private static final long PERSISTENCE_US = 300_000;

  private final CongestionMeter meter;
  private final QueueBottleneck feeds = new QueueBottleneck();
  private long queueStartUs = Timer.NEVER;
  private long symbolUs;
  private long backlogEndUs;

  SlowReceiver(CongestionMeter meter) {
    this.meter = meter;
  }

  /** Records that this node receives {@code stream} for a viewer of its own. */
  public void onWatchedSymbol(long stream, long rank, long nowUs) {
    feeds.onChunk(stream, rank, nowUs);
  }

  /** Records a base symbol of any feed that has just arrived from {@code sender}. */
  public void onSymbol(Neighbor sender, long nowUs) {
    long delayUs = sender.getQueueingDelayUs();
    // On a loaded channel the queues are the senders', which the radio's controller drains. Without
    // a busy time, a slow receiver takes its own queue for a jam, so the sender's view counts too.
    boolean isJammed = meter.isJammed(); // This also samples the load, so it is unconditional.
    boolean hasQueue =
        delayUs > MIN_DELAY_US
            && ((!isJammed && meter.getBaseLoad() < Thresholds.OVERLOAD)
                || sender.getUtilization() < Thresholds.VIDEO_LIMIT);
    backlogEndUs = hasQueue ? nowUs + delayUs : nowUs;
    boolean isQueued = hasQueue && delayUs > MAX_DELAY_US;
    queueStartUs =
        isQueued && nowUs - symbolUs < PERSISTENCE_US ? Math.min(queueStartUs, nowUs) : Timer.NEVER;
    symbolUs = nowUs;
    if (queueStartUs <= nowUs - PERSISTENCE_US) {
      feeds.onQueue(CongestionSignal.Cause.RECEIVE_QUEUE, nowUs);
    }
  }

  /** Returns whether missing chunks are probably in the queue, which a repair would only fill. */
  public boolean isBacklogged(long nowUs) {
    return nowUs < backlogEndUs;
  }

  /** See {@link QueueBottleneck#isStopped}. */
  public boolean isStopped(long stream, long rank, long nowUs) {
    return feeds.isStopped(stream, rank, nowUs);
  }
}
