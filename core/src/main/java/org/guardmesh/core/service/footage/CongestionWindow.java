package org.guardmesh.core.service.footage;

/**
 * Limits the blocks in flight on one path. It halves on loss, and like LEDBAT (RFC 6817) it also
 * shrinks when the round trip grows, so that it yields before queues overflow.
 */
final class CongestionWindow {
  private static final double INITIAL_BLOCK_COUNT = 2;
  private static final double MAX_BLOCK_COUNT = 48;
  private static final long MIN_DELAY_TARGET_US = 25_000;
  private static final long INITIAL_ROUND_TRIP_US = 400_000;
  private static final long TIMEOUT_MARGIN_US = 200_000;
  private static final long MAX_BACKOFF_US = 4_000_000;

  /** A route can get longer, so the least round trip is measured again this often. */
  private static final long BASE_DELAY_LIFETIME_US = 20_000_000;

  private double blockCount = INITIAL_BLOCK_COUNT;
  private double slowStartThreshold = MAX_BLOCK_COUNT;
  private long roundTripUs = INITIAL_ROUND_TRIP_US;
  private long baseDelayUs = Long.MAX_VALUE;
  private long baseDelayExpiryUs;
  private long nextDecreaseUs;

  /** The doubled timeout, which stays until a round trip is measured again (RFC 6298). */
  private long backoffUs;

  int getBlockCount() {
    return (int) blockCount;
  }

  long getTimeoutUs() {
    return Math.max(backoffUs, 2 * roundTripUs + TIMEOUT_MARGIN_US);
  }

  /** Handles a block that arrived {@code sampleUs} after its only request. */
  void onDelivery(long sampleUs, long nowUs) {
    backoffUs = 0;
    roundTripUs = baseDelayUs == Long.MAX_VALUE ? sampleUs : (7 * roundTripUs + sampleUs) / 8;
    if (sampleUs <= baseDelayUs || nowUs >= baseDelayExpiryUs) {
      baseDelayUs = sampleUs;
      baseDelayExpiryUs = nowUs + BASE_DELAY_LIFETIME_US;
    }
    if (roundTripUs - baseDelayUs > Math.max(MIN_DELAY_TARGET_US, baseDelayUs)) {
      decrease(0.875, nowUs);
    } else {
      blockCount =
          Math.min(
              MAX_BLOCK_COUNT, blockCount + (blockCount < slowStartThreshold ? 1 : 1 / blockCount));
    }
  }

  void onLoss(long nowUs) {
    decrease(0.5, nowUs);
  }

  void onTimeout(long nowUs) {
    onLoss(nowUs);
    blockCount = 1;
    backoffUs = Math.min(MAX_BACKOFF_US, 2 * getTimeoutUs());
  }

  private void decrease(double factor, long nowUs) {
    if (nowUs >= nextDecreaseUs) {
      nextDecreaseUs = nowUs + roundTripUs;
      blockCount = Math.max(1, blockCount * factor);
      slowStartThreshold = blockCount;
    }
  }
}
