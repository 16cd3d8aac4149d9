package org.guardmesh.core.transport.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.guardmesh.core.link.Neighbor;
import org.junit.jupiter.api.Test;

class SourceClockTest {
  @Test
  void hasNoBoundWithoutASample() {
    assertThat(new SourceClock().toLocalTimeUs(5)).isEqualTo(Neighbor.UNKNOWN_TIME);
  }

  @Test
  void boundThatHasComeBackThroughAChildIsIgnoredWhileTheParentIsHeard() {
    SourceClock clock = new SourceClock();

    assertThat(clock.acceptDepth(3, 0)).isTrue();
    assertThat(clock.acceptDepth(5, 1_000_000)).isFalse();
    assertThat(clock.acceptDepth(3, 4_000_000)).isTrue();
    assertThat(clock.acceptDepth(5, 8_000_000)).isFalse();
    assertThat(clock.acceptDepth(5, 10_000_000)).isTrue();
  }

  @Property
  void boundIsNeverLaterThanTheTruthAndStaysTight(
      @ForAll @IntRange(min = -200, max = 200) int driftPpm, @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long originUs = random.nextLong(1L << 46);
    SourceClock clock = new SourceClock();
    for (long sourceUs = 2_000_000; sourceUs < 600_000_000; sourceUs += 1_000_000) {
      boolean isQueued = sourceUs % 5_000_000 != 2_000_000;
      long errorUs = 1 + random.nextLong(isQueued ? 3_000_000 : 1_000);
      clock.addSample(sourceUs, originUs + sourceUs + sourceUs * driftPpm / 1_000_000 - errorUs);

      long queriedUs = sourceUs + random.nextLong(-1_500_000, 1_500_000);
      long truthUs = originUs + queriedUs + queriedUs * driftPpm / 1_000_000;
      assertThat(clock.toLocalTimeUs(queriedUs)).isBetween(truthUs - 4_000, truthUs + 1);
    }
  }
}
