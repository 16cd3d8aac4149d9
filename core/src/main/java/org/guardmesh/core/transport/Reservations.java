package org.guardmesh.core.transport;

import java.util.Arrays;
import org.guardmesh.core.platform.Timer;

/**
 * The feeds that have just started or resumed anywhere in the venue. Their load is in no meter yet,
 * so sources that start together would otherwise all take the same headroom.
 */
final class Reservations {
  /** The meters, and the gradient that carries their figures, show a new feed after this long. */
  private static final long DURATION_US = 1_200_000;

  private static final int CAPACITY = 32;

  private final long[] startsUs = new long[CAPACITY];
  private int nextIndex;

  Reservations() {
    Arrays.fill(startsUs, Timer.DISTANT_PAST_US);
  }

  void add(long nowUs) {
    startsUs[nextIndex] = nowUs;
    nextIndex = (nextIndex + 1) % CAPACITY;
  }

  /** Returns how many feeds' worth of load is reserved and not yet measured. */
  double getCount(long nowUs) {
    double count = 0;
    for (long startUs : startsUs) {
      count += Math.max(0, 1 - (double) (nowUs - startUs) / DURATION_US);
    }
    return count;
  }
}
