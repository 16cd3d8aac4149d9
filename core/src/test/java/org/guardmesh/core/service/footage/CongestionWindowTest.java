package org.guardmesh.core.service.footage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  private final CongestionWindow window = new CongestionWindow();
  private long nowUs;

  private void deliverBlocks(int count, long roundTripUs) {
    for (int index = 0; index < count; index++) {
      nowUs += 10_000;
      window.onDelivery(roundTripUs, nowUs);
    }
  }

  @Test
  void lossesOfOneRoundTripHalveTheWindowOnce() {
    deliverBlocks(30, 20_000);
    window.onLoss(nowUs);
    window.onLoss(nowUs + 10_000);
    assertThat(window.getBlockCount()).isEqualTo(16);
    window.onLoss(nowUs + 30_000);
    assertThat(window.getBlockCount()).isEqualTo(8);
  }

  @Test
  void queueingDelayShrinksTheWindowWithoutLoss() {
    deliverBlocks(30, 20_000);
    deliverBlocks(400, 80_000);
    assertThat(window.getBlockCount()).isEqualTo(1);
  }

  @Test
  void timeoutLeavesOneBlockAndDoubles() {
    deliverBlocks(30, 20_000);
    long timeoutUs = window.getTimeoutUs();
    window.onTimeout(nowUs);
    assertThat(window.getBlockCount()).isEqualTo(1);
    assertThat(window.getTimeoutUs()).isEqualTo(2 * timeoutUs);
  }
}
