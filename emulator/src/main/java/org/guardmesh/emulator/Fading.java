package org.guardmesh.emulator;

/** Nakagami fading: a gamma-distributed power gain with mean 1, drawn from its quantiles. */
final class Fading {
  private static final int QUANTILE_BITS = 13;
  private static final int BLOCK_INDEX_BITS = 8;

  // The grid on which the density is integrated. It covers every shape from 0.5.
  private static final double MIN_GAIN_DB = -120;
  private static final double STEP_DB = 0.01;
  private static final int STEP_COUNT = 14_000;

  private final float[] quantilesDb = new float[1 << QUANTILE_BITS];

  /** The last, and so the greatest, quantile of each block. */
  private final float[] blockMaximaDb = new float[1 << BLOCK_INDEX_BITS];

  /** Creates the distribution with the shape {@code nakagamiM}; 0 gives a constant 0 dB. */
  Fading(double nakagamiM) {
    if (nakagamiM == 0) {
      return;
    }
    double[] cumulativeWeights = new double[STEP_COUNT];
    double totalWeight = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      double logGain = (MIN_GAIN_DB + step * STEP_DB) * StrictMath.log(10) / 10;
      totalWeight += StrictMath.exp(nakagamiM * (1 + logGain - StrictMath.exp(logGain)));
      cumulativeWeights[step] = totalWeight;
    }
    int step = 0;
    for (int index = 0; index < quantilesDb.length; index++) {
      while (cumulativeWeights[step] < totalWeight * (index + 0.5) / quantilesDb.length) {
        step++;
      }
      quantilesDb[index] = (float) (MIN_GAIN_DB + step * STEP_DB);
      blockMaximaDb[index >> (QUANTILE_BITS - BLOCK_INDEX_BITS)] = quantilesDb[index];
    }
  }

  /** Returns the gain that the high bits of {@code randomBits} select. */
  float getGainDb(long randomBits) {
    return quantilesDb[(int) (randomBits >>> (Long.SIZE - QUANTILE_BITS))];
  }

  /** Returns an upper bound on {@link #getGainDb}, from a table that fits the processor's cache. */
  float boundGainDb(long randomBits) {
    return blockMaximaDb[(int) (randomBits >>> (Long.SIZE - BLOCK_INDEX_BITS))];
  }

  /** Returns the probability of a gain of at least {@code gainDb}. */
  double computeSurvival(double gainDb) {
    int low = 0;
    int high = quantilesDb.length;
    while (low < high) {
      int middle = (low + high) / 2;
      if (quantilesDb[middle] < gainDb) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 1 - (double) low / quantilesDb.length;
  }

  float getMaxGainDb() {
    return quantilesDb[quantilesDb.length - 1];
  }
}
