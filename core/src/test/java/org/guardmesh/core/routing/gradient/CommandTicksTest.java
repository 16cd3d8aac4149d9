package org.guardmesh.core.routing.gradient;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandTicksTest {
  private final CommandTicks ticks = new CommandTicks();

  @ParameterizedTest
  @ValueSource(ints = {1000, 990})
  void shouldNotTakeALateRemnantOfALostPathForARestart(int remnantTick) {
    receiveTick(1000, 0);

    receiveTick(remnantTick, 4_500_000);
    receiveTick(remnantTick, 4_650_000);
    receiveTick(1000, 4_700_000);

    assertThat(ticks.getAgeUs(4_700_000)).isEqualTo(4_700_000);
  }

  @Test
  void shouldFollowACounterThatRestartedFarBehindAtOnce() {
    receiveTick(1000, 0);

    receiveTick(1, 4_500_000);

    assertThat(ticks.getAgeUs(4_500_000)).isZero();
  }

  @Test
  void shouldFollowAnyCounterOnceEveryRemnantHasTimedOut() {
    receiveTick(20, 0);

    receiveTick(1, 10_500_000);

    assertThat(ticks.getAgeUs(10_500_000)).isZero();
  }

  private void receiveTick(int tick, long nowUs) {
    ticks.onTick(new GradientAdvert(tick, 0, true, 0, 0, 0, 0, 0, 0, 0, 0, Site.COMPLETE), nowUs);
  }
}
