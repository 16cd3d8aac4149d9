package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VenueFeedsTest {
  private static final long START_US = 1_000_000;
  private static final long NEW_FEED = FlowRank.create(FlowClass.BASE, 9, 9);
  private static final long NEW_EMERGENCY = FlowRank.create(FlowClass.EMERGENCY_BASE, 9, 9);

  private final VenueFeeds feeds = new VenueFeeds();

  @Test
  void startingFeedCountsInFullAndThenFades() {
    announce(FlowClass.BASE, false, true, START_US);

    assertThat(feeds.sumUnmeasured(NEW_FEED, true, START_US)).isEqualTo(1);
    assertThat(feeds.sumUnmeasured(NEW_FEED, true, START_US + 600_000)).isEqualTo(0.5);
    assertThat(feeds.sumUnmeasured(NEW_FEED, true, START_US + 2_000_000)).isZero();
  }

  @Test
  void repeatedAnnouncementRenewsNoReservation() {
    announce(FlowClass.BASE, false, true, START_US);
    announce(FlowClass.BASE, false, true, START_US + 2_000_000);

    assertThat(feeds.sumUnmeasured(NEW_FEED, false, START_US + 2_000_000)).isZero();
  }

  @Test
  void feedForGuardsReservesNothingOnThePath() {
    announce(FlowClass.BASE, false, false, START_US);

    assertThat(feeds.sumUnmeasured(NEW_FEED, false, START_US)).isEqualTo(1);
    assertThat(feeds.sumUnmeasured(NEW_FEED, true, START_US)).isZero();
  }

  @Test
  void suspensionEndsAReservationAndResumptionStartsOne() {
    announce(FlowClass.BASE, false, true, START_US);
    announce(FlowClass.BASE, true, false, START_US);
    assertThat(feeds.sumUnmeasured(NEW_FEED, false, START_US)).isZero();
    assertThat(feeds.countRefusedBefore(NEW_FEED)).isEqualTo(1);

    announce(FlowClass.BASE, false, true, START_US + 5_000_000);
    assertThat(feeds.sumUnmeasured(NEW_FEED, false, START_US + 5_000_000)).isEqualTo(1);
  }

  @Test
  void cameraThatSendsNothingReservesNothing() {
    announce(FlowClass.UNREQUESTED_BASE, false, false, START_US);

    assertThat(feeds.sumUnmeasured(NEW_FEED, false, START_US)).isZero();
    assertThat(feeds.countWatched()).isZero();
  }

  @Test
  void emergencyCountsOtherEmergenciesButNoRoutineFeed() {
    announce(FlowClass.BASE, false, true, START_US);
    assertThat(feeds.sumUnmeasured(NEW_EMERGENCY, true, START_US)).isZero();
    assertThat(feeds.countYieldingTo(NEW_EMERGENCY)).isEqualTo(1);

    announce(FlowClass.EMERGENCY_BASE, false, true, START_US);
    assertThat(feeds.sumUnmeasured(NEW_EMERGENCY, true, START_US)).isEqualTo(1);
    assertThat(feeds.countYieldingTo(NEW_EMERGENCY)).isZero();
  }

  private void announce(FlowClass flowClass, boolean isRefused, boolean isPushed, long nowUs) {
    feeds.update(1, FlowRank.create(flowClass, 1, 1), isRefused, isRefused, isPushed, true, nowUs);
  }
}
