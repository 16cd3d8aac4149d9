package org.guardmesh.core.link;

/**
 * Infers the share of foreign traffic, on a radio that does not report its busy time, from how long
 * the neighbors' beacons wait for the channel. Beacons are sent at times that are independent of
 * the traffic, so they sample it without bias. The constants are from
 * journal/design/channel-load.md.
 *
 * <p>A real host's scheduling delays a beacon as much as a half-busy channel does. The usual delay
 * is therefore learned as noise, and the noisier the host, the more delay it takes to count. What
 * can be learned is capped, as it may be a jam. The lateness of the node's own timers cannot be, so
 * it counts as noise in full.
 */
final class ForeignLoadEstimator {
  /** The odds of a busy channel are (delay / this value) to the power of {@link #EXPONENT}. */
  private static final double DELAY_SCALE_US = 120;

  private static final double EXPONENT = 1.5;

  /** The mean is taken of log(1 + delay / this value), which limits the effect of outliers. */
  private static final double LOG_SCALE_US = 300;

  /** The weight that old samples keep, so that a channel too busy for beacons never looks idle. */
  private static final double MIN_SAMPLE_COUNT = 8;

  /** The noise follows the delay over this many samples. */
  private static final int NOISE_WINDOW_COUNT = 64;

  /** The noise rises by at most this share a second, so that it does not absorb a jam. */
  private static final double MAX_NOISE_GROWTH = 0.02;

  private static final double MIN_NOISE_US = 1;

  /** A node that boots during a jam learns the jam as noise, so it must still show above this. */
  private static final double MAX_NOISE_US = 60;

  /** The multiples of the noise that are taken off the delay, and added to its scale. */
  private static final double NOISE_MARGIN = 2;

  private static final double NOISE_SCALE = 4;

  /**
   * Mesh frames that collide or are not decoded add about this delay times the mesh share squared.
   */
  private static final double MESH_DELAY_US = 400;

  /** A host may round a longer wait to milliseconds, which says nothing about its load. */
  private static final long MAX_PRECISE_WAIT_US = 2_000;

  private static final int HISTORY_SIZE = 32;

  private final long[] frameEndsUs = new long[HISTORY_SIZE];
  private final int[] frameAirtimesUs = new int[HISTORY_SIZE];
  private int frameCount;
  private double logDelaySum;
  private double sampleCount;
  private double slowLogDelay;
  private int slowSampleCount;
  private double noiseUs = MAX_NOISE_US;
  private long polledUs;
  private double logLateness;

  /** Records a mesh frame that was sent or heard. */
  void onFrame(int airtimeUs, long nowUs) {
    int index = frameCount++ & (HISTORY_SIZE - 1);
    frameEndsUs[index] = nowUs;
    frameAirtimesUs[index] = airtimeUs;
  }

  /** Adds the delay of the last frame, without the mesh frames that it waited for. */
  void onBeacon(long delayUs, long nowUs) {
    long foreignDelayUs = delayUs;
    long queuedUs = nowUs - frameAirtimesUs[(frameCount - 1) & (HISTORY_SIZE - 1)] - delayUs;
    int accessCount = 1;
    for (; accessCount < HISTORY_SIZE; accessCount++) {
      int index = (frameCount - 1 - accessCount) & (HISTORY_SIZE - 1);
      if (frameEndsUs[index] <= queuedUs) {
        break;
      }
      foreignDelayUs -= frameAirtimesUs[index] + Airtime.ACCESS_US;
    }
    double logDelay =
        StrictMath.log1p((double) Math.max(0, foreignDelayUs) / accessCount / LOG_SCALE_US);
    logDelaySum += logDelay;
    sampleCount++;
    slowSampleCount = Math.min(NOISE_WINDOW_COUNT, slowSampleCount + 1);
    slowLogDelay += (logDelay - slowLogDelay) / slowSampleCount;
  }

  /** Adds the lateness of a timer that is due, which only the host can cause. */
  void onPoll(long deadlineUs, long nowUs) {
    if (deadlineUs <= nowUs
        && deadlineUs > polledUs
        && deadlineUs - polledUs < MAX_PRECISE_WAIT_US) {
      logLateness +=
          (StrictMath.log1p((double) (nowUs - deadlineUs) / LOG_SCALE_US) - logLateness)
              / NOISE_WINDOW_COUNT;
    }
    polledUs = nowUs;
  }

  /** Returns the estimate, and then discounts the samples so far by {@code weight}. */
  double sample(double meshShare, double weight, double elapsedUs) {
    double delayUs = toDelayUs(logDelaySum / Math.max(1, sampleCount));
    if (sampleCount > MIN_SAMPLE_COUNT) {
      double retainedShare = Math.max(1 - weight, MIN_SAMPLE_COUNT / sampleCount);
      logDelaySum *= retainedShare;
      sampleCount *= retainedShare;
    }
    double noiseLimitUs =
        slowSampleCount < NOISE_WINDOW_COUNT
            ? MAX_NOISE_US
            : Math.min(MAX_NOISE_US, noiseUs * (1 + MAX_NOISE_GROWTH * elapsedUs / 1e6));
    noiseUs = Math.max(MIN_NOISE_US, Math.min(noiseLimitUs, toDelayUs(slowLogDelay)));
    double hostUs = Math.max(noiseUs, toDelayUs(logLateness));
    double excessUs =
        Math.max(0, delayUs - NOISE_MARGIN * hostUs - MESH_DELAY_US * meshShare * meshShare);
    double odds = StrictMath.pow(excessUs / (DELAY_SCALE_US + NOISE_SCALE * hostUs), EXPONENT);
    return odds / (1 + odds);
  }

  private static double toDelayUs(double logDelay) {
    return LOG_SCALE_US * StrictMath.expm1(logDelay);
  }
}
