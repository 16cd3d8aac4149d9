package org.guardmesh.system.console;

/** Finds where pieces of one recording occur in another, by normalized cross-correlation. */
public final class Waveforms {
  public static final int SAMPLE_RATE_HZ = 4000;
  public static final int WINDOW_SAMPLES = SAMPLE_RATE_HZ / 4;

  private static final double MIN_CORRELATION = 0.7;
  private static final double MIN_RMS = 0.01;

  private Waveforms() {}

  /**
   * Counts the quarter seconds of {@code heard} that are not silent and occur in {@code spoken}.
   */
  static int countMatches(double[] spoken, double[] heard) {
    int matchCount = 0;
    for (int start = 0; start + WINDOW_SAMPLES <= heard.length; start += WINDOW_SAMPLES) {
      matchCount += findWindow(spoken, 0, spoken.length, heard, start) >= 0 ? 1 : 0;
    }
    return matchCount;
  }

  /**
   * Returns the index from {@code from} to {@code to} at which {@code spoken} best matches the
   * window of {@code heard} at {@code start}, or -1.
   */
  public static int findWindow(double[] spoken, int from, int to, double[] heard, int start) {
    double minEnergy = MIN_RMS * MIN_RMS * WINDOW_SAMPLES;
    double heardEnergy = multiplyWindows(heard, start, heard, start);
    int bestIndex = -1;
    double bestCorrelation = MIN_CORRELATION;
    for (int index = from; heardEnergy > minEnergy && index + WINDOW_SAMPLES <= to; index++) {
      double spokenEnergy = Math.max(minEnergy, multiplyWindows(spoken, index, spoken, index));
      double correlation =
          multiplyWindows(spoken, index, heard, start) / Math.sqrt(spokenEnergy * heardEnergy);
      if (correlation > bestCorrelation) {
        bestCorrelation = correlation;
        bestIndex = index;
      }
    }
    return bestIndex;
  }

  private static double multiplyWindows(double[] a, int aStart, double[] b, int bStart) {
    double sum = 0;
    for (int offset = 0; offset < WINDOW_SAMPLES; offset++) {
      sum += a[aStart + offset] * b[bStart + offset];
    }
    return sum;
  }
}
