package org.guardmesh.core.link;

import org.guardmesh.core.platform.Timer;

/**
 * Distinguishes an uplink's jitter from a queue of video. Both spread the delays, but only a queue
 * raises the smoothed round trip above that of the probes that no video precedes.
 */
final class PathJitter {
  /** A byte's time at 167 kbps, which is what voice leaves of the narrowest usable path. */
  private static final long MAX_BYTE_TIME_US = 48;

  /** The delays' range over the mean difference of consecutive ones. */
  private static final int RANGE_FACTOR = 5;

  /** A smaller range can be the video's own serialization delay on a narrow cell. */
  private static final long MIN_RANGE_US = 55_000;

  /** Limits the effect of one outlier. */
  private static final long MAX_DIFFERENCE_US = 60_000;

  private static final int DIFFERENCE_GAIN_DIVISOR = 8;
  private static final int MAX_IDLE_SAMPLE_COUNT = 32;

  /** A longer round trip says nothing about a path on which the window applies. */
  private static final long MAX_IDLE_ROUND_TRIP_US = 300_000;

  /** Up to this far above the idle round trip, the delays' differences count as jitter. */
  private static final long MAX_SAMPLING_QUEUE_US = 10_000;

  private static final long QUEUE_THRESHOLD_US = 25_000;

  /** No jitter is reported for this long after a queue, and longer if the queue returns at once. */
  private static final long MIN_HOLD_US = 8_000_000;

  private static final long MAX_HOLD_US = 32_000_000;
  private static final long QUEUE_RECURRENCE_US = 3_000_000;

  private long videoDrainedUs = Timer.DISTANT_PAST_US;
  private long previousDelayUs;
  private long meanDifferenceUs;
  private boolean wasIdle;
  private int idleSampleCount;
  private long idleRoundTripUs;
  private long queueUs;
  private long holdEndUs = Timer.DISTANT_PAST_US;
  private long holdUs;
  private boolean isHeld;

  /** Returns how far jitter alone raises a delay above the least, or 0 after a recent queue. */
  long getRangeUs() {
    return isHeld || !isSignificant() ? 0 : RANGE_FACTOR * meanDifferenceUs;
  }

  void onVideoSent(int byteCount, long nowUs) {
    videoDrainedUs = Math.max(videoDrainedUs, nowUs) + byteCount * MAX_BYTE_TIME_US;
  }

  /** Records that only {@code inFlightBytes} of the video can still be in the cell's queue. */
  void onVideoAcknowledged(long inFlightBytes, long nowUs) {
    videoDrainedUs = Math.min(videoDrainedUs, nowUs + inFlightBytes * MAX_BYTE_TIME_US);
  }

  /** Returns whether even the narrowest path would have sent all video by {@code nowUs}. */
  boolean isIdle(long nowUs) {
    return videoDrainedUs <= nowUs;
  }

  /**
   * Records the {@code delayUs} until a probe was acknowledged.
   *
   * @param wasIdle the result of {@link #isIdle} when the probe left
   * @param isComparable whether {@code delayUs} contains no wait for an infrequent probe
   */
  void addDelay(long delayUs, boolean wasIdle, boolean isComparable) {
    this.wasIdle = wasIdle;
    if (!isComparable) {
      previousDelayUs = 0;
    } else if (wasIdle || (idleSampleCount > 0 && queueUs <= MAX_SAMPLING_QUEUE_US)) {
      if (previousDelayUs > 0) {
        long differenceUs = Math.min(MAX_DIFFERENCE_US, Math.abs(delayUs - previousDelayUs));
        meanDifferenceUs += (differenceUs - meanDifferenceUs) / DIFFERENCE_GAIN_DIVISOR;
      }
      previousDelayUs = delayUs;
    }
  }

  /**
   * Records the smoothed {@code roundTripUs} that follows {@link #addDelay}, and returns whether it
   * shows a new queue on a path with jitter.
   */
  boolean addRoundTrip(long roundTripUs, long nowUs) {
    // Even beside video, a much shorter round trip shows that the idle one has fallen.
    boolean hasFallen = roundTripUs < idleRoundTripUs - 2 * QUEUE_THRESHOLD_US;
    if ((wasIdle || hasFallen) && roundTripUs > 0 && roundTripUs <= MAX_IDLE_ROUND_TRIP_US) {
      idleSampleCount = hasFallen ? 1 : Math.min(MAX_IDLE_SAMPLE_COUNT, idleSampleCount + 1);
      idleRoundTripUs += (roundTripUs - idleRoundTripUs) / idleSampleCount;
    }
    queueUs = idleSampleCount == 0 ? 0 : roundTripUs - idleRoundTripUs;
    boolean hasQueue = !wasIdle && queueUs > QUEUE_THRESHOLD_US;
    boolean isNewQueue = hasQueue && nowUs >= holdEndUs;
    if (isNewQueue) {
      holdUs = nowUs < holdEndUs + QUEUE_RECURRENCE_US ? MAX_HOLD_US : MIN_HOLD_US;
    }
    if (hasQueue) {
      holdEndUs = nowUs + holdUs;
    }
    isHeld = nowUs < holdEndUs;
    return isNewQueue && isSignificant();
  }

  /** Forgets the idle round trip, and the queue that its rise resembled. */
  void onPathChange() {
    idleSampleCount = 0;
    holdEndUs = Timer.DISTANT_PAST_US;
  }

  private boolean isSignificant() {
    return RANGE_FACTOR * meanDifferenceUs >= MIN_RANGE_US;
  }
}
