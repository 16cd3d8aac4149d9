package org.guardmesh.core.service.alert.repair;

/**
 * The short timeout of a fetch during a catch-up.
 *
 * <p>Successive hops of a catch-up collide at hidden terminals, so about one round in four loses a
 * datagram. The usual timeout would leave the link idle for longer than the rounds take.
 */
final class CatchUpTimeout {
  private static final long MIN_TIMEOUT_US = 30_000;
  private static final long MAX_TIMEOUT_US = 100_000;
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int NO_ROUND = -1;

  private long timeoutUs = MIN_TIMEOUT_US;
  private int attemptCount = MAX_ATTEMPT_COUNT;
  private int abandonedRound = NO_ROUND;
  private boolean hasLateReply;

  /** Returns whether a catch-up made progress within the last few timeouts. */
  boolean isActive() {
    return attemptCount < MAX_ATTEMPT_COUNT;
  }

  long getTimeoutUs() {
    return Math.min(MAX_TIMEOUT_US, timeoutUs * (1 + attemptCount));
  }

  /** Notes new records in one of several replies to a fetch. */
  void onProgress() {
    attemptCount = 0;
  }

  /** Notes that no record is due. */
  void onIdle() {
    attemptCount = MAX_ATTEMPT_COUNT;
  }

  void onRoundComplete() {
    timeoutUs = Math.max(MIN_TIMEOUT_US, timeoutUs * 7 / 8);
    abandonedRound = NO_ROUND;
  }

  void onTimeout(int round) {
    attemptCount++;
    abandonedRound = round;
    hasLateReply = false;
  }

  /** Returns whether {@code round} timed out here. If so, the peer's queue needs a longer wait. */
  boolean tryAcceptLateReply(int round) {
    if (round == abandonedRound && !hasLateReply) {
      hasLateReply = true;
      timeoutUs = Math.min(MAX_TIMEOUT_US, 2 * timeoutUs);
    }
    return round == abandonedRound;
  }
}
