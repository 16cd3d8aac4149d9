package org.guardmesh.core.transport.coding;

import java.util.Arrays;

/**
 * A systematic Cauchy Reed-Solomon code. Data that is split into k symbols is recovered from any k
 * of its 256 coded symbols, so a receiver can combine what it overhears from several forwarders,
 * and one repair symbol replaces a different loss at each receiver.
 */
public final class ErasureCode {
  /** The number of distinct coded symbols. */
  public static final int INDEX_COUNT = 256;

  private final long[][] rows;
  private final int symbolBytes;

  /** Creates the encoder of {@code data}, split into {@code count} symbols. */
  public ErasureCode(byte[] data, int count) {
    symbolBytes = getSymbolBytes(data.length, count);
    rows = new long[count][];
    Arrays.setAll(
        rows,
        row ->
            GaloisField.toRow(
                Arrays.copyOfRange(data, row * symbolBytes, (row + 1) * symbolBytes)));
  }

  /** Returns the size of each symbol when {@code length} bytes are split into {@code count}. */
  public static int getSymbolBytes(int length, int count) {
    return (length + count - 1) / count;
  }

  /** Returns coded symbol {@code index}. */
  public byte[] encode(int index) {
    return combine(getCoefficients(rows.length, index));
  }

  int getPartCount() {
    return rows.length;
  }

  /** Returns the sum of the parts, each times its coefficient. */
  byte[] combine(byte[] coefficients) {
    int[] factors = GaloisField.toElements(coefficients);
    return GaloisField.toBytes(GaloisField.combine(rows, factors), symbolBytes);
  }

  /**
   * Recovers {@code length} bytes from all k {@code symbols}, whose {@code indexes} are distinct.
   */
  public static byte[] decode(byte[][] symbols, int[] indexes, int length) {
    byte[][] coefficients = new byte[indexes.length][];
    Arrays.setAll(coefficients, row -> getCoefficients(indexes.length, indexes[row]));
    return decode(symbols, coefficients, length);
  }

  /** Recovers {@code length} bytes from k {@code symbols} with independent {@code coefficients}. */
  public static byte[] decode(byte[][] symbols, byte[][] coefficients, int length) {
    int size = symbols[0].length;
    long[][] rows = new long[symbols.length][];
    Arrays.setAll(rows, row -> GaloisField.toRow(symbols[row]));
    int[][] inverse = invert(coefficients);
    byte[] data = new byte[length];
    for (int row = 0; row < rows.length; row++) {
      byte[] part = GaloisField.toBytes(GaloisField.combine(rows, inverse[row]), size);
      System.arraycopy(part, 0, data, row * size, Math.min(size, length - row * size));
    }
    return data;
  }

  /** Returns the factor of each of the {@code count} parts in coded symbol {@code index}. */
  public static byte[] getCoefficients(int count, int index) {
    byte[] row = new byte[count];
    for (int column = 0; column < count; column++) {
      row[column] =
          (byte) (index >= count ? GaloisField.invert(index ^ column) : index == column ? 1 : 0);
    }
    return row;
  }

  /** Inverts the matrix {@code coefficients} by Gauss-Jordan elimination. */
  private static int[][] invert(byte[][] coefficients) {
    int count = coefficients.length;
    int[][] rows = new int[count][];
    for (int row = 0; row < count; row++) {
      rows[row] = Arrays.copyOf(GaloisField.toElements(coefficients[row]), 2 * count);
      rows[row][count + row] = 1;
    }
    for (int column = 0; column < count; column++) {
      int pivotIndex = column;
      while (rows[pivotIndex][column] == 0) {
        pivotIndex++;
      }
      int[] pivot = rows[pivotIndex];
      rows[pivotIndex] = rows[column];
      rows[column] = pivot;
      int scale = GaloisField.invert(pivot[column]);
      Arrays.setAll(pivot, index -> GaloisField.multiply(pivot[index], scale));
      for (int row = 0; row < count; row++) {
        int factor = row == column ? 0 : rows[row][column];
        for (int index = 0; index < pivot.length; index++) {
          rows[row][index] ^= GaloisField.multiply(pivot[index], factor);
        }
      }
    }
    Arrays.setAll(rows, row -> Arrays.copyOfRange(rows[row], count, 2 * count));
    return rows;
  }
}
