package org.guardmesh.node.loop;

/**
 * Rounds the timeout of a distant deadline up to the selector's resolution. Meeting a deadline
 * exactly takes up to four wake-ups instead of one.
 *
 * <p>The distance counts from when the deadline was first seen, because datagrams keep interrupting
 * the wait, and the remaining time of every deadline becomes short.
 */
public final class TimerSlack {
  /** A deadline that was first seen further ahead than this may be late by under 1 ms. */
  private static final long MAX_PRECISE_TIMEOUT_US = 20_000;

  private long distantDeadlineUs = Long.MIN_VALUE;

  /** Returns the timeout to pass to {@link EventLoop#runOnce}. */
  public long getTimeoutUs(long deadlineUs, long nowUs) {
    long timeoutUs = Math.min(deadlineUs - nowUs, EventLoop.MAX_TIMEOUT_US);
    if (timeoutUs > MAX_PRECISE_TIMEOUT_US) {
      distantDeadlineUs = deadlineUs;
    }
    return deadlineUs == distantDeadlineUs && timeoutUs > 0
        ? timeoutUs + Math.floorMod(-timeoutUs, EventLoop.SELECTOR_RESOLUTION_US)
        : timeoutUs;
  }
}
