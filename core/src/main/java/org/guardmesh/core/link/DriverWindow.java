package org.guardmesh.core.link;

import java.util.Arrays;
import org.guardmesh.core.platform.Timer;

/**
 * Bounds the frames in a driver that reports no queue length. The neighbors compete for the same
 * channel, so a frame counts as queued for as long as their frames have waited. The window counts
 * frames of all classes, because contention shares a channel by frames, and broadcasts may share
 * one queue. See journal/bugs/alerts/outage-1-late-alerts-after-a-power-loss.md.
 */
final class DriverWindow {
  private static final int MEDIA_FRAME_COUNT = 4;

  /** Other traffic cannot close the window of alerts. */
  private static final int ALERT_FRAME_COUNT = 6;

  /** A busy host, or access to a jammed channel, explains this much delay without a queue. */
  private static final double ACCESS_ALLOWANCE_US = 20_000;

  /** The mean is taken of log(1 + delay / this value), which limits the effect of outliers. */
  private static final double LOG_SCALE_US = 50_000;

  private static final double LOG_ALLOWANCE = StrictMath.log1p(ACCESS_ALLOWANCE_US / LOG_SCALE_US);

  /** The mean follows time and not frames, because the most exposed node receives the fewest. */
  private static final double TIME_CONSTANT_US = 50_000;

  private static final double MAX_GAIN = 0.3;

  private final long[] sentTimesUs = new long[ALERT_FRAME_COUNT];
  private int nextIndex;
  private double logDelay;
  private long heardUs = Timer.DISTANT_PAST_US;

  DriverWindow() {
    Arrays.fill(sentTimesUs, Timer.DISTANT_PAST_US);
  }

  /** Records a neighbor's frame that was {@code delayUs} slower than that neighbor's fastest. */
  void onHeard(long delayUs, long nowUs) {
    double ratio = (double) Math.max(0, delayUs) / LOG_SCALE_US;
    // Nearly all ratios are so small that the logarithm would only cost CPU time.
    double sample = ratio < 0.1 ? ratio : StrictMath.log1p(ratio);
    double gain = Math.min(MAX_GAIN, (double) Math.max(0, nowUs - heardUs) / TIME_CONSTANT_US);
    logDelay += gain * (sample - logDelay);
    heardUs = nowUs;
  }

  /** Beacons have their own budget, and links die if they starve. */
  void onSent(TrafficClass trafficClass, long nowUs) {
    if (trafficClass != TrafficClass.BEACON) {
      sentTimesUs[nextIndex] = nowUs;
      nextIndex = (nextIndex + 1) % sentTimesUs.length;
    }
  }

  /** Returns how long a frame of {@code trafficClass} must wait for room in the window. */
  long getWaitUs(TrafficClass trafficClass, long nowUs) {
    if (logDelay <= LOG_ALLOWANCE || trafficClass == TrafficClass.BEACON) {
      return 0;
    }
    int frameCount = trafficClass == TrafficClass.ALERT ? ALERT_FRAME_COUNT : MEDIA_FRAME_COUNT;
    long oldestUs = sentTimesUs[Math.floorMod(nextIndex - frameCount, sentTimesUs.length)];
    long queuedUs = (long) (LOG_SCALE_US * StrictMath.expm1(logDelay) - ACCESS_ALLOWANCE_US);
    return Math.max(0, oldestUs + queuedUs - nowUs);
  }
}
