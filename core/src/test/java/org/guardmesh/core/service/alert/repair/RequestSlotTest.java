package org.guardmesh.core.service.alert.repair;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

final class RequestSlotTest {
  private static final long HOUR_US = 3_600_000_000L;

  private final TestNetwork network = new TestNetwork(1);
  private final RequestSlot slot =
      new RequestSlot(network.addGuards(1).get(0).bootLinkStack().context());

  @Test
  void endsAWaitOnceTheIntervalHasShrunk() {
    assertThat(slot.advanceWait(HOUR_US)).isEqualTo(50_000);
    network.runForMs(50);

    assertThat(slot.advanceWait(HOUR_US)).isEqualTo(50_000);
    assertThat(slot.advanceWait(50_000)).isZero();
    assertThat(slot.advanceWait(50_000)).as("the next wait").isPositive();
  }

  @Test
  void startsANewWaitAfterACancellation() {
    slot.advanceWait(HOUR_US);
    network.runForMs(50);
    slot.cancel();

    assertThat(slot.advanceWait(50_000)).isPositive();
  }
}
