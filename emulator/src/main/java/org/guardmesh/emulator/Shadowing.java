package org.guardmesh.emulator;

import java.util.SplittableRandom;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/**
 * Each pair's Gauss-Markov shadowing, as a pure function of the pair and the time.
 *
 * <p>A sum of independent Gauss-Markov processes with one correlation time is such a process too.
 * Each pair therefore reads one precomputed circular trace at two offsets that its hash selects.
 * That needs no state, so both directions of a pair and all replicas of a network agree. The
 * process advances 100 times in each correlation time, and repeats after 655 of them.
 */
final class Shadowing {
  private static final int STEPS_PER_CORRELATION_TIME = 100;
  private static final int TRACE_LENGTH = 1 << Character.SIZE;

  /** The standard deviation of {@link #TRACE}. */
  private static final int TRACE_SIGMA = 4096;

  private static final short[] TRACE = createTrace();

  private static final int BLOCK_BITS = 5;

  // The extremes of each block of TRACE. They stay in the processor's cache, and TRACE does not.
  private static final short[] BLOCK_MAXIMA = reduceBlocks(Math::max);
  private static final short[] BLOCK_MINIMA = reduceBlocks(Math::min);

  private final float scaleDb;
  private final double stepsPerUs;

  Shadowing(double sigmaDb, double correlationS) {
    scaleDb = (float) (sigmaDb / (Math.sqrt(2) * TRACE_SIGMA));
    stepsPerUs = STEPS_PER_CORRELATION_TIME / (correlationS * 1e6);
  }

  int getStep(long timeUs) {
    return (int) (long) Math.floor(timeUs * stepsPerUs);
  }

  /** Returns the gain at {@code step} of the pair that the high bits of {@code pairHash} select. */
  float getGainDb(long pairHash, int step) {
    // The difference cancels the sample mean and skewness of the trace.
    return scaleDb
        * (TRACE[(char) ((pairHash >>> 48) + step)] - TRACE[(char) ((pairHash >>> 32) + step)]);
  }

  /** Returns an upper bound on {@link #getGainDb} for the same arguments. */
  float boundGainDb(long pairHash, int step) {
    return scaleDb
        * (BLOCK_MAXIMA[(char) ((pairHash >>> 48) + step) >> BLOCK_BITS]
            - BLOCK_MINIMA[(char) ((pairHash >>> 32) + step) >> BLOCK_BITS]);
  }

  private static short[] reduceBlocks(IntBinaryOperator operator) {
    short[] results = new short[TRACE_LENGTH >> BLOCK_BITS];
    for (int block = 0; block < results.length; block++) {
      results[block] =
          (short)
              IntStream.range(block << BLOCK_BITS, (block + 1) << BLOCK_BITS)
                  .map(index -> TRACE[index])
                  .reduce(operator)
                  .orElseThrow();
    }
    return results;
  }

  /**
   * Sums sinusoids with the spectrum of the process and random phases, which gives its exact
   * autocorrelation. That of a filtered random sequence of this length is up to 0.1 off.
   */
  private static short[] createTrace() {
    SplittableRandom random = new SplittableRandom(1);
    double correlation = StrictMath.exp(-1.0 / STEPS_PER_CORRELATION_TIME);
    double square = correlation * correlation;
    double[] real = new double[TRACE_LENGTH];
    double[] imaginary = new double[TRACE_LENGTH];
    for (int frequency = 1; frequency < TRACE_LENGTH / 2; frequency++) {
      double cosine = StrictMath.cos(2 * Math.PI * frequency / TRACE_LENGTH);
      double density = (1 - square) / (1 + square - 2 * correlation * cosine);
      double amplitude = 2 * TRACE_SIGMA * Math.sqrt(density / TRACE_LENGTH);
      double phase = 2 * Math.PI * random.nextDouble();
      int index = Integer.reverse(frequency) >>> Character.SIZE;
      real[index] = amplitude * StrictMath.cos(phase);
      imaginary[index] = amplitude * StrictMath.sin(phase);
    }
    applyInverseFft(real, imaginary);
    short[] trace = new short[TRACE_LENGTH];
    for (int index = 0; index < TRACE_LENGTH; index++) {
      trace[index] = (short) Math.round(real[index]);
    }
    return trace;
  }

  /** Transforms, in place, a spectrum that is in bit-reversed order. */
  private static void applyInverseFft(double[] real, double[] imaginary) {
    for (int half = 1; half < real.length; half *= 2) {
      for (int offset = 0; offset < half; offset++) {
        double cosine = StrictMath.cos(Math.PI * offset / half);
        double sine = StrictMath.sin(Math.PI * offset / half);
        for (int low = offset; low < real.length; low += 2 * half) {
          int high = low + half;
          double rotatedReal = real[high] * cosine - imaginary[high] * sine;
          double rotatedImaginary = real[high] * sine + imaginary[high] * cosine;
          real[high] = real[low] - rotatedReal;
          imaginary[high] = imaginary[low] - rotatedImaginary;
          real[low] += rotatedReal;
          imaginary[low] += rotatedImaginary;
        }
      }
    }
  }
}
