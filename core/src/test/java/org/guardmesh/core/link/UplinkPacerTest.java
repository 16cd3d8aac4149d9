package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UplinkPacerTest {
  private static final long CHOKED_ROUND_TRIP_US = 800_000;

  private final UplinkPacer.SharedState sharedState = new UplinkPacer.SharedState(true);

  private UplinkPacer createPacer(long roundTripUs) {
    UplinkPacer pacer = new UplinkPacer(sharedState, 0);
    pacer.onFeedback(false, roundTripUs, 0);
    return pacer;
  }

  @Test
  void secondCopiesShareOneBudgetThatRefills() {
    UplinkPacer pacer = createPacer(CHOKED_ROUND_TRIP_US);
    int copyCount = 0;
    for (int index = 0; index < 100; index++) {
      copyCount += pacer.reserveCopies(TrafficClass.ALERT, 500, 0);
    }

    assertThat(copyCount).isEqualTo(130);
    assertThat(createPacer(CHOKED_ROUND_TRIP_US).reserveCopies(TrafficClass.ALERT, 500, 0)).isOne();
    assertThat(pacer.reserveCopies(TrafficClass.ALERT, 500, 1_000_000)).isEqualTo(2);
  }

  @Test
  void batchesAlertsOnlyOnAChokedPath() {
    UplinkPacer choked = createPacer(CHOKED_ROUND_TRIP_US);
    UplinkPacer fast = createPacer(50_000);
    choked.onSent(TrafficClass.ALERT, 200, 0);
    fast.onSent(TrafficClass.ALERT, 200, 0);

    assertThat(choked.getWaitUs(TrafficClass.ALERT, 0)).isBetween(1L, 100_000L);
    assertThat(fast.getWaitUs(TrafficClass.ALERT, 0)).isNotPositive();
  }

  @Test
  void guardStopsVideoOnAChokedPathUntilFeedbackResumes() {
    UplinkPacer pacer = new UplinkPacer(new UplinkPacer.SharedState(false), 0);
    pacer.onFeedback(false, CHOKED_ROUND_TRIP_US, 0);
    pacer.onSent(TrafficClass.BASE_VIDEO, 1200, 0);

    assertThat(pacer.getWaitUs(TrafficClass.BASE_VIDEO, 1_000_000)).isNotPositive();
    assertThat(pacer.getWaitUs(TrafficClass.BASE_VIDEO, 2_000_000)).isPositive();
    pacer.onFeedback(false, CHOKED_ROUND_TRIP_US, 2_000_000);
    assertThat(pacer.getWaitUs(TrafficClass.BASE_VIDEO, 2_000_000)).isNotPositive();
  }

  @Test
  void guardStopsVideoOnAFastPathWithoutFeedback() {
    UplinkPacer pacer = new UplinkPacer(new UplinkPacer.SharedState(false), 0);
    pacer.onFeedback(false, 50_000, 0);
    pacer.onSent(TrafficClass.BASE_VIDEO, 1200, 0);

    assertThat(pacer.getWaitUs(TrafficClass.BASE_VIDEO, 1_000_000)).isNotPositive();
    assertThat(pacer.getWaitUs(TrafficClass.BASE_VIDEO, 2_000_000)).isPositive();
  }

  @Test
  void formerlyFastPathYieldsToAlertsOnceItsFeedbackIsOld() {
    UplinkPacer pacer = createPacer(50_000);
    createPacer(CHOKED_ROUND_TRIP_US).onSent(TrafficClass.ALERT, 300, 2_000_000);

    assertThat(pacer.getWaitUs(TrafficClass.BASE_VIDEO, 2_000_000)).isPositive();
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
