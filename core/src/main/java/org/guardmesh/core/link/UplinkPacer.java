package org.guardmesh.core.link;

/**
 * Paces one uplink peer at a rate that falls when the cell's queue grows. The cell ignores
 * priority, so a backlog must form here, where alerts overtake it and late media is dropped.
 *
 * <p>Video has a second limit. On a choked cell, feedback takes a second, in which a feed at full
 * rate would queue seconds of data ahead of every guard's alerts. So video starts slowly there, and
 * stops whenever the round trip shows a queue.
 */
public final class UplinkPacer implements Pacer {
  /** A path with a longer round trip is too slow for voice, and is taken to be choked. */
  public static final long FAST_ROUND_TRIP_US = 250_000;

  /** Enough for alerts and voice. */
  private static final long MIN_RATE_KBPS = 192;

  private static final long MIN_VIDEO_RATE_KBPS = 64;
  private static final long MAX_RATE_KBPS = 20_000;
  private static final int MAX_REPEATED_BYTES = 600;
  private static final long BURST_US = 10_000;
  private static final long ADJUSTMENT_INTERVAL_US = 250_000;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.3;
  private static final double FAST_INCREASE_FACTOR = 2;

  private final RatePacer total = new RatePacer(MAX_RATE_KBPS, BURST_US);
  private final RatePacer video = new RatePacer(MAX_RATE_KBPS, BURST_US);
  private boolean isCongested;
  private boolean isFast;
  private long lastRoundTripUs;

  /**
   * On a choked cell, media waits one round trip after an alert, so that no retry meets a queue.
   */
  private long mediaResumeUs;

  private long controlResumeUs;
  private long adjustedUs;
  private long totalBytes;
  private long videoBytes;

  public UplinkPacer(long nowUs) {
    adjustedUs = nowUs;
  }

  @Override
  public long getWaitUs(TrafficClass trafficClass, long nowUs) {
    long waitUs = total.getWaitUs(trafficClass, nowUs);
    if (nowUs < mediaResumeUs && (trafficClass == TrafficClass.VOICE || isVideo(trafficClass))) {
      return mediaResumeUs - nowUs;
    }
    if (nowUs < controlResumeUs && trafficClass == TrafficClass.CONTROL) {
      return controlResumeUs - nowUs;
    }
    if (!isVideo(trafficClass)) {
      return waitUs;
    }
    return isCongested
        ? ADJUSTMENT_INTERVAL_US
        : Math.max(waitUs, video.getWaitUs(trafficClass, nowUs));
  }

  /** On a choked cell a loss costs a second, and the faster of two copies also beats the jitter. */
  @Override
  public int getCopyCount(TrafficClass trafficClass, int datagramBytes) {
    boolean carriesAlerts =
        trafficClass == TrafficClass.ALERT || trafficClass == TrafficClass.BEACON;
    return carriesAlerts && !isFast && !isCongested && datagramBytes <= MAX_REPEATED_BYTES ? 2 : 1;
  }

  @Override
  public void onSent(TrafficClass trafficClass, int datagramBytes, long nowUs) {
    total.onSent(trafficClass, datagramBytes, nowUs);
    totalBytes += datagramBytes;
    if (trafficClass == TrafficClass.ALERT && !isFast) {
      mediaResumeUs = nowUs + lastRoundTripUs;
    }
    if (isVideo(trafficClass)) {
      video.onSent(trafficClass, datagramBytes, nowUs);
      videoBytes += datagramBytes;
    }
  }

  @Override
  public long getBacklogUs(TrafficClass trafficClass, int queuedBytes, long nowUs) {
    long backlogUs = total.getBacklogUs(trafficClass, queuedBytes, nowUs);
    return isVideo(trafficClass)
        ? Math.max(backlogUs, video.getBacklogUs(trafficClass, queuedBytes, nowUs))
        : backlogUs;
  }

  /** On a choked path, holds media and control traffic for one round trip. */
  void yieldToAlertRepair(long nowUs) {
    if (!isFast) {
      mediaResumeUs = nowUs + lastRoundTripUs;
      controlResumeUs = mediaResumeUs;
    }
  }

  /** Returns the round trip of the last {@link #onFeedback}, or 0. */
  public long getRoundTripUs() {
    return lastRoundTripUs;
  }

  /** Adjusts the rates, at most once in the round trip that a change takes to show. */
  public void onFeedback(boolean showsQueue, long roundTripUs, long nowUs) {
    isCongested = showsQueue;
    lastRoundTripUs = roundTripUs;
    isFast = roundTripUs < FAST_ROUND_TRIP_US;
    if (isFast) {
      video.setRateKbps(MAX_RATE_KBPS);
    } else if (video.getRateKbps() == MAX_RATE_KBPS) {
      video.setRateKbps(MIN_VIDEO_RATE_KBPS);
    }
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
    if (!isFast) {
      // Only a rate that has been used is known to fit.
      long videoKbps = Math.min(video.getRateKbps(), 8000 * videoBytes / elapsedUs);
      double factor = isCongested ? DECREASE_FACTOR : INCREASE_FACTOR;
      video.setRateKbps(Math.max(MIN_VIDEO_RATE_KBPS, (long) (factor * videoKbps)));
    }
    adjustedUs = nowUs;
    totalBytes = 0;
    videoBytes = 0;
  }

  private static boolean isVideo(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.BASE_VIDEO
        || trafficClass == TrafficClass.ENHANCEMENT_VIDEO
        || trafficClass == TrafficClass.UPLOAD;
  }
}
