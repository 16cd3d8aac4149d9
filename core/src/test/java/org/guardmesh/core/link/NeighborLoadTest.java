package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class NeighborLoadTest {

  private final NeighborLoad load = new NeighborLoad();

  @Test
  void shouldSubtractHeardFramesAcrossTheCounterWrap() {
    load.onBeacon(createBeacon(4_190_016), false, 0);
    load.onFrame(14_000);
    load.onBeacon(createBeacon(4_190_016 + 64_000), true, 500_000);
    assertThat(load.getUnheardShare()).isCloseTo(0.1f, within(1e-4f));
  }

  @Test
  void shouldIgnoreAPeriodInWhichTheCounterMayHaveWrapped() {
    load.onBeacon(createBeacon(0), false, 0);
    load.onBeacon(createBeacon(64_000), true, 4_000_000);
    assertThat(load.getUnheardShare()).isZero();
  }

  @Test
  void shouldNotInflateTheShareAfterAnEarlyBeacon() {
    load.onBeacon(createBeacon(0), false, 0);
    load.onBeacon(createBeacon(1280), true, 2000);
    assertThat(load.getUnheardShare()).isCloseTo(0.01f, within(0.001f));
  }

  private static Beacon createBeacon(long sentUs) {
    return Beacon.create(0, 250_000, 0, sentUs, false, 0);
  }
}
