package org.guardmesh.core.service.alert.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SilenceDetectorTest {
  private final SilenceDetector detector = new SilenceDetector();

  @Test
  void countsExpiredNeighborsUntilTheyAreHeardAgain() {
    detector.addSample(50, 50, 0);
    detector.addSample(2, 1, 1_000_000);
    assertThat(detector.getMinNeighborCount(1_000_000)).isEqualTo(45);

    detector.addSample(50, 50, 3_000_000);
    assertThat(detector.isSilent(3_000_000)).isFalse();
  }

  @Test
  void endsAfterAMoveToASparseArea() {
    detector.addSample(50, 50, 0);
    for (long timeUs = 0; timeUs <= 20_000_000; timeUs += 250_000) {
      detector.addSample(2, 2, timeUs);
    }
    assertThat(detector.isSilent(20_000_000)).isFalse();
  }
}
