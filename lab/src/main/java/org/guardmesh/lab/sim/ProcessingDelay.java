package org.guardmesh.lab.sim;

import org.guardmesh.lab.scenario.Profile;

/**
 * The time from a datagram's arrival until a node sees it: {@code fixedUs}, plus an exponential
 * time with the mean {@code jitterUs}. Each node still sees its datagrams in order.
 */
public record ProcessingDelay(long fixedUs, long jitterUs) {
  public static final long MIN_FIXED_US = 200;

  /** The ideal profile's value. Longer delays emulate slow devices or a distributed run. */
  public static final ProcessingDelay DEFAULT = new ProcessingDelay(MIN_FIXED_US, 0);

  private static final ProcessingDelay FIELD = new ProcessingDelay(500, 1000);

  public ProcessingDelay {
    if (fixedUs < MIN_FIXED_US || jitterUs < 0) {
      throw new IllegalArgumentException(
          "fixedUs " + fixedUs + " or jitterUs " + jitterUs + " is too low");
    }
  }

  public static ProcessingDelay of(Profile profile) {
    return profile == Profile.FIELD ? FIELD : DEFAULT;
  }
}
