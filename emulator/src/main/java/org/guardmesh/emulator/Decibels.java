package org.guardmesh.emulator;

/** Conversions by table, within 0.003 dB. They are fast and identical on every platform. */
final class Decibels {
  private static final int TABLE_BITS = 10;
  private static final int TABLE_SIZE = 1 << TABLE_BITS;
  private static final int MANTISSA_BITS = 23;
  private static final int EXPONENT_BIAS = 127;
  private static final float OCTAVE_DB = (float) (10 * StrictMath.log10(2));
  private static final float STEPS_PER_DB = TABLE_SIZE / OCTAVE_DB;
  private static final float[] MANTISSAS_DB = new float[TABLE_SIZE];

  /** The bits of the floats 2 ^ (index / TABLE_SIZE). */
  private static final int[] POWER_BITS = new int[TABLE_SIZE];

  static {
    for (int index = 0; index < TABLE_SIZE; index++) {
      MANTISSAS_DB[index] = (float) (10 * StrictMath.log10(1 + (double) index / TABLE_SIZE));
      POWER_BITS[index] =
          Float.floatToRawIntBits((float) StrictMath.pow(2, (double) index / TABLE_SIZE));
    }
  }

  private Decibels() {}

  /** Converts a positive power {@code ratio}, or milliwatts to dBm. */
  static float fromRatio(float ratio) {
    return fromFloatBits(Float.floatToRawIntBits(ratio));
  }

  /** Converts the greater of 1 and a non-negative {@code ratio}. */
  static float fromRatioAtLeastOne(float ratio) {
    return fromFloatBits(Math.max(Float.floatToRawIntBits(ratio), EXPONENT_BIAS << MANTISSA_BITS));
  }

  private static float fromFloatBits(int bits) {
    int steps = (bits + (1 << (MANTISSA_BITS - TABLE_BITS - 1))) >> (MANTISSA_BITS - TABLE_BITS);
    return ((steps >> TABLE_BITS) - EXPONENT_BIAS) * OCTAVE_DB
        + MANTISSAS_DB[steps & (TABLE_SIZE - 1)];
  }

  /** Converts {@code decibels}, between -370 and 370, to a power ratio, or dBm to milliwatts. */
  static float toRatio(float decibels) {
    int steps = (int) (decibels * STEPS_PER_DB);
    return Float.intBitsToFloat(
        POWER_BITS[steps & (TABLE_SIZE - 1)] + ((steps >> TABLE_BITS) << MANTISSA_BITS));
  }
}
