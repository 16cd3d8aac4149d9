package org.guardmesh.emulator;

import java.util.SplittableRandom;

/** Random variates. StrictMath keeps them identical on every platform. */
final class Distributions {
  private Distributions() {}

  /** Returns a variate in [0, 1) that is a pure function of {@code key}: SplitMix64's finalizer. */
  static double hashToUniform(long key) {
    return (hash(key) >>> 11) * 0x1.0p-53;
  }

  static long hash(long key) {
    long bits = (key ^ (key >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  /** Returns a hash that does not depend on the order of {@code first} and {@code second}. */
  static long hashPair(long seed, int first, int second) {
    return hash(seed + ((long) Math.min(first, second) << 32 | Math.max(first, second)));
  }

  static double toExponential(double uniform, double mean) {
    return -mean * StrictMath.log(1 - uniform);
  }

  /** Returns a point that is uniform in the disc of {@code radiusM} around the origin. */
  static Point drawInDisc(SplittableRandom random, double radiusM) {
    double distanceM = radiusM * Math.sqrt(random.nextDouble());
    double angle = 2 * Math.PI * random.nextDouble();
    return new Point(distanceM * StrictMath.cos(angle), distanceM * StrictMath.sin(angle));
  }
}
