package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UplinkPacerTest {
  private static final long CHOKED_ROUND_TRIP_US = 800_000;

  private final UplinkPacer.AlertPriority alertPriority = new UplinkPacer.AlertPriority();

  private UplinkPacer createPacer(long roundTripUs) {
    UplinkPacer pacer = new UplinkPacer(alertPriority, 0);
    pacer.onFeedback(false, roundTripUs, 0);
    return pacer;
  }

  @Test
  void alertToOnePeerHoldsMediaOnEveryChokedPathForARoundTrip() {
    UplinkPacer choked = createPacer(CHOKED_ROUND_TRIP_US);
    UplinkPacer fast = createPacer(50_000);

    createPacer(CHOKED_ROUND_TRIP_US).onSent(TrafficClass.ALERT, 300, 0);

    assertThat(choked.getWaitUs(TrafficClass.BASE_VIDEO, 0)).isEqualTo(CHOKED_ROUND_TRIP_US);
    assertThat(choked.getWaitUs(TrafficClass.ALERT, 0)).isNotPositive();
    assertThat(fast.getWaitUs(TrafficClass.BASE_VIDEO, 0)).isNotPositive();
    assertThat(choked.getWaitUs(TrafficClass.BASE_VIDEO, CHOKED_ROUND_TRIP_US)).isNotPositive();
  }
}
