package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class BootCrowdEstimatorTest {
  private final BootCrowdEstimator estimator = new BootCrowdEstimator(0);

  @Test
  void estimatesMostOfACrowdFromATenthOfIt() {
    int heardCount = hearRandomBeacons(280, 30, true);

    assertThat(estimator.estimateCount(heardCount, 1_000_000)).isBetween(100, 300);
    assertThat(estimator.estimateCount(heardCount, 5_000_000)).isEqualTo(heardCount);
  }

  @Test
  void addsNothingOnceTheSendersRepeat() {
    int heardCount = hearRandomBeacons(10, 100, true);

    assertThat(estimator.estimateCount(heardCount, 1_000_000)).isEqualTo(10);
  }

  @Test
  void addsNothingAmongSettledNeighbors() {
    int heardCount = hearRandomBeacons(280, 30, false);

    assertThat(estimator.estimateCount(heardCount, 1_000_000)).isEqualTo(heardCount);
  }

  /** Returns the number of distinct senders. */
  private int hearRandomBeacons(int deviceCount, int beaconCount, boolean isUnsettled) {
    SplittableRandom random = new SplittableRandom(1);
    Beacon beacon = Beacon.create(1, 250_000, 0, 0, isUnsettled, 0);
    BitSet heardIds = new BitSet();
    for (int index = 0; index < beaconCount; index++) {
      int senderId = random.nextInt(deviceCount);
      estimator.onBeacon(beacon, !heardIds.get(senderId));
      heardIds.set(senderId);
    }
    return heardIds.cardinality();
  }
}
