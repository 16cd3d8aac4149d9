package org.guardmesh.core.airtime;

/**
 * What one node has measured of its radio channel.
 *
 * @param utilization the mesh's share of the airtime that foreign traffic leaves
 * @param foreignShare the share of time that foreign traffic takes
 * @param hopDelayUs how long base video and voice wait at each hop
 */
record ChannelState(double utilization, double foreignShare, double hopDelayUs) {
  private static final double JAMMED_SHARE = 0.5;
  private static final double LOADED_UTILIZATION = 0.45;
  private static final double JAMMED_UTILIZATION = 0.37;
  private static final double DELAYED_UTILIZATION = 0.31;
  private static final double LOADED_DELAY_US = 30_000;
  private static final double USUAL_DELAY_US = 10_000;

  /** A delay beyond the utilization times this much comes from a broken link, not from queues. */
  private static final double SATURATED_DELAY_US = 150_000;

  boolean isJammed() {
    return foreignShare > JAMMED_SHARE;
  }

  /**
   * Returns whether load can explain a late chunk. Collisions hide airtime from the utilization.
   */
  boolean isLoaded() {
    return utilization > (isJammed() ? JAMMED_UTILIZATION : LOADED_UTILIZATION)
        || (utilization > DELAYED_UTILIZATION && hopDelayUs > LOADED_DELAY_US);
  }

  /** Returns the part of {@code delayUs} that this utilization can explain. */
  double limitToLoad(double delayUs) {
    return Math.min(delayUs, utilization * SATURATED_DELAY_US);
  }

  long getCongestionDelayUs() {
    return (long) Math.max(0, limitToLoad(hopDelayUs) - USUAL_DELAY_US);
  }
}
