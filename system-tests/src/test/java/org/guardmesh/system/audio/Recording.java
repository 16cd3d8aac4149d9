package org.guardmesh.system.audio;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.gateway.audio.VoiceDecoder;
import org.guardmesh.node.loop.Daemons;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.console.Waveforms;
import org.junit.jupiter.api.function.Executable;

/** The samples of a live stream, which is mono, 16-bit and big-endian, with their times. */
final class Recording {
  static final int SAMPLE_RATE_HZ = Waveforms.SAMPLE_RATE_HZ;

  private static final int TONE_WINDOW_SAMPLES = SAMPLE_RATE_HZ / 25;

  /** Between the quietest cue, and the third harmonic of the loudest. */
  private static final double MIN_TONE_AMPLITUDE = 0.08;

  private double[] samples = new double[SAMPLE_RATE_HZ];
  private int sampleCount;
  private double startTimeMs = Double.MAX_VALUE;

  Recording(InputStream stream) {
    Daemons.start(
        "recording",
        () -> {
          try (DataInputStream input = new DataInputStream(new BufferedInputStream(stream))) {
            while (true) {
              addSample(input.readShort() / 32_768.0);
            }
          } catch (IOException ended) {
            // The samples so far remain.
          }
        });
  }

  /** Decodes {@code frames}, and joins them without gaps. */
  Recording(List<VoiceFrame> frames) {
    VoiceDecoder decoder = new VoiceDecoder(2 * SAMPLE_RATE_HZ);
    for (VoiceFrame frame : frames) {
      short[] decoded = decoder.decodePacket(frame.payload());
      for (int index = 0; index < decoded.length; index += 2) {
        addSample(decoded[index] / 32_768.0);
      }
    }
  }

  private synchronized void addSample(double sample) {
    if (sampleCount == samples.length) {
      samples = Arrays.copyOf(samples, 2 * sampleCount);
    }
    startTimeMs = Math.min(startTimeMs, System.nanoTime() / 1e6 - getDurationMs(sampleCount));
    samples[sampleCount++] = sample;
  }

  static double getDurationMs(int sampleCount) {
    return sampleCount * 1e3 / SAMPLE_RATE_HZ;
  }

  synchronized double[] getSamples() {
    return Arrays.copyOf(samples, sampleCount);
  }

  synchronized int getSampleCount() {
    return sampleCount;
  }

  /** Returns the time of the first sample, judged by the one that arrived soonest. */
  synchronized double getStartTimeMs() {
    return startTimeMs;
  }

  /** Returns for how long the samples from {@code startIndex} on are not silent. */
  double measureSoundMs(int startIndex) {
    double[] recorded = getSamples();
    int step = SAMPLE_RATE_HZ / 100;
    int soundSampleCount = 0;
    for (int start = startIndex; start + step <= recorded.length; start += step) {
      if (Arrays.stream(recorded, start, start + step).anyMatch(sample -> sample > 0.03)) {
        soundSampleCount += step;
      }
    }
    return getDurationMs(soundSampleCount);
  }

  /** Returns for how long the samples from {@code startIndex} on have a tone of {@code hz}. */
  double measureToneMs(int startIndex, int hz) {
    double[] recorded = getSamples();
    int step = TONE_WINDOW_SAMPLES / 4;
    int toneSampleCount = 0;
    for (int start = startIndex; start + TONE_WINDOW_SAMPLES <= recorded.length; start += step) {
      double real = 0;
      double imaginary = 0;
      for (int index = start; index < start + TONE_WINDOW_SAMPLES; index++) {
        real += recorded[index] * Math.cos(2 * Math.PI * hz * index / SAMPLE_RATE_HZ);
        imaginary += recorded[index] * Math.sin(2 * Math.PI * hz * index / SAMPLE_RATE_HZ);
      }
      if (2 * Math.hypot(real, imaginary) / TONE_WINDOW_SAMPLES > MIN_TONE_AMPLITUDE) {
        toneSampleCount += step;
      }
    }
    return getDurationMs(toneSampleCount);
  }

  /** Runs {@code action}, and waits until a tone of {@code hz} has followed its start. */
  void expectTone(int hz, Executable action) throws Throwable {
    int startIndex = getSampleCount();
    action.execute();
    Waits.waitUntil("a tone of " + hz + " Hz sounds", () -> measureToneMs(startIndex, hz) > 0);
  }
}
