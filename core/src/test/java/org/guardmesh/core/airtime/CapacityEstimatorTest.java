package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CapacityEstimatorTest {
  private static double runForTenSeconds(
      CapacityEstimator estimator, double utilization, double foreignShare, double delayUs) {
    for (int step = 0; step < 100; step++) {
      estimator.update(utilization, foreignShare, delayUs, 100_000);
    }
    return estimator.getCapacity();
  }

  @Test
  void overloadLowersItForLongerThanDelayDoes() {
    CapacityEstimator estimator = new CapacityEstimator();
    estimator.onOverload(0.4);

    assertThat(estimator.getCapacity()).isEqualTo(0.4);
    assertThat(runForTenSeconds(estimator, 0.05, 0, 0))
        .isStrictlyBetween(0.4, CapacityEstimator.INITIAL_UTILIZATION);
    estimator.reset();
    assertThat(estimator.getCapacity()).isEqualTo(CapacityEstimator.INITIAL_UTILIZATION);
  }

  @Test
  void risesOnlyUnderALoadThatProvesIt() {
    CapacityEstimator estimator = new CapacityEstimator();

    assertThat(runForTenSeconds(estimator, 0.05, 0, 0))
        .isEqualTo(CapacityEstimator.INITIAL_UTILIZATION);
    assertThat(runForTenSeconds(estimator, 0.7, 0, 0)).isEqualTo(CapacityEstimator.MAX_UTILIZATION);
  }

  @Test
  void fallsUnderDelayAndRecoversAfterIt() {
    CapacityEstimator estimator = new CapacityEstimator();

    assertThat(runForTenSeconds(estimator, 0.6, 0, 2 * CapacityEstimator.TARGET_DELAY_US))
        .isEqualTo(CapacityEstimator.MIN_UTILIZATION);
    assertThat(runForTenSeconds(estimator, 0.05, 0, 0))
        .isEqualTo(CapacityEstimator.INITIAL_UTILIZATION);
  }

  @Test
  void foreignTrafficLowersIt() {
    assertThat(runForTenSeconds(new CapacityEstimator(), 0.7, 0.9, 0))
        .isLessThan(CapacityEstimator.INITIAL_UTILIZATION);
  }

  @Property(seed = "1", tries = 100)
  void moreDelayNeverGivesMoreCapacity(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    CapacityEstimator fast = new CapacityEstimator();
    CapacityEstimator slow = new CapacityEstimator();

    for (int step = 0; step < 200; step++) {
      double delayUs = random.nextDouble(70_000);
      double elapsedUs = random.nextDouble(100_000, 400_000);
      fast.update(0.7, 0, delayUs, elapsedUs);
      slow.update(0.7, 0, 1.5 * delayUs, elapsedUs);
      assertThat(slow.getCapacity())
          .isBetween(CapacityEstimator.MIN_UTILIZATION, fast.getCapacity());
    }
  }
}
