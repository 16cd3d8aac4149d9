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

  private final Map<Long, Long> startUsByStream = new LinkedHashMap<>(0);

  void add(long stream, long nowUs) {
    cancel(stream);
    startUsByStream.put(stream, nowUs);
    if (startUsByStream.size() > CAPACITY) {
      cancel(startUsByStream.keySet().iterator().next());
    }
  }

  /** Ends the reservation of a feed that has stopped sending. */
  void cancel(long stream) {
    startUsByStream.remove(stream);
  }

  /** Returns how many feeds' worth of load is reserved and not yet measured. */
  double getCount(long nowUs) {
    double count = 0;
    for (long startUs : startUsByStream.values()) {
      count += Math.max(0, 1 - (double) (nowUs - startUs) / DURATION_US);
    }
    return count;
  }
}
