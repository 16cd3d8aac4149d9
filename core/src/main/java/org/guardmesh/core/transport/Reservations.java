package org.guardmesh.core.transport;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The feeds that have just started or resumed anywhere in the venue. Their load is in no meter yet,
 * so sources that start together would otherwise all take the same headroom.
 */
final class Reservations {
  /** The meters, and the gradient that carries their figures, show a new feed after this long. */
  private static final long DURATION_US = 1_200_000;

  private static final int CAPACITY = 32;

  private record Reservation(long startUs, boolean isCommandBound) {}

  private final Map<Long, Reservation> reservationsByStream = new LinkedHashMap<>(0);

  void add(long stream, boolean isCommandBound, long nowUs) {
    cancel(stream);
    reservationsByStream.put(stream, new Reservation(nowUs, isCommandBound));
    if (reservationsByStream.size() > CAPACITY) {
      cancel(reservationsByStream.keySet().iterator().next());
    }
  }

  /** Ends the reservation of a feed that has stopped sending. */
  void cancel(long stream) {
    reservationsByStream.remove(stream);
  }

  /** Returns how many feeds' worth of load is reserved and not yet measured. */
  double getCount(long nowUs) {
    return sumReservations(false, nowUs);
  }

  /** Returns the part of {@link #getCount} that loads the paths to command. */
  double getCommandBoundCount(long nowUs) {
    return sumReservations(true, nowUs);
  }

  private double sumReservations(boolean requiresCommandBound, long nowUs) {
    double count = 0;
    for (Reservation reservation : reservationsByStream.values()) {
      if (reservation.isCommandBound() || !requiresCommandBound) {
        count += Math.max(0, 1 - (double) (nowUs - reservation.startUs()) / DURATION_US);
      }
    }
    return count;
  }
}
