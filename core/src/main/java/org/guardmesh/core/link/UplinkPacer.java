package org.guardmesh.core.link;

import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;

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

  /** Voice can be in time on a shorter round trip, so only a repair of alerts holds it there. */
  private static final long MIN_ALERT_HOLD_ROUND_TRIP_US = 400_000;

  /** Enough for alerts and voice. */
  private static final long MIN_RATE_KBPS = 192;

  private static final long MAX_RATE_KBPS = 20_000;
  private static final int MAX_REPEATED_BYTES = 600;
  private static final long BURST_US = 10_000;
  private static final long ADJUSTMENT_INTERVAL_US = 250_000;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.3;
  private static final double FAST_INCREASE_FACTOR = 2;

  /** A sixth of the narrowest usable path, which has 256 kbps. */
  private static final int RELAY_REDUNDANCY_BYTES_PER_SECOND = 5000;

  /** Less than a relay's, since several bridges can share a cell. */
  private static final int GUARD_REDUNDANCY_BYTES_PER_SECOND = 1500;

  private static final double REDUNDANCY_BURST_S = 3;

  /**
   * After a small datagram of alerts on a choked path, further alerts are batched for this long.
   */
  private static final long ALERT_BATCH_US = 80_000;

  /** A fast path is probed each second, and a choked one that carries video four times as often. */
  private static final long FEEDBACK_TIMEOUT_US = 1_500_000;

  /** Longer than any guard's probe interval. */
  private static final long IDLE_FEEDBACK_TIMEOUT_US = 4_000_000;

  private static final long VIDEO_ACTIVITY_US = 1_000_000;

  /** Video stays within its window for this long after voice or an upload has shared the path. */
  private static final long SHARING_TIMEOUT_US = 1_000_000;

  /** It also does after a queue, which makes probes time out and viewers request queued chunks. */
  private static final long CONGESTION_MEMORY_US = 60_000_000;

  /** The guard tells a new path from a queue within this time of a pause of the video. */
  private static final long PATH_TEST_US = 800_000;

  private static final long WINDOW_RETRY_US = 10_000;
  private static final long UPLOAD_QUEUE_US = 12_000;
  private static final long SHORT_QUEUE_US = 20_000;

  /**
   * What all of a node's choked paths share, because their bottleneck may be its own connection.
   */
  static final class SharedState {
    /** Until when other traffic waits for an alert, so that no retry meets a queue. */
    private long mediaResumeUs;

    private long controlResumeUs;

    /** Second copies hide losses while alerts are few, but in a storm they would fill the path. */
    private final TokenBucket redundancyBytes;

    private final boolean isRelay;

    SharedState(boolean isRelay) {
      this.isRelay = isRelay;
      int rate = isRelay ? RELAY_REDUNDANCY_BYTES_PER_SECOND : GUARD_REDUNDANCY_BYTES_PER_SECOND;
      redundancyBytes = new TokenBucket(rate, REDUNDANCY_BURST_S * rate);
    }

    void holdMediaUntil(long untilUs) {
      mediaResumeUs = Math.max(mediaResumeUs, untilUs);
    }
  }

  private final RatePacer total = new RatePacer(MAX_RATE_KBPS, BURST_US);
  private final VideoWindow window;
  private final SharedState sharedState;
  private boolean isCongested;
  private boolean isFast;
  private boolean isTestingPath;
  private int pathIndex;
  private long pauseStartUs = Timer.NEVER;
  private long lastRoundTripUs;
  private long minRoundTripUs = Integer.MAX_VALUE;

  private long adjustedUs;
  private long totalBytes;
  private long feedbackUs;
  private long nextAlertUs;
  private long videoResumeUs;
  private long videoActiveUntilUs;
  private long liveVideoEndUs;
  private long windowEndUs;
  private long voiceSentUs = Timer.DISTANT_PAST_US;

  /**
   * When video stops unless feedback arrives. A full queue drops the probes that would report it.
   */
  private long videoTimeoutUs = Timer.NEVER;

  UplinkPacer(SharedState sharedState, long nowUs) {
    this.sharedState = sharedState;
    window = new VideoWindow(/* isPaced= */ !sharedState.isRelay);
    adjustedUs = nowUs;
  }

  @Override
  public long getWaitUs(TrafficClass trafficClass, long nowUs) {
    if (trafficClass == TrafficClass.OFFLOADED_VIDEO) {
      return 0;
    }
    boolean isMedia =
        trafficClass == TrafficClass.VOICE
            || trafficClass == TrafficClass.VIDEO_SIGNAL
            || isVideo(trafficClass);
    long resumeUs =
        isMedia
            ? sharedState.mediaResumeUs
            : trafficClass == TrafficClass.CONTROL
                ? sharedState.controlResumeUs
                : trafficClass == TrafficClass.ALERT ? nextAlertUs : 0;
    if (!isKnownFast(nowUs) && nowUs < resumeUs) {
      return resumeUs - nowUs;
    }
    if (isVideo(trafficClass) && isVideoHeld(nowUs)) {
      return isPathInDoubt(nowUs) ? WINDOW_RETRY_US : ADJUSTMENT_INTERVAL_US;
    }
    if (trafficClass.isUpload() && isSendingLiveVideo(nowUs) && exceedsUploadQueue()) {
      return WINDOW_RETRY_US;
    }
    long waitUs = total.getWaitUs(trafficClass, nowUs);
    if (!isWindowed(trafficClass, nowUs)) {
      return waitUs;
    }
    return window.isFull() ? WINDOW_RETRY_US : Math.max(waitUs, window.getPacingWaitUs(nowUs));
  }

  /**
   * On a choked cell a loss costs a second, and the faster of two copies also beats the jitter. On
   * any other, a repair is too late for voice.
   */
  @Override
  public int reserveCopies(TrafficClass trafficClass, int datagramBytes, long nowUs) {
    boolean carriesAlerts =
        trafficClass == TrafficClass.ALERT || trafficClass == TrafficClass.BEACON;
    boolean isRepeated =
        isFast ? trafficClass == TrafficClass.VOICE && !hasShortQueue() : carriesAlerts;
    return isRepeated
            && !isCongested
            && datagramBytes <= MAX_REPEATED_BYTES
            && (isFast || tryTakeRedundancy(datagramBytes, nowUs))
        ? 2
        : 1;
  }

  @Override
  public void onSent(TrafficClass trafficClass, int datagramBytes, long nowUs) {
    if (trafficClass == TrafficClass.OFFLOADED_VIDEO) {
      return;
    }
    total.onSent(trafficClass, datagramBytes, nowUs);
    totalBytes += datagramBytes;
    voiceSentUs = trafficClass == TrafficClass.VOICE ? nowUs : voiceSentUs;
    if (trafficClass == TrafficClass.VOICE || trafficClass.isUpload()) {
      windowEndUs = Math.max(windowEndUs, nowUs + SHARING_TIMEOUT_US);
    } else if (isVideo(trafficClass)) {
      liveVideoEndUs = nowUs + VIDEO_ACTIVITY_US;
    }
    if (isVideo(trafficClass)) {
      window.onVideoSent(datagramBytes, nowUs);
      videoActiveUntilUs = nowUs + VIDEO_ACTIVITY_US;
      videoTimeoutUs =
          Math.min(
              videoTimeoutUs,
              nowUs + (sharedState.isRelay ? IDLE_FEEDBACK_TIMEOUT_US : FEEDBACK_TIMEOUT_US));
    }
    if (trafficClass == TrafficClass.ALERT && !isFast) {
      if (lastRoundTripUs >= MIN_ALERT_HOLD_ROUND_TRIP_US) {
        holdMedia(nowUs);
      }
      if (datagramBytes <= MAX_REPEATED_BYTES && lastRoundTripUs > 0) {
        nextAlertUs = nowUs + ALERT_BATCH_US;
      }
    }
  }

  @Override
  public long getBacklogUs(TrafficClass trafficClass, int queuedBytes, long nowUs) {
    return Math.max(
        total.getBacklogUs(trafficClass, queuedBytes, nowUs),
        isWindowed(trafficClass, nowUs) ? window.getBacklogUs(queuedBytes) : 0);
  }

  /** On a choked path, holds media and control traffic for one round trip. */
  void yieldToAlertRepair(long nowUs) {
    if (!isFast) {
      holdMedia(nowUs);
      sharedState.controlResumeUs = sharedState.mediaResumeUs;
    }
  }

  /** Returns the round trip of the last {@link #onFeedback}, or 0. */
  public long getRoundTripUs() {
    return lastRoundTripUs;
  }

  /** Adjusts the rate, at most once in the round trip that a change takes to show. */
  public void onFeedback(boolean showsQueue, long roundTripUs, long nowUs) {
    isCongested = showsQueue;
    pauseStartUs = showsQueue || isTestingPath ? Math.min(pauseStartUs, nowUs) : Timer.NEVER;
    if (showsQueue) {
      windowEndUs = nowUs + CONGESTION_MEMORY_US;
    }
    feedbackUs = nowUs;
    videoTimeoutUs = Timer.NEVER;
    lastRoundTripUs = roundTripUs;
    window.onRoundTrip(roundTripUs, nowUs);
    if (roundTripUs > 0) {
      minRoundTripUs = Math.min(minRoundTripUs + VideoWindow.BASELINE_DRIFT_US, roundTripUs);
    }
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

  /**
   * Pauses video while {@code isTestingPath}. A new {@code pathIndex} shows that the recent delay
   * was no queue, and undoes the response to it. Copies of voice stay off, since on a long path
   * they would stop too late for a narrow cell.
   */
  void setPathState(int pathIndex, boolean isTestingPath) {
    this.isTestingPath = isTestingPath;
    if (pathIndex != this.pathIndex) {
      this.pathIndex = pathIndex;
      videoResumeUs = 0;
      total.setRateKbps(MAX_RATE_KBPS);
      // A delay alone passes the test at once. One that took longer to explain came with a queue.
      window.onPathChange(
          feedbackUs - voiceSentUs < SHARING_TIMEOUT_US
              && feedbackUs - pauseStartUs > 2 * PATH_TEST_US);
    }
  }

  int getPathIndex() {
    return pathIndex;
  }

  boolean isPathInDoubt(long nowUs) {
    return isFast && pauseStartUs <= nowUs && nowUs - pauseStartUs < PATH_TEST_US;
  }

  boolean tryTakeRedundancy(int byteCount, long nowUs) {
    return !isCongested && sharedState.redundancyBytes.tryTake(byteCount, nowUs);
  }

  void holdVideoUntil(long untilUs) {
    videoResumeUs = untilUs;
  }

  VideoWindow getWindow() {
    return window;
  }

  boolean isCongested() {
    return isCongested;
  }

  boolean isSendingVideo(long nowUs) {
    return nowUs < videoActiveUntilUs;
  }

  boolean isSendingLiveVideo(long nowUs) {
    return nowUs < liveVideoEndUs;
  }

  boolean isVideoHeld(long nowUs) {
    return isCongested || isTestingPath || nowUs < videoResumeUs || nowUs >= videoTimeoutUs;
  }

  boolean isMediaHeld(long nowUs) {
    return nowUs < sharedState.mediaResumeUs && !isKnownFast(nowUs);
  }

  /** Returns whether a queue is building, which copies of voice would only lengthen. */
  private boolean hasShortQueue() {
    return lastRoundTripUs > 2 * minRoundTripUs + SHORT_QUEUE_US;
  }

  /** An upload's own delay target is longer than the one at which live video lowers its rate. */
  private boolean exceedsUploadQueue() {
    return lastRoundTripUs - minRoundTripUs > Math.max(UPLOAD_QUEUE_US, minRoundTripUs / 2);
  }

  /** Without live video, probes are too rare to acknowledge an upload, which paces itself. */
  private boolean isWindowed(TrafficClass trafficClass, long nowUs) {
    return (trafficClass.isUpload() ? isSendingLiveVideo(nowUs) : isVideo(trafficClass))
        && nowUs < windowEndUs
        && window.isUsable();
  }

  private boolean isKnownFast(long nowUs) {
    return isFast && nowUs - feedbackUs < FEEDBACK_TIMEOUT_US;
  }

  private void holdMedia(long nowUs) {
    sharedState.holdMediaUntil(nowUs + lastRoundTripUs);
  }

  private static boolean isVideo(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.BASE_VIDEO
        || trafficClass == TrafficClass.ENHANCEMENT_VIDEO
        || trafficClass.isUpload();
  }
}
