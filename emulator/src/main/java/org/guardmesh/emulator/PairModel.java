package org.guardmesh.emulator;

/**
 * The random properties of a pair of radios: one-way decoding and body shadowing.
 *
 * <p>Every draw is a hash of the seed, the pair and a time. Each end of a pair can therefore keep
 * its own copy of the shadowing state and advance it only when it transmits, and the copies agree.
 * A state is one long: the time of the next change, shifted left, and a low bit for blocked.
 */
final class PairModel {
  private static final long FOREVER_US = Long.MAX_VALUE >> 1;

  private final long seed;
  private final RadioParameters radio;

  PairModel(RadioParameters radio, long seed) {
    this.radio = radio;
    this.seed = seed;
  }

  /** Returns whether the pair is one-way and does not decode in this direction. */
  boolean isDirectionLost(int sender, int receiver) {
    long key = getKey(sender, receiver);
    return Distributions.hashToUniform(key) < radio.oneWayShare()
        && ((key & 1) == 0) == (sender < receiver);
  }

  /** Returns a shadowing state drawn from the stationary distribution. */
  long drawShadow(int first, int second, long timeUs) {
    if (radio.shadowShare() <= 0 || radio.shadowMs() <= 0) {
      return FOREVER_US << 1;
    }
    if (radio.shadowShare() >= 1) {
      return FOREVER_US << 1 | 1;
    }
    long key = getKey(first, second);
    return drawPeriod(
        key, timeUs, Distributions.hashToUniform(~key + timeUs) < radio.shadowShare());
  }

  long advanceShadow(int first, int second, long state, long timeUs) {
    long current = state;
    while (getChangeUs(current) <= timeUs) {
      current = drawPeriod(getKey(first, second), getChangeUs(current), !isBlocked(current));
    }
    return current;
  }

  static boolean isBlocked(long state) {
    return (state & 1) != 0;
  }

  static long getChangeUs(long state) {
    return state >> 1;
  }

  private long drawPeriod(long key, long startUs, boolean isBlocked) {
    double meanUs = radio.shadowMs() * 1000 * (isBlocked ? 1 : 1 / radio.shadowShare() - 1);
    double uniform = Distributions.hashToUniform(Distributions.hash(key) + startUs);
    double durationUs = Math.min(Distributions.toExponential(uniform, meanUs), FOREVER_US / 2.0);
    return (startUs + 1 + (long) durationUs) << 1 | (isBlocked ? 1 : 0);
  }

  private long getKey(int first, int second) {
    return Distributions.hashPair(seed, first, second);
  }
}
