package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class DispersionMeterTest {
  private static final int AIRTIME_US = Airtime.getFrameUs(1400);

  /** Returns the mean estimate over bursts of four frames that a host delays, in order. */
  private static double measureSlowdown(int slowdown, int jitterUs, long sendGapUs, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    DispersionMeter meter = new DispersionMeter();
    long arrivalUs = 0;
    double sum = 0;
    for (int sequence = 0; sequence < 4_000; sequence++) {
      long burstUs = sequence / 4 * 200_000L;
      long endUs =
          burstUs
              + (sequence % 4)
                  * Math.max(sendGapUs, (long) slowdown * (AIRTIME_US + Airtime.ACCESS_US));
      arrivalUs =
          Math.max(
              arrivalUs, endUs + 5_000 + (long) (-jitterUs * Math.log(1 - random.nextDouble())));
      meter.onFrame(1, sequence, burstUs + (sequence % 4) * sendGapUs, AIRTIME_US, arrivalUs);
      sum += meter.getSlowdown(arrivalUs);
    }
    return sum / 4_000;
  }

  @Property(seed = "1", tries = 50)
  void measuresTheChannelAndHardlyTheHost(
      @ForAll @IntRange(min = 1, max = 25) int slowdown,
      @ForAll @IntRange(max = 1_000) int jitterUs,
      @ForAll long seed) {
    assertThat(measureSlowdown(slowdown, jitterUs, 1, seed))
        .isBetween(0.95 * slowdown, slowdown + 0.3);
  }

  @Test
  void forgetsAJamWithinASecondOfSparsePairs() {
    DispersionMeter meter = new DispersionMeter();
    long channelUs = (long) AIRTIME_US + Airtime.ACCESS_US;
    for (int pair = 0; pair < 45; pair++) {
      long sentUs = 200_000L * pair;
      int slowdown = pair < 40 ? 25 : 1;
      meter.onFrame(1, 2 * pair, sentUs, AIRTIME_US, sentUs);
      meter.onFrame(1, 2 * pair + 1, sentUs, AIRTIME_US, sentUs + slowdown * channelUs);
    }

    assertThat(meter.getSlowdown(9_000_000)).isBetween(1.0, 2.0);
  }

  @Test
  void ignoresFramesThatTheirSenderHasSpaced() {
    assertThat(measureSlowdown(1, 0, 5_000, 1)).isZero();
  }
}
