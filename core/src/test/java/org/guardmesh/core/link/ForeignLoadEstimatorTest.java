package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ForeignLoadEstimatorTest {
  @Test
  void shouldBlameTheChannelForLateBeaconsWhenTimersArePunctual() {
    assertThat(estimateForeignShare(1_000, 0)).isGreaterThan(0.6);
  }

  @Test
  void shouldBlameTheHostWhenTimersAreAsLateAsBeacons() {
    assertThat(estimateForeignShare(1_000, 600)).isLessThan(0.05);
  }

  @Test
  void shouldIgnoreTheRoundingOfLongWaits() {
    assertThat(estimateForeignShare(30_000, 600)).isGreaterThan(0.6);
  }

  /** Returns the estimate after 200 timers and 200 beacons that are each 800 us late. */
  private static double estimateForeignShare(long timerWaitUs, long timerLatenessUs) {
    ForeignLoadEstimator estimator = new ForeignLoadEstimator();
    for (long startUs = 50_000; startUs <= 10_000_000; startUs += 50_000) {
      long deadlineUs = startUs + timerWaitUs;
      estimator.onPoll(deadlineUs, startUs);
      estimator.onPoll(deadlineUs, deadlineUs + timerLatenessUs);
      estimator.onFrame(100, startUs + 40_000);
      estimator.onBeacon(800, startUs + 40_000);
    }
    return estimator.sample(0, 0.3, 50_000);
  }
}
