package org.guardmesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A bound below its gain would drop receptions, and a loose one would save no time. */
class GainBoundTest {
  private static final int SAMPLE_COUNT = 200_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void shadowingBoundIsAtLeastTheGainAndWithinOneSigmaOnAverage() {
    Shadowing shadowing = new Shadowing(5, 2);

    var slacksDb =
        random
            .longs(SAMPLE_COUNT)
            .mapToDouble(
                hash ->
                    shadowing.boundGainDb(hash, (int) hash) - shadowing.getGainDb(hash, (int) hash))
            .summaryStatistics();

    assertThat(slacksDb.getMin()).isNotNegative();
    assertThat(slacksDb.getAverage()).isLessThan(5);
  }

  @Test
  void fadingBoundIsAtLeastTheGainAndWithinOneDecibelOnAverage() {
    for (double nakagamiM : new double[] {0, 0.5, 1, 3}) {
      Fading fading = new Fading(nakagamiM);

      var slacksDb =
          random
              .longs(SAMPLE_COUNT)
              .mapToDouble(bits -> fading.boundGainDb(bits) - fading.getGainDb(bits))
              .summaryStatistics();

      assertThat(slacksDb.getMin()).isNotNegative();
      assertThat(slacksDb.getAverage()).isLessThan(1);
    }
  }
}
