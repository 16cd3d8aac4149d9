package org.guardmesh.gateway.headset;

import java.util.List;

/** The headset's tones. They equal those of the page, in media/cues.js. */
enum Cue {
  EMERGENCY(180, 0.5, 960, 720, 960, 720, 960, 720),
  ORDER(220, 0.5, 520, 660, 780, 1040),
  ORDER_ENDED(320, 0.5, 1040, 780, 520),
  NOTICE(160, 0.4, 660, 660, 990),
  CALL(80, 0.3, 700, 840, 700, 840),
  CALL_ENDED(200, 0.3, 840, 560),
  KEY_LOST(300, 0.3, 440, 220),
  SENT(250, 0.2, 880),
  GRANTED(50, 0.15, 900, 1200),
  BUSY(130, 0.3, 330, 330, 330),
  PREEMPTED(160, 0.3, 900, 600, 300);

  private static final double DUTY_CYCLE = 0.85;

  private final int toneLength;
  private final double amplitude;

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  private final List<Integer> frequenciesHz;

  Cue(int toneMs, double gain, Integer... frequenciesHz) {
    toneLength = toneMs * AudioDevice.SAMPLE_RATE_HZ / 1_000;
    amplitude = gain * Short.MAX_VALUE;
    this.frequenciesHz = List.of(frequenciesHz);
  }

  /**
   * Adds the samples from {@code startIndex} on to {@code output}, and returns whether more follow.
   */
  boolean addSamples(int startIndex, int[] output) {
    int length = toneLength * frequenciesHz.size();
    for (int index = startIndex; index < Math.min(length, startIndex + output.length); index++) {
      int toneIndex = index % toneLength;
      if (toneIndex < toneLength * DUTY_CYCLE) {
        double cycles =
            (double) toneIndex * frequenciesHz.get(index / toneLength) / AudioDevice.SAMPLE_RATE_HZ;
        double triangle = 4 * Math.abs((cycles + 0.75) % 1 - 0.5) - 1;
        output[index - startIndex] += (int) (amplitude * triangle);
      }
    }
    return startIndex + output.length < length;
  }
}
