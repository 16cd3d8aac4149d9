package org.guardmesh.core.service.staff;

import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.platform.CommandClock;

/**
 * A request of this boot. Every device corrects its requests when command's time advances, so their
 * order among each other stays the same.
 *
 * @param monotonicUs when the request was made
 * @param timeMs that instant on the {@link CommandClock} as it was at the last correction
 * @param isConfirmed whether the clock had a reading then
 */
record DatedRequest(Assignment assignment, long monotonicUs, long timeMs, boolean isConfirmed) {
  /** Limits the floods that follow a step of a screen's clock. */
  private static final long MAX_CONFIRMED_AGE_MS = 600_000;

  static DatedRequest create(Assignment assignment, long monotonicUs, CommandClock clock) {
    return new DatedRequest(
        assignment, monotonicUs, clock.toTimeMs(monotonicUs), clock.hasReading());
  }

  /** Returns whether {@code clock} shows that the assignment's version is too low. */
  boolean isDatedTooEarly(CommandClock clock) {
    long correctTimeMs = clock.toTimeMs(monotonicUs);
    return correctTimeMs > Math.max(assignment.version(), timeMs + CommandClock.TOLERANCE_MS);
  }

  boolean isExpired(CommandClock clock) {
    return isConfirmed && getAgeMs(clock) > MAX_CONFIRMED_AGE_MS;
  }

  /**
   * Returns whether {@code version} is of a later request on the same time scale. Its device may be
   * off and unable to correct it, so this request must not overtake it.
   */
  boolean isFollowedBy(long version, CommandClock clock) {
    return isConfirmed
        && version > assignment.version()
        && version <= timeMs + getAgeMs(clock) + CommandClock.TOLERANCE_MS;
  }

  private long getAgeMs(CommandClock clock) {
    return clock.getTimeMs() - clock.toTimeMs(monotonicUs);
  }
}
