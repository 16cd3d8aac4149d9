package org.guardmesh.core.link;

/**
 * Paces one uplink peer at a rate that falls when the cell's queue grows. The cell ignores
 * priority, so a backlog must form here, where alerts overtake it and late media is dropped.
 *
 * <p>Video waits whenever the round trip shows a queue. Its rate is not set here, but by its
 * grants.
 */
public final class UplinkPacer implements Pacer {
  /** A path with a longer round trip is too slow for voice, and is taken to be choked. */
  public static final long FAST_ROUND_TRIP_US = 250_000;

  /** Enough for alerts and voice. */
  private static final long MIN_RATE_KBPS = 192;

  private static final long MAX_RATE_KBPS = 20_000;
  private static final int MAX_REPEATED_BYTES = 600;
  private static final long BURST_US = 10_000;
  private static final long ADJUSTMENT_INTERVAL_US = 250_000;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.3;
  private static final double FAST_INCREASE_FACTOR = 2;

  /**
   * Until when other traffic waits for an alert, so that no retry meets a queue. All of a node's
   * choked paths share it, because their bottleneck may be that node's own connection.
   */
  static final class AlertPriority {
    private long mediaResumeUs;
    private long controlResumeUs;
  }

  private final RatePacer total = new RatePacer(MAX_RATE_KBPS, BURST_US);
  private final AlertPriority alertPriority;
  private boolean isCongested;
  private boolean isFast;
  private long lastRoundTripUs;

  private long adjustedUs;
  private long totalBytes;

  UplinkPacer(AlertPriority alertPriority, long nowUs) {
    this.alertPriority = alertPriority;
    adjustedUs = nowUs;
  }

  @Override
  public long getWaitUs(TrafficClass trafficClass, long nowUs) {
    boolean isMedia = trafficClass == TrafficClass.VOICE || isVideo(trafficClass);
    long resumeUs =
        isMedia
            ? alertPriority.mediaResumeUs
            : trafficClass == TrafficClass.CONTROL ? alertPriority.controlResumeUs : 0;
    if (!isFast && nowUs < resumeUs) {
      return resumeUs - nowUs;
    }
    return isCongested && isVideo(trafficClass)
        ? ADJUSTMENT_INTERVAL_US
        : total.getWaitUs(trafficClass, nowUs);
  }

  /**
   * On a choked cell a loss costs a second, and the faster of two copies also beats the jitter. On
   * any other, a repair is too late for voice.
   */
  @Override
  public int getCopyCount(TrafficClass trafficClass, int datagramBytes) {
    boolean carriesAlerts =
        trafficClass == TrafficClass.ALERT || trafficClass == TrafficClass.BEACON;
    boolean isRepeated = isFast ? trafficClass == TrafficClass.VOICE : carriesAlerts;
    return isRepeated && !isCongested && datagramBytes <= MAX_REPEATED_BYTES ? 2 : 1;
  }

  @Override
  public void onSent(TrafficClass trafficClass, int datagramBytes, long nowUs) {
    total.onSent(trafficClass, datagramBytes, nowUs);
    totalBytes += datagramBytes;
    if (trafficClass == TrafficClass.ALERT && !isFast) {
      holdMedia(nowUs);
    }
  }

  @Override
  public long getBacklogUs(TrafficClass trafficClass, int queuedBytes, long nowUs) {
    return total.getBacklogUs(trafficClass, queuedBytes, nowUs);
  }

  /** On a choked path, holds media and control traffic for one round trip. */
  void yieldToAlertRepair(long nowUs) {
    if (!isFast) {
      holdMedia(nowUs);
      alertPriority.controlResumeUs = alertPriority.mediaResumeUs;
    }
  }

  /** Returns the round trip of the last {@link #onFeedback}, or 0. */
  public long getRoundTripUs() {
    return lastRoundTripUs;
  }

  /** Adjusts the rate, at most once in the round trip that a change takes to show. */
  public void onFeedback(boolean showsQueue, long roundTripUs, long nowUs) {
    isCongested = showsQueue;
    lastRoundTripUs = roundTripUs;
    isFast = roundTripUs < FAST_ROUND_TRIP_US;

    long elapsedUs = nowUs - adjustedUs;
    if (elapsedUs < Math.max(ADJUSTMENT_INTERVAL_US, roundTripUs)) {
      return;
    }
    long usedKbps = Math.min(total.getRateKbps(), 8000 * totalBytes / elapsedUs);
    double nextKbps =
        isCongested
            ? DECREASE_FACTOR * usedKbps
            : (isFast ? FAST_INCREASE_FACTOR : INCREASE_FACTOR) * total.getRateKbps();
    total.setRateKbps(Math.max(MIN_RATE_KBPS, Math.min(MAX_RATE_KBPS, (long) nextKbps)));

    adjustedUs = nowUs;
    totalBytes = 0;
  }

  private void holdMedia(long nowUs) {
    alertPriority.mediaResumeUs = Math.max(alertPriority.mediaResumeUs, nowUs + lastRoundTripUs);
  }

  private static boolean isVideo(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.BASE_VIDEO
        || trafficClass == TrafficClass.ENHANCEMENT_VIDEO
        || trafficClass == TrafficClass.UPLOAD;
  }
}
