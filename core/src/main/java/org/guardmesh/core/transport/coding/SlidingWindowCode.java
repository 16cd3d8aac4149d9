package org.guardmesh.core.transport.coding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A systematic random linear code over a sliding window, as in RFC 8681. Each parity symbol
 * combines a range of recent parts, so it repairs a loss in any of several frames. An instance is
 * the decoder.
 */
public final class SlidingWindowCode {
  public static final int MAX_PART_BYTES = 1398;

  /** A parity symbol also codes the parts' lengths. */
  public static final int MAX_PARITY_BYTES = MAX_PART_BYTES + Short.BYTES;

  public static final int MAX_WINDOW_COUNT = 128;

  /** The decoder forgets parts that are this far behind the newest. */
  private static final int HISTORY_COUNT = 2 * MAX_WINDOW_COUNT;

  /** States that {@code row} is the sum of the missing parts, each times its factor. */
  private static final class Equation {
    final TreeMap<Integer, Integer> factorsByIndex = new TreeMap<>();
    long[] row;

    Equation(long[] row) {
      this.row = row;
    }

    /** Subtracts the multiple of {@code other} that removes its first part from this equation. */
    void eliminate(Equation other) {
      Integer factor = factorsByIndex.get(other.factorsByIndex.firstKey());
      if (factor != null) {
        other.factorsByIndex.forEach(
            (index, otherFactor) ->
                factorsByIndex.merge(
                    index,
                    GaloisField.multiply(factor, otherFactor),
                    (left, right) -> left.equals(right) ? null : left ^ right));
        row = GaloisField.combine(new long[][] {row, other.row}, new int[] {1, factor});
      }
    }

    /** Scales the equation so that its first factor is 1. */
    void normalize() {
      int scale = GaloisField.invert(factorsByIndex.firstEntry().getValue());
      factorsByIndex.replaceAll((index, factor) -> GaloisField.multiply(factor, scale));
      row = GaloisField.combine(new long[][] {row}, new int[] {scale});
    }
  }

  /** In reduced row echelon form, by first part. A known part has an equation with one factor. */
  private final TreeMap<Integer, Equation> equations = new TreeMap<>();

  /** Returns the parity symbol {@code seed} of the consecutive {@code parts}. */
  public static byte[] encodeParity(List<byte[]> parts, int seed) {
    long[][] rows = parts.stream().map(SlidingWindowCode::toRow).toArray(long[][]::new);
    int length = parts.stream().mapToInt(part -> part.length).max().orElse(0);
    return GaloisField.toBytes(
        GaloisField.combine(rows, drawFactors(rows.length, seed)), Short.BYTES + length);
  }

  /** Adds the uncoded part {@code index}, and returns the indexes that have become known. */
  public List<Integer> addPart(int index, byte[] part) {
    Equation equation = new Equation(toRow(part));
    equation.factorsByIndex.put(index, 1);
    return add(equation);
  }

  /** Does the same for the parity symbol {@code seed} of {@code count} parts. */
  public List<Integer> addParity(int firstIndex, int count, int seed, byte[] parity) {
    Equation equation = new Equation(GaloisField.toRow(Arrays.copyOf(parity, MAX_PARITY_BYTES)));
    int[] factors = drawFactors(count, seed);
    for (int offset = 0; offset < count; offset++) {
      equation.factorsByIndex.put(firstIndex + offset, factors[offset]);
    }
    return add(equation);
  }

  /** Returns part {@code index}, or null if it is not known. */
  public byte @Nullable [] findPart(int index) {
    Equation equation = equations.get(index);
    if (equation == null || equation.factorsByIndex.size() > 1) {
      return null;
    }
    byte[] bytes = GaloisField.toBytes(equation.row, MAX_PARITY_BYTES);
    int length = Math.min(MAX_PART_BYTES, (bytes[0] & 0xff) << Byte.SIZE | (bytes[1] & 0xff));
    return Arrays.copyOfRange(bytes, Short.BYTES, Short.BYTES + length);
  }

  private List<Integer> add(Equation equation) {
    List<Integer> solvedIndexes = new ArrayList<>();
    int firstIndex = equation.factorsByIndex.firstKey();
    if (!equations.isEmpty() && firstIndex < equations.lastKey() - HISTORY_COUNT) {
      return solvedIndexes;
    }
    equations.tailMap(firstIndex).values().forEach(equation::eliminate);
    if (equation.factorsByIndex.isEmpty()) {
      return solvedIndexes;
    }
    equation.normalize();
    int pivotIndex = equation.factorsByIndex.firstKey();
    for (Map.Entry<Integer, Equation> entry : equations.headMap(pivotIndex).entrySet()) {
      Equation earlier = entry.getValue();
      if (earlier.factorsByIndex.containsKey(pivotIndex)) {
        earlier.eliminate(equation);
        if (earlier.factorsByIndex.size() == 1) {
          solvedIndexes.add(entry.getKey());
        }
      }
    }
    if (equation.factorsByIndex.size() == 1) {
      solvedIndexes.add(pivotIndex);
    }
    equations.put(pivotIndex, equation);
    equations.headMap(equations.lastKey() - HISTORY_COUNT).clear();
    return solvedIndexes;
  }

  private static int[] drawFactors(int count, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] factors = new int[count];
    // Only nextLong has the same algorithm in every Java runtime.
    Arrays.setAll(factors, unused -> 1 + (int) ((random.nextLong() >>> 1) % 255));
    return factors;
  }

  private static long[] toRow(byte[] part) {
    byte[] bytes = new byte[MAX_PARITY_BYTES];
    bytes[0] = (byte) (part.length >> Byte.SIZE);
    bytes[1] = (byte) part.length;
    System.arraycopy(part, 0, bytes, Short.BYTES, part.length);
    return GaloisField.toRow(bytes);
  }
}
