package org.guardmesh.core.routing.uplink;

import java.util.Arrays;

/**
 * Detects that a path's round trip has jumped from its baseline and stayed level, as after a
 * handover. A queue builds over many samples, and then keeps rising or drains.
 */
final class RoundTripJump {
  /** A smaller jump is within the queue that base layers tolerate. */
  private static final long MIN_HEIGHT_US = 25_000;

  /** The minimum of this many samples removes most jitter. */
  private static final int FILTER_SIZE = 3;

  /** The level may vary by the height over this. */
  private static final int SPREAD_DIVISOR = 3;

  private final long[] samplesUs = new long[2 * FILTER_SIZE];
  private long previousLevelUs;
  private long minLevelUs;
  private long maxLevelUs;
  private int levelCount;

  /** Records {@code delayUs} on a path whose least delay is {@code baselineUs}. */
  void addSample(long delayUs, long baselineUs) {
    System.arraycopy(samplesUs, 0, samplesUs, 1, samplesUs.length - 1);
    samplesUs[0] = delayUs;
    long levelUs = getFilteredUs(0);
    minLevelUs = Math.min(minLevelUs, levelUs);
    maxLevelUs = Math.max(maxLevelUs, levelUs);
    if (levelCount == 0 || !isJump(baselineUs)) {
      previousLevelUs = getFilteredUs(FILTER_SIZE);
      minLevelUs = levelUs;
      maxLevelUs = levelUs;
      levelCount = 0;
    }
    levelCount = isJump(baselineUs) ? levelCount + 1 : 0;
  }

  /** Records a lost probe. A level with loss is that of a full buffer. */
  void onLoss() {
    if (levelCount > 0) {
      Arrays.fill(samplesUs, minLevelUs);
      levelCount = 0;
    }
  }

  /** Returns for how many filtered samples the new level has lasted, or 0 without a jump. */
  int getLevelCount() {
    return levelCount;
  }

  /** Returns the least delay since the jump. */
  long getLevelUs() {
    return minLevelUs;
  }

  private boolean isJump(long baselineUs) {
    long heightUs = minLevelUs - baselineUs;
    return heightUs >= MIN_HEIGHT_US
        && SPREAD_DIVISOR * (previousLevelUs - baselineUs) <= heightUs
        && SPREAD_DIVISOR * (maxLevelUs - minLevelUs) <= heightUs;
  }

  private long getFilteredUs(int startIndex) {
    long minimumUs = samplesUs[startIndex];
    for (int index = startIndex + 1; index < startIndex + FILTER_SIZE; index++) {
      minimumUs = Math.min(minimumUs, samplesUs[index]);
    }
    return minimumUs;
  }
}
