package org.guardmesh.core.transport.cache;

/**
 * The age below which frames are held back, so that they bridge the transfer of a large keyframe.
 * It is zero unless a recent keyframe has stalled the picture.
 */
final class PlayoutDelay {
  /** A stall of this length is not worth any latency. */
  private static final long TOLERATED_STALL_US = 150_000;

  /** A picture that is older than half a second no longer counts as live. */
  private static final long MAX_DELAY_US = 420_000;

  /** Keyframes come in series while viewers join, and are otherwise rare. */
  private static final long HOLD_US = 3_000_000;

  /** Afterwards, playback runs faster by one part in this many until it has caught up. */
  private static final int CATCH_UP_DIVISOR = 5;

  private long delayUs;
  private long holdEndUs;

  /** Records that a keyframe's chunk has arrived {@code stallUs} later than the fastest chunks. */
  void onKeyframeChunk(long stallUs, long nowUs) {
    if (stallUs > TOLERATED_STALL_US) {
      delayUs = Math.max(getUs(nowUs), Math.min(MAX_DELAY_US, stallUs - TOLERATED_STALL_US));
      holdEndUs = nowUs + HOLD_US;
    }
  }

  long getUs(long nowUs) {
    return Math.max(0, delayUs - Math.max(0, nowUs - holdEndUs) / CATCH_UP_DIVISOR);
  }
}
