package org.guardmesh.emulator;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Each pair's Gauss-Markov shadowing, as a pure function of the seed, the pair and the time.
 *
 * <p>A sum of independent Gauss-Markov processes with one correlation time is such a process too.
 * Each pair therefore reads one precomputed circular trace at four offsets that its hash selects.
 * That needs no state, so both directions of a pair and all replicas of a network agree. The
 * process advances 100 times in each correlation time, and repeats after 655 of them.
 */
final class Shadowing {
  private static final int STEPS_PER_CORRELATION_TIME = 100;
  private static final int TRACE_LENGTH = 1 << Character.SIZE;

  /** The standard deviation of {@link #TRACE}. */
  private static final int TRACE_SIGMA = 4096;

  private static final double MAX_VARIANCE_ERROR = 0.005;
  private static final short[] TRACE = createTrace();

  private final long seed;
  private final float scaleDb;
  private final double stepsPerUs;

  Shadowing(double sigmaDb, double correlationS, long seed) {
    this.seed = seed;
    scaleDb = (float) (sigmaDb / (2 * TRACE_SIGMA));
    stepsPerUs = STEPS_PER_CORRELATION_TIME / (correlationS * 1e6);
  }

  int getStep(long timeUs) {
    return (int) (long) Math.floor(timeUs * stepsPerUs);
  }

  /** Returns a pair's gain at a {@code step} that {@link #getStep} returned. */
  float getGainDb(int first, int second, int step) {
    long offsets = Distributions.hashPair(seed, first, second);
    // The alternating signs cancel the sample mean and skewness of the trace.
    return scaleDb
        * (TRACE[(char) (offsets + step)]
            - TRACE[(char) ((offsets >>> 16) + step)]
            + TRACE[(char) ((offsets >>> 32) + step)]
            - TRACE[(char) ((offsets >>> 48) + step)]);
  }

  /** Draws traces until one has the variance of the process. Scaling would bias the short lags. */
  private static short[] createTrace() {
    SplittableRandom random = new SplittableRandom(1);
    double[] values;
    do {
      values = drawCircularTrace(random);
    } while (Math.abs(computeVariance(values) - 1) > MAX_VARIANCE_ERROR);
    short[] trace = new short[TRACE_LENGTH];
    for (int index = 0; index < TRACE_LENGTH; index++) {
      trace[index] = (short) Math.round(values[index] * TRACE_SIGMA);
    }
    return trace;
  }

  /** Filters the same innovations twice, so that the trace's start continues from its end. */
  private static double[] drawCircularTrace(SplittableRandom random) {
    double correlation = StrictMath.exp(-1.0 / STEPS_PER_CORRELATION_TIME);
    double innovationSigma = Math.sqrt(1 - correlation * correlation);
    double[] innovations = new double[TRACE_LENGTH];
    Arrays.setAll(innovations, index -> innovationSigma * random.nextGaussian());
    double[] values = new double[TRACE_LENGTH];
    double value = 0;
    for (int index = 0; index < 2 * TRACE_LENGTH; index++) {
      value = correlation * value + innovations[index % TRACE_LENGTH];
      values[index % TRACE_LENGTH] = value;
    }
    return values;
  }

  private static double computeVariance(double[] values) {
    double mean = Arrays.stream(values).sum() / values.length;
    return Arrays.stream(values).map(value -> value * value).sum() / values.length - mean * mean;
  }
}
