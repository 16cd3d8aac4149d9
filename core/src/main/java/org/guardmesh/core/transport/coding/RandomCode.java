package org.guardmesh.core.transport.coding;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One generation of a random linear code in GF(256). A holder of any rank can make new symbols, so
 * a forwarder need not wait for the whole generation.
 */
public final class RandomCode {
  /** A linear combination of the generation's parts, with one coefficient for each part. */
  public record Combination(byte[] coefficients, byte[] payload) {}

  private final Combination[] combinations;

  /** The coefficients in row echelon form, by the column of each row's leading 1. */
  private final int[][] echelonRows;

  /** The combinations as {@link GaloisField} rows. Most receivers never need them. */
  private final long[][] payloadRows;

  private final long[][] coefficientRows;
  private int rank;

  /** Creates an empty generation of {@code partCount} parts. */
  public RandomCode(int partCount) {
    combinations = new Combination[partCount];
    echelonRows = new int[partCount][];
    payloadRows = new long[partCount][];
    coefficientRows = new long[partCount][];
  }

  /** Creates the complete generation of {@code data}, split into {@code partCount} parts. */
  public static RandomCode createComplete(byte[] data, int partCount) {
    RandomCode code = new RandomCode(partCount);
    ErasureCode parts = new ErasureCode(data, partCount);
    for (int index = 0; index < partCount; index++) {
      code.add(new Combination(ErasureCode.getCoefficients(partCount, index), parts.encode(index)));
    }
    return code;
  }

  /** Stores {@code combination} and returns true if it is independent of those before it. */
  public boolean add(Combination combination) {
    int[] row = GaloisField.toElements(combination.coefficients());
    for (int column = 0; column < row.length; column++) {
      int factor = row[column];
      if (factor != 0 && echelonRows[column] == null) {
        int scale = GaloisField.invert(factor);
        Arrays.setAll(row, index -> GaloisField.multiply(row[index], scale));
        echelonRows[column] = row;
        combinations[rank++] = combination;
        return true;
      }
      for (int index = column; factor != 0 && index < row.length; index++) {
        row[index] ^= GaloisField.multiply(echelonRows[column][index], factor);
      }
    }
    return false;
  }

  /** Returns a random combination of the stored ones, of which there must be at least one. */
  public Combination recode(SplittableRandom random) {
    int[] factors = new int[rank];
    for (int index = 0; index < rank; index++) {
      factors[index] = random.nextInt(1, 256);
      if (payloadRows[index] == null) {
        payloadRows[index] = GaloisField.toRow(combinations[index].payload());
        coefficientRows[index] = GaloisField.toRow(combinations[index].coefficients());
      }
    }
    return new Combination(
        GaloisField.toBytes(GaloisField.combine(coefficientRows, factors), combinations.length),
        GaloisField.toBytes(
            GaloisField.combine(payloadRows, factors), combinations[0].payload().length));
  }
}
