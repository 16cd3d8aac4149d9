package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RadioSheddingTest {
  /** Five such feeds stay under the overload, and seven exceed it by more than one. */
  private static final int FEED_PERCENT = (int) Math.round(100 * Thresholds.OVERLOAD / 5.8);

  private final AirtimeFixture node = new AirtimeFixture();

  @Test
  void admittedFlowsSurviveALoadAboveTheAdmissionLimit() {
    node.addFlows(FlowClass.BASE, 5, FEED_PERCENT);
    node.settle();

    assertThat(node.meter.getBaseLoad()).isGreaterThan(Thresholds.VIDEO_LIMIT);
    assertThat(node.victims).isEmpty();
  }

  @Test
  void overloadStopsTheNewestFeedsAndNoMoreThanNeeded() {
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, 7, FEED_PERCENT);
    node.runForMs(10_000);

    assertThat(node.victims).containsExactly(feeds.get(6), feeds.get(5));
    assertThat(node.noticedRanks).containsExactly(feeds.get(6).getRank(), feeds.get(5).getRank());
    assertThat(node.airtime.getLevel(feeds.get(6))).isEqualTo(FlowRank.REFUSED_LEVEL);
    assertThat(feeds.get(6).state.cause()).isEqualTo(CongestionSignal.Cause.OVERLOAD);
  }

  @Test
  void pinnedFeedOutlastsOlderRoutineOnes() {
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, 5, FEED_PERCENT);
    node.addFlow(FlowClass.PINNED_BASE, FEED_PERCENT);
    node.runForMs(10_000);

    assertThat(node.victims).containsExactly(feeds.get(4));
  }

  @Test
  void keyframeStopsNothing() {
    node.addFlows(FlowClass.BASE, 4, FEED_PERCENT);
    node.settle();

    FlowMeter burst = node.addFlow(FlowClass.BASE, 55);
    node.runForMs(200);
    node.stopFlow(burst);
    node.settle();

    assertThat(node.victims).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TREE", "TRANSIT"})
  void pathToCommandToleratesMoreLoadThanTrees(FlowMeter.Usage usage) {
    node.addFlows(FlowClass.BASE, 8, 0).forEach(feed -> node.addTraffic(feed, usage, FEED_PERCENT));
    node.settle();

    assertThat(node.victims.isEmpty()).isEqualTo(usage == FlowMeter.Usage.TRANSIT);
  }

  @ParameterizedTest
  @EnumSource(names = {"BASE", "PINNED_BASE"})
  void bestFeedYieldsOnlyToVoiceThatStaysLate(FlowClass flowClass) {
    FlowMeter talker = node.addFlow(FlowClass.VOICE, 20);
    FlowMeter feed = node.addFlow(flowClass, 70);
    node.settle();

    talker.onLateChunk(4);
    node.runForMs(300);
    assertThat(node.victims).isEmpty();

    node.runWithLateChunks(talker, 300);
    assertThat(node.victims).containsExactly(feed);
  }

  @Test
  void pathToCommandLosesItsToleranceOnceChunksAreLate() {
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, 8, 0);
    feeds.forEach(feed -> node.addTraffic(feed, FlowMeter.Usage.TRANSIT, FEED_PERCENT));
    node.settle();

    // Too few for any one feed to count as late.
    for (int count = 0; count < 10; count++) {
      feeds.forEach(feed -> feed.onLateChunk(0.2));
      node.runForMs(100);
    }

    assertThat(node.victims).startsWith(feeds.get(7));
  }

  @Test
  void enhancementStopsNothing() {
    node.addTraffic(
        node.addFlows(FlowClass.BASE, 3, FEED_PERCENT).get(2), FlowMeter.Usage.ENHANCEMENT, 55);
    node.settle();

    assertThat(node.victims).isEmpty();
  }

  @Test
  void previewsAndDistantFeedsAreSparedBecauseStoppingThemWouldNotHelp() {
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, 5, FEED_PERCENT);
    node.addFlow(FlowClass.BASE, 1);
    node.addFlow(FlowClass.PREVIEW, FEED_PERCENT - 1);
    node.runForMs(10_000);

    assertThat(node.victims).containsExactly(feeds.get(4));
  }

  @Test
  void oldestFeedsOfAVenueMayExceedTheOverload() {
    node.setOlderFeedCount(1);
    node.addFlows(FlowClass.BASE, 2, 4 * FEED_PERCENT - 3);
    node.settle();

    assertThat(node.meter.getBaseLoad()).isGreaterThan(Thresholds.OVERLOAD);
    assertThat(node.victims).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void lateChunksStopTheNewestFeedOnlyOnABusyChannel(int feedCount) {
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, feedCount, FEED_PERCENT);
    node.settle();

    node.runWithLateChunks(feeds.get(0), 1_000);

    assertThat(node.victims).isEqualTo(feedCount == 2 ? List.of() : List.of(feeds.get(4)));
  }

  @Test
  void occasionalLateChunkStopsNothing() {
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, 5, FEED_PERCENT);

    for (int count = 0; count < 20; count++) {
      feeds.get(0).onLateChunk(1);
      node.runForMs(1_000);
    }

    assertThat(node.victims).isEmpty();
  }

  @Test
  void onlyFeedYieldsToLateVoiceAtOnceButNotToLoadAlone() {
    FlowMeter talker = node.addFlow(FlowClass.VOICE, 20);
    FlowMeter feed = node.addFlow(FlowClass.BASE, 70);
    node.settle();
    node.runWithLateChunks(feed, 2_000);
    assertThat(node.victims).isEmpty();

    node.runWithLateChunks(talker, 300);

    assertThat(node.victims).containsExactly(feed);
  }

  @Test
  void jamStopsTheFeedBeforeItsPreviewsOrAnyTalker() {
    node.addFlow(FlowClass.VOICE, 4);
    node.addFlow(FlowClass.VOICE, 4);
    FlowMeter feed = node.addFlow(FlowClass.BASE, 12);
    node.addFlow(FlowClass.PREVIEW, 2);
    node.settle();

    node.foreignPercent = 75;
    node.settle();

    assertThat(node.victims).containsExactly(feed);
  }

  @Test
  void previewsUnderAJamYieldToAPinnedFeedBeforeItIsLate() {
    node.addFlow(FlowClass.PINNED_BASE, 10);
    FlowMeter previews = node.addFlow(FlowClass.PREVIEW, 2);
    node.foreignPercent = 82;

    node.runForMs(10_000);

    assertThat(node.victims).containsExactly(previews);
    assertThat(previews.state.isStopped()).isTrue();
  }

  @Test
  void previewsUnderAJamYieldToARoutineFeedOnlyWhileItIsLate() {
    FlowMeter feed = node.addFlow(FlowClass.BASE, 10);
    FlowMeter previews = node.addFlow(FlowClass.PREVIEW, 2);
    node.foreignPercent = 82;
    node.settle();
    assertThat(node.meter.getBaseLoad()).isGreaterThan(Thresholds.OVERLOAD);
    assertThat(node.victims).isEmpty();

    node.runWithLateChunks(feed, 500);
    assertThat(node.victims).containsExactly(previews);
    node.settle();

    assertThat(previews.state.isStopped()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"BASE", "EMERGENCY_BASE"})
  void onlyARoutineFeedYieldsToAPinAboveTheAdmissionLimitUnderAJam(FlowClass flowClass) {
    node.addFlow(FlowClass.PINNED_BASE, 4);
    FlowMeter feed = node.addFlow(flowClass, 4);
    node.foreignPercent = 80;

    node.runForMs(10_000);

    assertThat(node.victims).isEqualTo(flowClass == FlowClass.BASE ? List.of(feed) : List.of());
  }

  @Test
  void evenTheOldestRoutineFeedYieldsToAnEmergencyUnderAJam() {
    node.setOlderFeedCount(1);
    node.addFlow(FlowClass.EMERGENCY_BASE, 7);
    FlowMeter feed = node.addFlow(FlowClass.BASE, 7);
    node.foreignPercent = 78;

    node.settle();

    assertThat(node.victims).startsWith(feed);
  }

  @Test
  void talkersTolerateMoreLoadThanFeedsAndTheNewestStopsFirst() {
    node.addFlows(FlowClass.VOICE, 6, FEED_PERCENT);
    node.settle();
    assertThat(node.victims).isEmpty();

    FlowMeter newest = node.addFlow(FlowClass.VOICE, 30);
    node.settle();

    assertThat(node.victims).containsExactly(newest);
  }

  @Test
  void emergencyVoiceIsNeverStopped() {
    List<FlowMeter> talkers = node.addFlows(FlowClass.EMERGENCY_VOICE, 3, 32);
    node.settle();

    node.runWithLateChunks(talkers.get(0), 2_000);

    assertThat(node.victims).isEmpty();
  }

  @Test
  void neighborsNoticeStopsItsFlowAndDefersAnOwnStep() {
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, 5, FEED_PERCENT);
    FlowMeter distant = node.addFlow(FlowClass.BASE, 1);
    node.settle();

    node.sendNotice(distant);
    node.runWithLateChunks(feeds.get(0), 700);

    assertThat(distant.state.cause()).isEqualTo(CongestionSignal.Cause.REMOTE_LIMIT);
    assertThat(feeds).noneMatch(feed -> feed.state.isStopped());
    assertThat(node.noticedRanks).isEmpty();
  }

  @Test
  void flowStaysStoppedUntilItsSourceCanHaveHeardTheReport() {
    FlowMeter feed = node.addFlow(FlowClass.BASE, 5);
    node.settle();

    node.sendNotice(feed);
    node.runForMs(600);
    assertThat(feed.state.isStopped()).isTrue();
    node.runForMs(1_000);

    assertThat(feed.state.isStopped()).isFalse();
  }

  @Test
  void stoppedFlowResumesOnlyOnceItFits() {
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, 6, FEED_PERCENT);
    node.runForMs(15_000);
    assertThat(feeds.get(5).state.isStopped()).isTrue();

    feeds.subList(0, 4).forEach(node::stopFlow);
    node.runForMs(1_000);

    assertThat(feeds.get(5).state.isStopped()).isFalse();
    assertThat(node.victims).hasSize(1);
  }

  @Test
  void jamIsActedOnWithoutWaitingForItToPersist() {
    node.addFlow(FlowClass.VOICE, 2);
    FlowMeter feed = node.addFlows(FlowClass.BASE, 2, 5).get(1);
    node.foreignPercent = 70;
    node.settle();
    assertThat(node.victims).isEmpty();

    node.foreignPercent = 85;
    for (int count = 0; count < 500 && node.meter.getBaseLoad() <= Thresholds.OVERLOAD; count++) {
      node.runForMs(10);
    }

    assertThat(node.victims).startsWith(feed);
  }

  @Test
  void talkerIsNotStoppedInTheSameStepAsAFeed() {
    node.addFlows(FlowClass.VOICE, 4, 22);
    FlowMeter feed = node.addFlow(FlowClass.BASE, 9);
    FlowMeter talker = node.addFlow(FlowClass.VOICE, 1);
    node.settle();

    node.runWithLateChunks(talker, 500);

    assertThat(node.victims).containsExactly(feed);
  }

  @Test
  void overdueVoicePausesOnlyTheLastFeedsAndNoPreviews() {
    FlowMeter talker = node.addFlow(FlowClass.VOICE, 3);
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, 4, FEED_PERCENT);
    FlowMeter previews = node.addFlow(FlowClass.PREVIEW, 2);
    node.settle();

    node.airtime.onVoiceOverdue(talker);

    assertThat(feeds).map(this::isPaused).containsExactly(false, false, true, true);
    assertThat(List.of(talker, previews)).noneMatch(this::isPaused);
    node.runForMs(100);
    assertThat(feeds).noneMatch(this::isPaused);
  }

  @Test
  void overdueVoiceAmongManyTalkersPausesAFeedOnlyIfHalfOfThemSuffer() {
    List<FlowMeter> talkers = node.addFlows(FlowClass.EMERGENCY_VOICE, 10, 2);
    List<FlowMeter> feeds = node.addFlows(FlowClass.BASE, 2, FEED_PERCENT);
    node.settle();

    talkers.subList(0, 4).forEach(node.airtime::onVoiceOverdue);
    assertThat(feeds).noneMatch(this::isPaused);

    node.airtime.onVoiceOverdue(talkers.get(4));
    assertThat(isPaused(feeds.get(1))).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"EMERGENCY_VOICE", "EMERGENCY_BASE"})
  void feedsYieldAtALowerLoadToSpeechThanToVideo(FlowClass flowClass) {
    node.addFlows(flowClass, 10, 2);
    FlowMeter last = node.addFlows(FlowClass.BASE, 3, FEED_PERCENT).get(2);

    node.settle();

    assertThat(node.victims)
        .isEqualTo(flowClass == FlowClass.EMERGENCY_VOICE ? List.of(last) : List.of());
  }

  @Test
  void feedsYieldAsFastAsTalkersStart() {
    List<FlowMeter> feeds = node.addFlows(FlowClass.EMERGENCY_BASE, 10, 5);
    node.settle();

    for (int count = 0; count < 16; count++) {
      node.addFlow(FlowClass.EMERGENCY_VOICE, 2);
      node.runForMs(150);
      assertThat(node.meter.getRecentUtilization()).isLessThan(Thresholds.VOICE_OVERLOAD - 0.05);
    }

    assertThat(node.victims).startsWith(feeds.get(9), feeds.get(8)).doesNotContain(feeds.get(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void heavySpeechLeavesAToleranceOnlyToTheOldestFeeds(int olderFeedCount) {
    node.setOlderFeedCount(olderFeedCount);
    node.addFlows(FlowClass.EMERGENCY_VOICE, 10, 3);
    FlowMeter last = node.addFlows(FlowClass.BASE, 2, 15).get(1);

    node.settle();

    assertThat(node.victims).isEqualTo(olderFeedCount == 1 ? List.of() : List.of(last));
  }

  private boolean isPaused(Flow flow) {
    return node.airtime.getState(flow).phase() == FlowState.Phase.PAUSED;
  }
}
