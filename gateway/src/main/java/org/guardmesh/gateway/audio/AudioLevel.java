package org.guardmesh.gateway.audio;

/** Measures the loudness of 16-bit samples. */
public final class AudioLevel {
  private AudioLevel() {}

  /** Returns the RMS level of {@code samples} in dB relative to full scale. */
  public static double measureDbfs(short[] samples) {
    long energy = 0;
    for (short sample : samples) {
      energy += (long) sample * sample;
    }
    return 10 * Math.log10(energy / (Math.max(1, samples.length) * 32_768.0 * 32_768.0));
  }
}
