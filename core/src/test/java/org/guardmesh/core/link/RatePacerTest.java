package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RatePacerTest {

  /** With its headers, 10 ms at 800 kbps. */
  private static final int DATAGRAM_BYTES = 972;

  private final RatePacer pacer = new RatePacer(800, 15_000);

  @Test
  void shouldWaitOnlyForWhatExceedsTheBurst() {
    pacer.onSent(TrafficClass.BULK, DATAGRAM_BYTES, 0);
    assertThat(pacer.getWaitUs(TrafficClass.BULK, 0)).isNotPositive();
    pacer.onSent(TrafficClass.BULK, DATAGRAM_BYTES, 0);
    assertThat(pacer.getWaitUs(TrafficClass.BULK, 1000)).isEqualTo(4000);
  }

  @Test
  void shouldApplyANewRateOnlyToQueuedBytes() {
    pacer.onSent(TrafficClass.BULK, DATAGRAM_BYTES, 0);
    pacer.setRateKbps(400);
    assertThat(pacer.getBacklogUs(TrafficClass.BULK, 100, 3000)).isEqualTo(7000 + 2000);
    assertThat(pacer.getBacklogUs(TrafficClass.BULK, 0, 1_000_000)).isZero();
  }
}
