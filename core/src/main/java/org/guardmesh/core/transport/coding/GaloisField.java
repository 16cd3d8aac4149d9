package org.guardmesh.core.transport.coding;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Arithmetic in GF(256) with the polynomial 0x11d, on rows that hold eight elements in each long.
 * Addition is XOR. The row loops have no table look-ups, so the JIT compiler vectorizes them.
 */
final class GaloisField {
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int[] POWERS = new int[255];
  private static final int[] LOGARITHMS = new int[256];

  static {
    for (int exponent = 0, power = 1; exponent < POWERS.length; exponent++) {
      POWERS[exponent] = power;
      LOGARITHMS[power] = exponent;
      power = (int) doubleElements(power);
    }
  }

  private GaloisField() {}

  static int multiply(int left, int right) {
    return left == 0 || right == 0
        ? 0
        : POWERS[(LOGARITHMS[left] + LOGARITHMS[right]) % POWERS.length];
  }

  static int invert(int value) {
    return POWERS[(POWERS.length - LOGARITHMS[value]) % POWERS.length];
  }

  /**
   * Returns the sum of {@code rows}, each times its factor, by Horner's rule on the factors' bits.
   */
  static long[] combine(long[][] rows, int[] factors) {
    long[] sum = new long[rows[0].length];
    int usedBits = 0;
    for (int factor : factors) {
      usedBits |= factor;
    }
    for (int bit = Integer.highestOneBit(usedBits); bit > 0; bit >>= 1) {
      for (int row = 0; row < factors.length; row++) {
        if ((factors[row] & bit) != 0) {
          add(sum, rows[row]);
        }
      }
      if (bit > 1) {
        doubleRow(sum);
      }
    }
    return sum;
  }

  /** Returns {@code bytes} as a row, padded with zeros. */
  static long[] toRow(byte[] bytes) {
    long[] row = new long[(bytes.length + Long.BYTES - 1) / Long.BYTES];
    byte[] padded =
        bytes.length % Long.BYTES == 0 ? bytes : Arrays.copyOf(bytes, row.length * Long.BYTES);
    ByteBuffer.wrap(padded).order(ByteOrder.nativeOrder()).asLongBuffer().get(row);
    return row;
  }

  /** Returns the first {@code length} bytes of {@code row}. */
  static byte[] toBytes(long[] row, int length) {
    byte[] padded = new byte[row.length * Long.BYTES];
    ByteBuffer.wrap(padded).order(ByteOrder.nativeOrder()).asLongBuffer().put(row);
    return length == padded.length ? padded : Arrays.copyOf(padded, length);
  }

  static int[] toElements(byte[] bytes) {
    int[] elements = new int[bytes.length];
    Arrays.setAll(elements, index -> bytes[index] & 0xff);
    return elements;
  }

  private static void add(long[] target, long[] source) {
    for (int index = 0; index < target.length; index++) {
      target[index] ^= source[index];
    }
  }

  private static void doubleRow(long[] row) {
    for (int index = 0; index < row.length; index++) {
      row[index] = doubleElements(row[index]);
    }
  }

  private static long doubleElements(long elements) {
    long high = elements & HIGH_BITS;
    // Each overflow adds 0x1d, which is the high bit shifted right by 3, 4, 5 and 7.
    return ((elements ^ high) << 1) ^ (high >>> 3) ^ (high >>> 4) ^ (high >>> 5) ^ (high >>> 7);
  }
}
