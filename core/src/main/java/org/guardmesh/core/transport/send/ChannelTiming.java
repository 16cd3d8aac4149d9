package org.guardmesh.core.transport.send;

import java.util.function.DoubleSupplier;
import org.guardmesh.core.link.Airtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.transport.message.ChunkHeader;

/**
 * Turns the channel's measured speed and load into the transport's delays and timeouts.
 *
 * <p>A broadcast has no acknowledgement, so the radio never widens its contention window, and a few
 * simultaneous senders already lose most of their frames. The backoff that the radio lacks is here.
 */
public final class ChannelTiming {
  private static final int FULL_FRAME_US = Airtime.getFrameUs(Host.MAX_DATAGRAM_BYTES);
  private static final long LATENCY_BOUND_US = 3_000;

  /** Longer timeouts would add more delay than the retries that they save. */
  private static final double MAX_UTILIZATION_FOR_TIMEOUTS = 0.6;

  /**
   * A slowdown that the channel's busy time does not explain is a slow receiver's. It spaces a
   * burst's frames, but does not delay the access to the channel. See
   * journal/design/credit-tree.md.
   */
  private static final double MAX_RECEIVER_SLOWDOWN = 2;

  private static final int MAX_SPARSE_CONTENDER_COUNT = 6;
  private static final int MIN_CROWD_CONTENDER_COUNT = 100;
  private static final double CONTENDERS_PER_WINDOW = 64;
  private static final long IDLE_BACKOFF_US = 600;
  private static final long SATURATED_BACKOFF_US = 8_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final LoadMonitor load;
  private final DoubleSupplier loadWeight;

  private long quietUs;
  private long clearAheadUs;

  public ChannelTiming(NodeContext context, LinkLayer link) {
    this(context, link, () -> 1);
  }

  /**
   * Creates the timing of traffic that has priority over a part of the load.
   *
   * @param loadWeight supplies the share of the load that delays this traffic, from 0 to 1
   */
  public ChannelTiming(NodeContext context, LinkLayer link, DoubleSupplier loadWeight) {
    this.loadWeight = loadWeight;
    this.context = context;
    this.link = link;
    load = link.getLoadMonitor();
  }

  /** Returns a random delay below {@code boundUs} times {@link #getCrowdFactor}. */
  public long drawUs(long boundUs) {
    return boundUs <= 0 ? 0 : context.getRandom().nextLong((long) (boundUs * getCrowdFactor()));
  }

  /**
   * Returns by how much a dense crowd widens random delays, from 1 on. Too many contenders in one
   * window collide, so that none hears another in time to stay silent.
   */
  public double getCrowdFactor() {
    return isCrowded() ? load.getCrowdCount() / CONTENDERS_PER_WINDOW : 1;
  }

  /** Returns whether so many devices contend here that each has many substitutes. */
  public boolean isCrowded() {
    return load.getCrowdCount() > MIN_CROWD_CONTENDER_COUNT;
  }

  /** Stretches a timeout by the queueing delay that the channel's speed and load imply. */
  public long scaleByLoad(long timeoutUs) {
    double slowdown =
        Math.min(load.getSlowdown(), MAX_RECEIVER_SLOWDOWN / load.getAvailableShare());
    return applyLoadWeight(
        timeoutUs,
        timeoutUs * slowdown / (1 - Math.min(MAX_UTILIZATION_FOR_TIMEOUTS, load.getUtilization())));
  }

  /** Returns whether so few devices contend here that early requests and retries cost little. */
  public boolean isSparse() {
    return load.getContenderCount() <= MAX_SPARSE_CONTENDER_COUNT;
  }

  /** Returns whether a path can be longer than any in one venue. */
  public boolean hasLongPaths() {
    return link.hasLongPaths();
  }

  /** Returns how much longer than on an ideal host a frame takes from one process to the next. */
  public long getLatencyUs() {
    return link.getExtraLatencyUs();
  }

  /** Returns whether a round trip costs more time than sending a whole chunk again. */
  public boolean isLatencyBound() {
    return getLatencyUs() > LATENCY_BOUND_US;
  }

  /**
   * Returns the timeout for an answer that takes {@code idealUs} on an idle channel and ideal
   * hosts.
   */
  public long getAnswerTimeoutUs(long idealUs) {
    return scaleByLoad(idealUs) + 5 * getLatencyUs() / 2;
  }

  /** Returns how long {@code count} symbols of {@code header} take. */
  public long getBurstUs(ChunkHeader header, int count) {
    return getFramesUs(header.getSymbolAirtimeUs(), count);
  }

  /** Returns how long {@code count} symbols of the largest size take. */
  public long getFullBurstUs(int count) {
    return getFramesUs(FULL_FRAME_US, count);
  }

  /** Returns when the last overheard burst has ended, and {@code grant} is not paused. */
  public long getQuietUs(Grant grant) {
    return Math.max(quietUs, grant.getPauseEndUs());
  }

  /** Returns when the last burst that this node has overheard ends. */
  public long getBurstEndUs() {
    return quietUs;
  }

  /**
   * Returns when the last chunk that was overheard going to command is out of the candidates'
   * range.
   */
  long getClearAheadUs() {
    return clearAheadUs;
  }

  public void onBurst(long endUs) {
    quietUs = Math.max(quietUs, endUs);
  }

  public void onBurstAhead(long clearUs) {
    clearAheadUs = Math.max(clearAheadUs, clearUs);
  }

  /** Returns a delay for a burst that has deferred to another, as its neighbors' have. */
  public long drawBackoffUs() {
    return drawUs(
        applyLoadWeight(
            IDLE_BACKOFF_US,
            (IDLE_BACKOFF_US + SATURATED_BACKOFF_US * load.getUtilization()) * load.getSlowdown()));
  }

  private long getFramesUs(int airtimeUs, int count) {
    int frameUs = airtimeUs + Airtime.ACCESS_US;
    return count == 0
        ? 0
        : applyLoadWeight((long) count * frameUs, load.getSlowdown() * count * frameUs);
  }

  /** Interpolates between a time on an idle channel and the same time under the whole load. */
  private long applyLoadWeight(long idleUs, double loadedUs) {
    return (long) (loadedUs - (loadedUs - (double) idleUs) * (1 - loadWeight.getAsDouble()));
  }
}
