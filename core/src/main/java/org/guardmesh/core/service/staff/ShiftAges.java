package org.guardmesh.core.service.staff;

import java.util.HashMap;
import java.util.Map;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.SignIn;
import org.guardmesh.core.platform.CommandClock;
import org.guardmesh.core.platform.NodeContext;

/**
 * Decides whether a sign-in is of the present shift. Command's time never falls, so one screen's
 * wrong date ages every version. A sign-in that this boot saw being made has a measured age too.
 */
final class ShiftAges {
  /** A person whose last sign-in is older starts a new shift, in the zone of the staff list. */
  private static final long MAX_SHIFT_MS = 16 * 3_600_000L;

  /** A sign-in that arrives within this time of its version was made at about its arrival. */
  private static final long MAX_DELAY_MS = 60_000;

  private record Arrival(long version, long monotonicUs, long wallTimeMs) {}

  private final NodeContext context;
  private final CommandClock clock;
  private final Map<Integer, Arrival> arrivalsByDevice = new HashMap<>();

  ShiftAges(NodeContext context, CommandClock clock) {
    this.context = context;
    this.clock = clock;
  }

  /** Records the arrival of {@code assignment} if it is a recent sign-in. */
  void recordArrival(Assignment assignment) {
    if (assignment.body() instanceof SignIn
        && Math.abs(clock.getTimeMs() - assignment.version()) <= MAX_DELAY_MS) {
      arrivalsByDevice.put(
          assignment.deviceId(),
          new Arrival(assignment.version(), context.getNowUs(), context.getHost().getWallTimeMs()));
    }
  }

  /** Returns whether a request at {@code timeMs} may continue the shift of {@code signIn}. */
  boolean isSameShift(Assignment signIn, long timeMs) {
    Arrival arrival = arrivalsByDevice.get(signIn.deviceId());
    return timeMs - signIn.version() < MAX_SHIFT_MS
        || (arrival != null
            && Math.abs(signIn.version() - arrival.version()) <= MAX_DELAY_MS
            && (context.getNowUs() - arrival.monotonicUs()) / 1000 < MAX_SHIFT_MS - MAX_DELAY_MS
            && context.getHost().getWallTimeMs() - arrival.wallTimeMs() < MAX_SHIFT_MS);
  }
}
