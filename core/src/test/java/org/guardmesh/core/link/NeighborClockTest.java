package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NeighborClockTest {

  private final NeighborClock clock = new NeighborClock();

  @Test
  void shouldKeepTheTightestEchoAndLoosenItWithDrift() {
    clock.onEcho(5_000_000, 1000, 100_000);
    clock.onEcho(5_000_000, 90_000, 100_000);

    assertThat(clock.toLocalTimeUs(5_000_000)).isEqualTo(99_000);
    assertThat(clock.toLocalTimeUs(5_000_000 + 4_096_000)).isEqualTo(99_000 + 4_096_000 - 1000);
  }

  @Test
  void shouldMeasureAccessDelayWithoutTheFramesOwnAirtime() {
    int airtimeUs = Airtime.getFrameUs(44);
    clock.onDatagram(5_000_000, airtimeUs, 100_000);
    assertThat(clock.getAccessDelayUs()).isZero();

    clock.onDatagram(5_001_000, airtimeUs + 400, 101_000 + 400 + 700);
    assertThat(clock.getAccessDelayUs()).isEqualTo(700);
  }
}
