package org.guardmesh.core.link;

import org.guardmesh.core.platform.Timer;

/**
 * Bounds the video in flight on an uplink by what the path has been seen to deliver, so that a
 * keyframe cannot build a queue that outlasts voice. The cell's queue is first in, first out, so an
 * answered probe acknowledges everything that was sent before it.
 */
final class VideoWindow {
  /** The queue that a full window adds. With a chunk's own delay, voice is still in time. */
  private static final long TARGET_QUEUE_US = 130_000;

  /** What the narrowest usable path, which has 256 kbps, delivers in {@link #TARGET_QUEUE_US}. */
  private static final long MIN_WINDOW_BYTES = 4_000;

  /** The least delay rises by this much with each probe, so that it follows a change of cell. */
  static final long BASELINE_DRIFT_US = 100;

  /** A full window that meets no queue grows by its size over this in each sample. */
  private static final int GROWTH_DIVISOR = 8;

  /**
   * A guard sends at this multiple of its window's rate. A window that left as one burst would meet
   * a queue of its own, and shrink far below the path's rate.
   */
  private static final double PACING_GAIN = 1.5;

  private static final long PACING_BURST_US = 10_000;

  /** A paced window shows no queue until it nears the path's rate, so growth would overshoot. */
  private static final long GROWTH_HOLD_US = 2_000_000;

  /**
   * Jitter can hide a queue, so it is tolerated only until the window has this rate, which carries
   * a base layer.
   */
  private static final long MAX_JITTER_RATE_KBPS = 450;

  /** With jitter a queue shows late, so the first sign of one divides the window by this. */
  private static final int JITTER_BACKOFF_DIVISOR = 4;

  /** A relay's delays include the wait for the next probe, which a longer interval dominates. */
  private static final long MAX_JITTER_PROBE_INTERVAL_US = 200_000;

  private static final int HISTORY_SIZE = 32;

  private final int[] probeSequences = new int[HISTORY_SIZE];
  private final long[] probeTimesUs = new long[HISTORY_SIZE];
  private final long[] probeSentBytes = new long[HISTORY_SIZE];
  private final boolean[] probeIdleFlags = new boolean[HISTORY_SIZE];
  private final PathJitter jitter = new PathJitter();
  private final RoundTripStep step = new RoundTripStep();
  private final boolean isPaced;
  private long sentBytes;
  private long acknowledgedBytes;
  private long windowBytes = MIN_WINDOW_BYTES;
  private long unqueuedWindowBytes = MIN_WINDOW_BYTES;
  private long minDelayUs = Integer.MAX_VALUE;
  private boolean isInSlowStart = true;
  private boolean wasFull;
  private long maxDelayUs;

  /** The longest that a probe of this sample stayed unacknowledged, also a lost or skipped one. */
  private long maxWaitUs;

  private long acknowledgedUs = Timer.DISTANT_PAST_US;
  private long sampleStartUs;
  private long sampleStartBytes;
  private long nextSendUs = Timer.DISTANT_PAST_US;
  private long growthResumeUs = Timer.DISTANT_PAST_US;

  VideoWindow(boolean isPaced) {
    this.isPaced = isPaced;
  }

  /** Returns whether the idle path is fast enough for voice, and so for frequent probes. */
  boolean isUsable() {
    return minDelayUs < UplinkPacer.FAST_ROUND_TRIP_US;
  }

  boolean isFull() {
    return sentBytes - acknowledgedBytes >= windowBytes;
  }

  /** Returns the time that {@code queuedBytes} take at the rate that the window allows. */
  long getBacklogUs(int queuedBytes) {
    return queuedBytes * getTargetDelayUs() / windowBytes;
  }

  /** A round trip that counts as choked would make voice wait for each alert. */
  private long getTargetDelayUs() {
    long headroomUs = (UplinkPacer.FAST_ROUND_TRIP_US - minDelayUs) * 3 / 5;
    long queueUs = Math.max(TARGET_QUEUE_US / 3, Math.min(TARGET_QUEUE_US, headroomUs));
    return minDelayUs + Math.max(queueUs, getToleratedJitterUs());
  }

  private long getToleratedJitterUs() {
    long rangeUs = Math.min(TARGET_QUEUE_US, jitter.getRangeUs());
    return 8000 * windowBytes > MAX_JITTER_RATE_KBPS * (minDelayUs + rangeUs) ? 0 : rangeUs;
  }

