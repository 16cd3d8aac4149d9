package org.guardmesh.core.transport.coding;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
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
    byte[] buffer = createBuffer(symbolBytes);
    for (int row = 0; row < count; row++) {
      int length = Math.min(symbolBytes, data.length - row * symbolBytes);
      System.arraycopy(data, row * symbolBytes, buffer, 0, length);
      Arrays.fill(buffer, length, buffer.length, (byte) 0);
      rows[row] = toRow(buffer);
    }
  }

  /** Returns the size of each symbol when {@code length} bytes are split into {@code count}. */
  public static int getSymbolBytes(int length, int count) {
    return (length + count - 1) / count;
  }

  /** Returns coded symbol {@code index}. */
  public byte[] encode(int index) {
    byte[] buffer = createBuffer(symbolBytes);
    viewAsRow(buffer).put(GaloisField.combine(rows, getGeneratorRow(rows.length, index)));
    return Arrays.copyOf(buffer, symbolBytes);
  }

  /**
   * Recovers {@code length} bytes from all k {@code symbols}, whose {@code indexes} are distinct.
   */
  public static byte[] decode(byte[][] symbols, int[] indexes, int length) {
    int size = symbols[0].length;
    byte[] buffer = createBuffer(size);
    long[][] rows = new long[symbols.length][];
    for (int row = 0; row < rows.length; row++) {
      System.arraycopy(symbols[row], 0, buffer, 0, size);
      rows[row] = toRow(buffer);
    }
    int[][] inverse = invertGeneratorRows(indexes);
    byte[] data = new byte[length];
    for (int row = 0; row < rows.length; row++) {
      viewAsRow(buffer).put(GaloisField.combine(rows, inverse[row]));
      System.arraycopy(buffer, 0, data, row * size, Math.min(size, length - row * size));
    }
    return data;
  }

  private static byte[] createBuffer(int size) {
    return new byte[(size + Long.BYTES - 1) / Long.BYTES * Long.BYTES];
  }

  private static LongBuffer viewAsRow(byte[] buffer) {
    return ByteBuffer.wrap(buffer).order(ByteOrder.nativeOrder()).asLongBuffer();
  }

  private static long[] toRow(byte[] buffer) {
    long[] row = new long[buffer.length / Long.BYTES];
    viewAsRow(buffer).get(row);
    return row;
  }

  private static int[] getGeneratorRow(int count, int index) {
    int[] row = new int[count];
    for (int column = 0; column < count; column++) {
      row[column] = index >= count ? GaloisField.invert(index ^ column) : index == column ? 1 : 0;
    }
    return row;
  }

  /** Inverts the matrix of the generator rows {@code indexes} by Gauss-Jordan elimination. */
  private static int[][] invertGeneratorRows(int[] indexes) {
    int count = indexes.length;
    int[][] rows = new int[count][];
    for (int row = 0; row < count; row++) {
      rows[row] = Arrays.copyOf(getGeneratorRow(count, indexes[row]), 2 * count);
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
