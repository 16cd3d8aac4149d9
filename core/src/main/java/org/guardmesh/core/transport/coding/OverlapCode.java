package org.guardmesh.core.transport.coding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Extends the {@link ErasureCode} of a chunk over the chunk before it. An <i>overlapping</i> symbol
 * is the chunk's coded symbol plus a coded symbol of the previous chunk, so a receiver's surplus of
 * one chunk makes up its deficit of the other. See journal/design/overlapping-code.md.
 */
public final class OverlapCode {
  /** The previous chunk's parts are the Cauchy matrix's columns from this one on. */
  private static final int FIRST_PREVIOUS_COLUMN = 8;

  /** A lower index is a column of the Cauchy matrix, and has no row in it. */
  public static final int MIN_INDEX = 2 * FIRST_PREVIOUS_COLUMN;

  /** The size of one chunk. */
  public record Shape(int length, int partCount) {
    int getSymbolBytes() {
      return ErasureCode.getSymbolBytes(length, partCount);
    }
  }

  /** The contents of both chunks. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Solution(byte[] previousData, byte[] data) {}

  private final Shape previous;
  private final Shape current;
  private final int symbolBytes;
  private final RandomCode independenceTest;
  private final byte[][] coefficients;
  private final byte[][] payloads;
  private int rank;

  /** Creates a decoder of two consecutive chunks. */
  public OverlapCode(Shape previous, Shape current) {
    this.previous = previous;
    this.current = current;
    symbolBytes = Math.max(previous.getSymbolBytes(), current.getSymbolBytes());
    int partCount = previous.partCount() + current.partCount();
    independenceTest = new RandomCode(partCount);
    coefficients = new byte[partCount][];
    payloads = new byte[partCount][];
  }

  /**
   * Returns {@code payload} plus the previous chunk's term of symbol {@code index}, in {@code size}
   * bytes. Addition is its own inverse, so this both makes an overlapping symbol and undoes it.
   */
  public static byte[] addPreviousTerm(byte[] payload, ErasureCode previous, int index, int size) {
    byte[] term = previous.combine(getPreviousCoefficients(previous.getPartCount(), index));
    byte[] sum = Arrays.copyOf(payload, size);
    for (int offset = 0; offset < Math.min(size, term.length); offset++) {
      sum[offset] ^= term[offset];
    }
    return sum;
  }

  /** Adds a symbol of the previous chunk alone. */
  public void addPrevious(int index, byte[] payload) {
    add(ErasureCode.getCoefficients(previous.partCount(), index), new byte[0], payload);
  }

  /** Adds a symbol of the current chunk. */
  public void addCurrent(int index, boolean isOverlapping, byte[] payload) {
    add(
        isOverlapping ? getPreviousCoefficients(previous.partCount(), index) : new byte[0],
        ErasureCode.getCoefficients(current.partCount(), index),
        payload);
  }

  /** Returns both chunks, or null if too few of the symbols are independent. */
  public @Nullable Solution solve() {
    if (rank < payloads.length) {
      return null;
    }
    byte[] parts = ErasureCode.decode(payloads, coefficients, rank * symbolBytes);
    return new Solution(
        joinParts(parts, 0, previous), joinParts(parts, previous.partCount(), current));
  }

  private void add(byte[] previousFactors, byte[] currentFactors, byte[] payload) {
    byte[] row = Arrays.copyOf(previousFactors, payloads.length);
    System.arraycopy(currentFactors, 0, row, previous.partCount(), currentFactors.length);
    if (independenceTest.add(new RandomCode.Combination(row, payload))) {
      coefficients[rank] = row;
      payloads[rank++] = Arrays.copyOf(payload, symbolBytes);
    }
  }

  private byte[] joinParts(byte[] parts, int firstPart, Shape shape) {
    int size = shape.getSymbolBytes();
    byte[] data = new byte[size * shape.partCount()];
    for (int part = 0; part < shape.partCount(); part++) {
      System.arraycopy(parts, (firstPart + part) * symbolBytes, data, part * size, size);
    }
    return Arrays.copyOf(data, shape.length());
  }

  private static byte[] getPreviousCoefficients(int partCount, int index) {
    int columnCount = FIRST_PREVIOUS_COLUMN + partCount;
    return Arrays.copyOfRange(
        ErasureCode.getCoefficients(columnCount, index), FIRST_PREVIOUS_COLUMN, columnCount);
  }
}
