package org.guardmesh.core.link;

/**
 * Spaces a node's datagrams while the channel is {@link LoadMonitor#isCollapsed collapsed} or
 * {@link LoadMonitor#isCrowded crowded}, so that all its neighbors together offer no more than
 * fits. Messages that wait share a datagram.
 *
 * <p>Alerts have a spacing of their own. Beacons, voice and video have other budgets.
 */
final class ContentionPacer implements Pacer {
  /** The share of the channel that the full spacing gives if every contender has a queue. */
  private static final double CHANNEL_SHARE = 0.5;

  private static final long MAX_SPACING_US = 1_000_000;

  /**
   * Signals get less than the full spacing below this contention, where media can still work, and
   * more above it.
   */
  private static final double EQUAL_SPACING_CONTENTION = 150;

  private static final double MAX_SIGNAL_FACTOR = 3;

  /**
   * Alerts pace their own repair, so their spacing is only a bound for the rest. The full spacing
   * would starve a neighbor that depends on this node alone.
   */
  private static final double ALERT_FACTOR = 0.3;

  private final Pacer pacer;
  private final LoadMonitor load;

  private long nextAlertUs;
  private long nextSignalUs;

  ContentionPacer(Pacer pacer, LoadMonitor load) {
    this.pacer = pacer;
    this.load = load;
  }

  @Override
  public long getWaitUs(TrafficClass trafficClass, long nowUs) {
    return Math.max(getSpacingWaitUs(trafficClass, nowUs), pacer.getWaitUs(trafficClass, nowUs));
  }

  @Override
  public void onSent(TrafficClass trafficClass, int datagramBytes, long nowUs) {
    pacer.onSent(trafficClass, datagramBytes, nowUs);
    if (!load.isCollapsed() && !load.isCrowded(load.getContenderCount())) {
      return;
    }
    double contention = load.getContention();
    int frameUs = Airtime.getFrameUs(datagramBytes) + Airtime.ACCESS_US;
    double spacingUs = Math.min(MAX_SPACING_US, contention * frameUs / CHANNEL_SHARE);
    if (isAlert(trafficClass)) {
      nextAlertUs = nowUs + (long) (ALERT_FACTOR * spacingUs);
    } else if (isSignal(trafficClass)) {
      nextSignalUs =
          nowUs
              + (long)
                  (spacingUs * Math.min(MAX_SIGNAL_FACTOR, contention / EQUAL_SPACING_CONTENTION));
    }
  }

  @Override
  public long getBacklogUs(TrafficClass trafficClass, int queuedBytes, long nowUs) {
    return getSpacingWaitUs(trafficClass, nowUs)
        + pacer.getBacklogUs(trafficClass, queuedBytes, nowUs);
  }

  private long getSpacingWaitUs(TrafficClass trafficClass, long nowUs) {
    long nextUs = isAlert(trafficClass) ? nextAlertUs : isSignal(trafficClass) ? nextSignalUs : 0;
    return Math.max(0, nextUs - nowUs);
  }

  private static boolean isAlert(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.ALERT || trafficClass == TrafficClass.BULK;
  }

  private static boolean isSignal(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.SIGNAL
        || trafficClass == TrafficClass.VIDEO_SIGNAL
        || trafficClass == TrafficClass.CONTROL;
  }
}
