package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;

class CongestionMeterTest {
  private static final long NEW_FEED = AirtimeFixture.getLastRank(FlowClass.BASE);
  private static final long NEW_TALKER = AirtimeFixture.getLastRank(FlowClass.VOICE);
  private static final Offset<Double> TOLERANCE = within(0.015);

  private final AirtimeFixture node = new AirtimeFixture();
  private final CongestionMeter meter = node.meter;

  @Test
  void baseLoadLeavesOutEnhancement() {
    node.addTraffic(node.addFlow(FlowClass.BASE, 10), FlowMeter.Usage.ENHANCEMENT, 20);
    node.settle();

    assertThat(meter.getUtilization()).isCloseTo(0.32, TOLERANCE);
    assertThat(meter.getBaseLoad()).isCloseTo(0.12, TOLERANCE);
  }

  @Test
  void briefBurstBarelyMovesTheLoad() {
    node.addFlow(FlowClass.BASE, 60);
    node.runForMs(100);

    assertThat(meter.getUtilization()).isLessThan(0.2);
  }

  @Test
  void foreignTrafficRaisesTheLoadOfTheSameFlows() {
    node.addFlow(FlowClass.BASE, 10);
    node.foreignPercent = 40;
    node.settle();
    assertThat(meter.getBaseLoad()).isCloseTo(0.12 / 0.6, TOLERANCE);
    assertThat(meter.isJammed()).isFalse();

    node.foreignPercent = 75;
    node.settle();

    assertThat(meter.isJammed()).isTrue();
  }

  @Test
  void loadOfTheMeshItselfIsNoJam() {
    node.addFlow(FlowClass.VOICE, 75);
    node.settle();

    assertThat(meter.isJammed()).isFalse();
  }

  @Test
  void headroomIsWhatWouldBeLeftBelowTheLimitWithTheNewFeed() {
    node.addFlows(FlowClass.BASE, 2, 10);
    node.settle();
    assertThat(meter.getHeadroom(NEW_FEED))
        .isBetween(
            Thresholds.VIDEO_LIMIT - 0.23 - CongestionMeter.FEED_LOAD,
            Thresholds.VIDEO_LIMIT - 0.23);

    node.addFlows(FlowClass.BASE, 2, 10);
    node.settle();

    assertThat(meter.getHeadroom(NEW_FEED)).isNegative();
  }

  @Test
  void flowsThatWouldYieldTakeNoHeadroom() {
    node.addFlow(FlowClass.PINNED_BASE, 10);
    node.addFlow(FlowClass.VOICE, 5);
    node.settle();
    double pinnedHeadroom = meter.getHeadroom(AirtimeFixture.getLastRank(FlowClass.PINNED_BASE));
    double voiceHeadroom = meter.getHeadroom(NEW_TALKER);

    node.addTraffic(node.addFlow(FlowClass.BASE, 25), FlowMeter.Usage.ENHANCEMENT, 10);
    node.settle();

    assertThat(meter.getHeadroom(AirtimeFixture.getLastRank(FlowClass.PINNED_BASE)))
        .isCloseTo(pinnedHeadroom, TOLERANCE);
    assertThat(meter.getHeadroom(NEW_TALKER))
        .isCloseTo(voiceHeadroom, TOLERANCE)
        .isCloseTo(Thresholds.VOICE_LIMIT - 0.07 - 0.05, TOLERANCE);
  }

  @Test
  void previewsTakeHeadroomFromFeedsButNotFromTalkers() {
    node.addFlow(FlowClass.VOICE, 5);
    node.addFlow(FlowClass.BASE, 10);
    node.settle();
    double feedHeadroom = meter.getHeadroom(NEW_FEED);
    double voiceHeadroom = meter.getHeadroom(NEW_TALKER);

    node.addFlow(FlowClass.PREVIEW, 10);
    node.settle();

    assertThat(meter.getHeadroom(NEW_FEED)).isCloseTo(feedHeadroom - 0.1, TOLERANCE);
    assertThat(meter.getHeadroom(NEW_TALKER)).isCloseTo(voiceHeadroom, TOLERANCE);
  }

  @Test
  void onlyFeedIsAdmittedUnlessAJamLeavesTooLittleForTheTalkers() {
    FlowMeter talker = node.addFlow(FlowClass.VOICE, 55);
    node.settle();
    assertThat(meter.getHeadroom(NEW_FEED)).isPositive();

    node.stopFlow(talker);
    node.addFlow(FlowClass.VOICE, 10);
    node.foreignPercent = 80;
    node.settle();

    assertThat(meter.getHeadroom(NEW_FEED)).isNegative();
  }

  @Test
  void apparentJamWithoutAnyFlowRefusesNothing() {
    node.foreignPercent = 97;
    node.settle();

    assertThat(meter.getHeadroom(NEW_FEED)).isPositive();
    assertThat(meter.getHeadroom(NEW_TALKER)).isPositive();
  }

  @Test
  void headroomReturnsWithinASecondOfAFeedsEndAndTheFeedIsForgotten() {
    node.addFlow(FlowClass.BASE, 10);
    FlowMeter ending = node.addFlow(FlowClass.BASE, 35);
    node.settle();
    assertThat(meter.getHeadroom(NEW_FEED)).isNegative();

    node.stopFlow(ending);
    node.runForMs(1_000);
    assertThat(meter.getHeadroom(NEW_FEED)).isGreaterThan(Thresholds.RESUME_MARGIN);
    node.settle();

    assertThat(meter.getFlows()).hasSize(1).doesNotContain(ending);
  }

  @Test
  void allowanceShrinksToNothingWithTheNumberOfOlderFeeds() {

    assertThat(getAllowanceAfter(20)).isLessThan(0.001);
    assertThat(IntStream.of(20, 2, 1, 0).mapToDouble(this::getAllowanceAfter))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void feedsOnTheirWayToCommandCountForLessThanTrees() {
    node.addTraffic(node.addFlow(FlowClass.BASE, 0), FlowMeter.Usage.TRANSIT, 30);
    node.settle();

    assertThat(meter.getBaseLoad()).isStrictlyBetween(0.15, meter.getUtilization() - 0.01);
  }

  @Test
  void pinnedFeedHasTheWholeAllowance() {
    assertThat(meter.getAllowance(NEW_FEED)).isLessThan(0.001);
    assertThat(meter.getAllowance(AirtimeFixture.getLastRank(FlowClass.PINNED_BASE)))
        .isEqualTo(Thresholds.MAX_ALLOWANCE);
  }

  private double getAllowanceAfter(int feedCount) {
    node.setOlderFeedCount(feedCount);
    return meter.getAllowance(NEW_FEED);
  }
}
