package org.guardmesh.core.transport;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.platform.NodeContext;

/**
 * Spaces this node's media transmissions in time.
 *
 * <p>A broadcast has no acknowledgement, so the radio never widens its contention window, and a few
 * simultaneous senders already lose most of their frames. The backoff that the radio lacks is here:
 * every delay grows with the channel's load, and so does the gap between repair signals.
 */
final class ChannelAccess {
  /**
   * Above this utilization, repair signals are rationed, as they would cause more loss than they
   * cure.
   */
  private static final double RATIONING_UTILIZATION = 0.35;

  /** The gaps between signals, for each unit of utilization above the rationing threshold. */
  private static final long VOICE_SIGNAL_GAP_US = 3_000;

  private static final long VIDEO_SIGNAL_GAP_US = 20_000;

  /** Behind a long queue, most missing symbols are still queued, and a repair displaces others. */
  private static final long BOTTLENECK_SIGNAL_GAP_US = 150_000;

  /** Under one frame interval, so that frames stay in order. */
  private static final long MAX_SOURCE_DELAY_US = 28_000;

  private static final long IDLE_BACKOFF_US = 600;
  private static final long SATURATED_BACKOFF_US = 8_000;
  private static final long RIVAL_TIMEOUT_US = 500_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final LoadMonitor load;
  private final Bottleneck bottleneck;
  private long quietUs;
  private long clearAheadUs;
  private long signalUs = Stream.LONG_AGO_US;
  private long videoSignalUs = Stream.LONG_AGO_US;
  private long rivalUs = Stream.LONG_AGO_US;

  ChannelAccess(NodeContext context, LinkLayer link, Bottleneck bottleneck) {
    this.bottleneck = bottleneck;
    this.link = link;
    this.context = context;
    load = link.getLoadMonitor();
  }

  long drawUs(long boundUs) {
    return boundUs <= 0 ? 0 : context.getRandom().nextLong(boundUs);
  }

  /** Stretches a timeout by the queueing delay that the channel's load implies. */
  long scaleByLoad(long timeoutUs) {
    return (long) (timeoutUs / Math.max(0.04, 1 - load.getBusyShare()));
  }

  /** Returns how much longer than on an ideal host a frame takes from one process to the next. */
  long getLatencyUs() {
    return link.getExtraLatencyUs();
  }

  /** Returns whether a round trip costs more time than sending a whole chunk again. */
  boolean isLatencyBound() {
    return getLatencyUs() > 1_000;
  }

  /**
   * Returns the timeout for an answer that takes {@code idealUs} on an idle channel and ideal
   * hosts.
   */
  long getAnswerTimeoutUs(long idealUs) {
    return scaleByLoad(idealUs) + 5 * getLatencyUs() / 2;
  }

  /** Returns when the last burst that this node has overheard ends. */
  long getQuietUs() {
    return quietUs;
  }

  /**
   * Returns when the last chunk that was overheard going to command is out of the candidates'
   * range.
   */
  long getClearAheadUs() {
    return clearAheadUs;
  }

  /** Returns when {@code count} more symbols of {@code header} will have been sent. */
  long estimateBurstEndUs(ChunkHeader header, int count, long nowUs) {
    return nowUs
        + (count == 0
            ? 0
            : (long) (count * header.getSymbolAirtimeUs() / load.getAvailableShare()));
  }

  void onBurst(long endUs) {
    quietUs = Math.max(quietUs, endUs);
  }

  void onPushAhead(long clearUs) {
    clearAheadUs = Math.max(clearAheadUs, clearUs);
  }

  /** Notes that a neighbor sends or starts a feed other than this node's own. */
  void onRival(long nowUs) {
    rivalUs = nowUs;
  }

  /** Returns a delay for a camera's frame. Cameras that start together stay in phase. */
  long drawSourceDelayUs(long nowUs) {
    return nowUs - rivalUs < RIVAL_TIMEOUT_US ? drawUs(MAX_SOURCE_DELAY_US) : 0;
  }

  /** Returns a delay for a burst that has deferred to another, as its neighbors' have. */
  long drawBackoffUs() {
    double utilization = load.getUtilization();
    return drawUs(
        (long)
            ((IDLE_BACKOFF_US + SATURATED_BACKOFF_US * utilization * utilization)
                / load.getAvailableShare()));
  }

  /** Returns when this node may send its next join. */
  long getSignalUs(boolean isVoice) {
    double excess = load.getUtilization() - RATIONING_UTILIZATION;
    return signalUs
        + (excess <= 0
            ? 0
            : scaleByLoad((long) (excess * (isVoice ? VOICE_SIGNAL_GAP_US : VIDEO_SIGNAL_GAP_US))));
  }

  /** Returns when this node may send its next solicit or repair request. */
  long getRepairUs(boolean isVoice) {
    return !isVoice && bottleneck.isQueueing()
        ? videoSignalUs + BOTTLENECK_SIGNAL_GAP_US
        : getSignalUs(isVoice);
  }

  void onSignal(boolean isVoice, long nowUs) {
    videoSignalUs = isVoice ? videoSignalUs : nowUs;
    signalUs = nowUs;
  }
}
