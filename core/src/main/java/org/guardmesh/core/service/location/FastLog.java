package org.guardmesh.core.service.location;

/** A logarithm that is as reproducible as {@link StrictMath#log}, and several times faster. */
final class FastLog {
  private static final double LOG_2 = 0.6931471805599453;
  private static final int MANTISSA_BITS = 52;
  private static final long ONE_BITS = Double.doubleToLongBits(1);

  /** Fits a parabola to the binary logarithm between 1 and 2. */
  private static final double CURVATURE = 0.346;

  private FastLog() {}

  /** Returns the natural logarithm of a positive {@code value}, to within 0.006. */
  static double log(double value) {
    long bits = Double.doubleToRawLongBits(value);
    double fraction = Double.longBitsToDouble((bits & (1L << MANTISSA_BITS) - 1) | ONE_BITS) - 1;
    long exponent = (bits - ONE_BITS) >> MANTISSA_BITS;
    return LOG_2 * (exponent + fraction + CURVATURE * fraction * (1 - fraction));
  }
}
