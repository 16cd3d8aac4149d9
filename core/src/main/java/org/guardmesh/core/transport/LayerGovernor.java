package org.guardmesh.core.transport;

import java.util.SplittableRandom;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.platform.NodeContext;

/**
 * Chooses the highest video layer that the channel around this node has room for.
 *
 * <p>Each layer has its own ceiling, lower for higher layers, which gives the loss order across
 * devices without coordination. Many governors see one overload, so each steps down with a
 * probability that rises with the excess. A step up must fit by prediction, and one that fails all
 * the same doubles the wait for the next.
 */
public final class LayerGovernor {
  /** The level at which even the base layer is withheld. */
  public static final int SUSPENDED = -1;

  /** The load above which each layer is shed. */
  private static final double[] CEILINGS = {0.80, 0.74, 0.71};

  /** The share of a neighborhood's time that a base layer takes, with its repairs. */
  private static final double BASE_AIRTIME_SHARE = 0.045;

  /** A load that cannot wait for the average. */
  private static final double SATURATION = 0.82;

  /** How far the base layer's ceiling falls as foreign traffic fills the channel. */
  private static final double FOREIGN_CEILING_PENALTY = 0.15;

  /** The share by which one more enhancement layer raises a stream's airtime. */
  private static final double LAYER_GROWTH = 0.9;

  /** Shed enhancement stays in the radio queues and in the load estimate for about this long. */
  private static final long ENHANCEMENT_DRAIN_US = 1_500_000;

  private static final double SMOOTHING_GAIN = 0.35;
  private static final long INTERVAL_US = 150_000;
  private static final long MIN_HOLD_US = 600_000;
  private static final long MAX_HOLD_US = 5_000_000;

  private final NodeContext context;
  private final LoadMonitor load;
  private final Bottleneck bottleneck;
  private final int minLayer;
  private final int maxLayer;
  private int layer;
  private double reserve;
  private double smoothedLoad;
  private double streamShare;
  private long streamAirtimeUs;
  private long updatedUs;
  private long raisedUs = Stream.LONG_AGO_US;
  private long holdUs = MIN_HOLD_US;
  private long holdUntilUs;

  /** Creates a governor that moves between {@code minLayer} and {@code maxLayer}. */
  public LayerGovernor(Transport transport, int minLayer, int maxLayer, int initialLayer) {
    context = transport.context;
    load = transport.link.getLoadMonitor();
    bottleneck = transport.bottleneck;
    this.minLayer = minLayer;
    this.maxLayer = maxLayer;
    updatedUs = context.getNowUs();
    smoothedLoad = sampleLoad();
    layer = initialLayer;
    while (layer > minLayer && smoothedLoad > getCeiling(layer)) {
      layer--;
    }
  }

  /** Counts airtime that the governed stream has used here, sent or overheard. */
  void addAirtime(long airtimeUs) {
    streamAirtimeUs += airtimeUs;
  }

  /** Sets the load that the governed layers leave free for more important traffic. */
  public void setReserve(double reserve) {
    this.reserve = reserve;
  }

  /** Returns the current level. */
  public int getLayer() {
    long nowUs = context.getNowUs();
    if (nowUs - updatedUs >= INTERVAL_US) {
      update(nowUs);
    }
    return layer;
  }

  /**
   * The base layer may fill most of what foreign traffic leaves. Enhancement answers to all busy
   * time, because distant mesh frames that are sensed but not decoded look like foreign traffic.
   * Only enhancement answers to a bottleneck, so that one slow receiver cannot stop a feed.
   */
  private double sampleLoad() {
    if (maxLayer > 0 && bottleneck.affectsAny()) {
      return 1;
    }
    return Math.max(load.getNeighborhoodUtilization(), maxLayer > 0 ? load.getBusyShare() : 0);
  }

  private void update(long nowUs) {
    double sample = sampleLoad();
    smoothedLoad += SMOOTHING_GAIN * (sample - smoothedLoad);
    streamShare += SMOOTHING_GAIN * ((double) streamAirtimeUs / (nowUs - updatedUs) - streamShare);
    streamAirtimeUs = 0;
    updatedUs = nowUs;
    SplittableRandom random = context.getRandom();
    if (layer > minLayer
        && (layer > 0 || nowUs - load.getEnhancementSentUs() > ENHANCEMENT_DRAIN_US)) {
      // The base layer waits for the average, by when the neighbors have shed their enhancement.
      double excess =
          (layer > 0 && sample > SATURATION ? sample : Math.min(sample, smoothedLoad))
              - getCeiling(layer);
      if (excess > 0 && random.nextDouble() < (layer == 0 ? excess : 0.15 + 6 * excess)) {
        layer = layer > 0 && sample > SATURATION ? 0 : layer - 1;
        holdUs =
            nowUs - raisedUs < 4 * MIN_HOLD_US ? Math.min(2 * holdUs, MAX_HOLD_US) : MIN_HOLD_US;
        holdUntilUs = nowUs + holdUs + random.nextLong(holdUs);
        return;
      }
    }
    if (layer < maxLayer && nowUs >= holdUntilUs) {
      double room = getCeiling(layer + 1) - predictLoad(Math.max(sample, smoothedLoad));
      if (room > 0 && random.nextDouble() < 0.15 + 4 * room) {
        layer++;
        raisedUs = nowUs;
        holdUntilUs = nowUs + 2 * INTERVAL_US;
      }
    }
  }

  /** Each foreign burst lines up the waiting senders, so less of what it leaves can be used. */
  private double getCeiling(int level) {
    return CEILINGS[level]
        - reserve
        - (level > 0 ? 0 : FOREIGN_CEILING_PENALTY * (1 - load.getAvailableShare()));
  }

  /** Returns the load with one more layer. Each enhancement layer doubles the stream's rate. */
  private double predictLoad(double current) {
    if (layer == SUSPENDED) {
      return current + BASE_AIRTIME_SHARE / load.getAvailableShare();
    }
    return current
        * (1 + LAYER_GROWTH * Math.min(1, streamShare / Math.max(0.01, load.getMeshShare())));
  }
}