  /** Records the guard's smoothed {@code roundTripUs}, after {@link #onProbeAcknowledged}. */
  void onRoundTrip(long roundTripUs, long nowUs) {
    if (jitter.addRoundTrip(roundTripUs, nowUs)) {
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / JITTER_BACKOFF_DIVISOR);
    }
  }

  /**
   * Forgets the least delay, and restores the window from before the delay rose. If the path {@code
   * mayBeNarrower} it starts slowly instead, because that window would fill its queue at once.
   */
  void onPathChange(boolean mayBeNarrower) {
    minDelayUs = Integer.MAX_VALUE;
    isInSlowStart = mayBeNarrower;
    jitter.onPathChange();
    windowBytes = mayBeNarrower ? MIN_WINDOW_BYTES : Math.max(windowBytes, unqueuedWindowBytes);
  }

  long getPacingWaitUs(long nowUs) {
    return Math.max(0, nextSendUs - nowUs);
  }

  void onVideoSent(int byteCount, long nowUs) {
    if (isPaced && isUsable()) {
      // Video that bypassed the window leaves no debt.
      long startUs = Math.min(nowUs, Math.max(nextSendUs, nowUs - PACING_BURST_US));
      nextSendUs = startUs + (long) (getBacklogUs(byteCount) / PACING_GAIN);
    }
    jitter.onVideoSent(byteCount, nowUs);
    sentBytes += byteCount;
    wasFull |= isFull();
  }

  /** Records that the probe {@code sequence}, or the reply to it, has left. */
  void onProbeSent(int sequence, long nowUs) {
    probeSequences[sequence % HISTORY_SIZE] = sequence;
    probeTimesUs[sequence % HISTORY_SIZE] = nowUs;
    probeSentBytes[sequence % HISTORY_SIZE] = sentBytes;
    probeIdleFlags[sequence % HISTORY_SIZE] = jitter.isIdle(nowUs);
  }

  /** Records that the peer has received what {@link #onProbeSent} recorded. */
  void onProbeAcknowledged(int sequence, long nowUs) {
    int index = sequence % HISTORY_SIZE;
    if (probeSequences[index] != sequence || probeTimesUs[index] == 0) {
      return;
    }
    long delayUs = nowUs - probeTimesUs[index];
    maxWaitUs = Math.max(maxWaitUs, nowUs - removeProbesUntil(probeTimesUs[index]));
    minDelayUs = Math.min(minDelayUs + BASELINE_DRIFT_US, delayUs);
    if (step.addSample(
        delayUs,
        delayUs > minDelayUs + TARGET_QUEUE_US / 2 && windowBytes == MIN_WINDOW_BYTES,
        nowUs)) {
      minDelayUs = step.getMinimumUs();
    }
    acknowledgedBytes = Math.max(acknowledgedBytes, probeSentBytes[index]);
    jitter.onVideoAcknowledged(sentBytes - acknowledgedBytes, nowUs);
    jitter.addDelay(
        delayUs,
        probeIdleFlags[index],
        isPaced || nowUs - acknowledgedUs < MAX_JITTER_PROBE_INTERVAL_US);
    acknowledgedUs = nowUs;

    maxDelayUs = Math.max(maxDelayUs, delayUs);
    long targetDelayUs = getTargetDelayUs();
    if (nowUs - sampleStartUs >= targetDelayUs) {
      long deliveredBytes =
          (acknowledgedBytes - sampleStartBytes) * targetDelayUs / (nowUs - sampleStartUs);
      boolean hasSpareCapacity =
          wasFull
              && nowUs >= growthResumeUs
              && maxDelayUs < minDelayUs + Math.max(TARGET_QUEUE_US / 4, getToleratedJitterUs());
      if (isInSlowStart && hasSpareCapacity) {
        // As in TCP's slow start. On a long path, the target queue alone allows little growth.
        deliveredBytes = 2 * deliveredBytes;
      }
      // A full window's queue can drop or bunch the probes, so that only prompt ones are reported.
      boolean hasQueue = delayUs > targetDelayUs || (wasFull && maxWaitUs > targetDelayUs);
      if (hasSpareCapacity && !hasQueue) {
        // On a long path, the next probe acknowledges a window later than targetDelayUs, so no
        // sample exceeds the window.
        windowBytes += windowBytes / GROWTH_DIVISOR;
      }
      if (isPaced && hasQueue) {
        growthResumeUs = nowUs + GROWTH_HOLD_US;
      }
      // Without a queue, the sample shows only what was offered.
      windowBytes = Math.max(hasQueue ? MIN_WINDOW_BYTES : windowBytes, deliveredBytes);
      unqueuedWindowBytes = hasQueue ? unqueuedWindowBytes : windowBytes;
      maxWaitUs = 0;
      wasFull = isFull();
      maxDelayUs = 0;
      sampleStartUs = nowUs;
      sampleStartBytes = acknowledgedBytes;
    }
  }

  /** Forgets the probes that left until {@code timeUs}, and returns when the oldest of them did. */
  private long removeProbesUntil(long timeUs) {
    long oldestUs = timeUs;
    for (int index = 0; index < HISTORY_SIZE; index++) {
      if (probeTimesUs[index] != 0 && probeTimesUs[index] <= timeUs) {
        oldestUs = Math.min(oldestUs, probeTimesUs[index]);
        probeTimesUs[index] = 0;
      }
    }
    return oldestUs;
  }
}
