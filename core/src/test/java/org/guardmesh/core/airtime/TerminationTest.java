package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TerminationTest {
  private static final long STEP_US = 100_000;
  private static final ChannelState LOADED = new ChannelState(0.6, 0, 50_000);

  private final Termination termination = new Termination();
  private final List<FlowMeter> flows = new ArrayList<>();
  private ChannelState channel = LOADED;
  private long admission = FlowRank.NO_CUTOFF;
  private long nowUs;

  private FlowMeter addFlow(FlowClass flowClass) {
    flows.add(new FlowMeter(FlowRank.create(flowClass, flows.size(), 1), 0));
    return flows.get(flows.size() - 1);
  }

  private void addEstablishedFeeds(int count) {
    IntStream.range(0, count).forEach(index -> addFlow(FlowClass.BASE));
    runSteps(40);
  }

  private long countRunning() {
    return flows.stream().filter(flow -> flow.getRank() < termination.getCutoff()).count();
  }

  private void runSteps(int stepCount, FlowMeter... lateFlows) {
    for (int step = 0; step < stepCount; step++) {
      nowUs += STEP_US;
      Arrays.stream(lateFlows).forEach(FlowMeter::onLateChunk);
      for (FlowMeter flow : flows) {
        if (flow.getRank() < termination.getCutoff()) {
          flow.charge(0, false, 0.05 * STEP_US, nowUs);
        }
        flow.update(termination.getCutoff(), 1, STEP_US, nowUs);
      }
      termination.update(flows, channel, admission, nowUs);
    }
  }

  private int countStepsUntilRise() {
    long cutoff = termination.getCutoff();
    int stepCount = 0;
    for (; termination.getCutoff() == cutoff && stepCount < 1_000; stepCount++) {
      runSteps(1);
    }
    return stepCount;
  }

  @Test
  void delayWithoutLoadIsABrokenLink() {
    channel = new ChannelState(0.05, 0, 100_000);
    addEstablishedFeeds(3);
    runSteps(100, flows.get(0));
    assertThat(countRunning()).isEqualTo(3);
    assertThat(channel.getCongestionDelayUs()).isZero();
    assertThat(LOADED.getCongestionDelayUs()).isPositive();
  }

  @Test
  void lastFeedYieldsToATalkerOnlyUnderAJam() {
    addFlow(FlowClass.VOICE);
    addEstablishedFeeds(1);
    runSteps(50, flows.get(1));
    assertThat(countRunning()).isEqualTo(2);
    channel = new ChannelState(0.6, 0.9, 5_000);
    runSteps(6, flows.get(1));
    assertThat(termination.getCutoff()).isEqualTo(flows.get(1).getRank());
  }

  @Test
  void briefOverloadStopsOnlyTheNewFeed() {
    addEstablishedFeeds(8);
    addFlow(FlowClass.BASE);
    runSteps(8, flows.get(0));
    assertThat(countRunning()).isEqualTo(8);
  }

  @Test
  void persistentOverloadStopsEveryFlowAfterTheLateOne() {
    addEstablishedFeeds(8);
    runSteps(100, flows.get(2));
    assertThat(countRunning()).isEqualTo(3);
  }

  @Test
  void lateChunksOnAQuietChannelStopNothing() {
    channel = new ChannelState(0.2, 0, 5_000);
    addEstablishedFeeds(3);
    runSteps(100, flows.get(0));
    assertThat(termination.getCutoff()).isEqualTo(FlowRank.NO_CUTOFF);
  }

  @Test
  void latePinnedFeedStopsAllRoutineFeedsAtOnce() {
    addEstablishedFeeds(8);
    runSteps(3, addFlow(FlowClass.PINNED_BASE));
    assertThat(countRunning()).isEqualTo(1);
  }

  @Test
  void flowsReturnOneAtATimeAndOnlyThroughAdmission() {
    addEstablishedFeeds(5);
    admission = flows.get(3).getRank();
    termination.onOverload(flows.get(1).getRank(), nowUs);
    countStepsUntilRise();
    assertThat(countRunning()).isEqualTo(2);
    runSteps(300);
    assertThat(countRunning()).isEqualTo(3);
  }

  @Test
  void returnThatOverloadsAgainDelaysTheNext() {
    addEstablishedFeeds(2);
    termination.onOverload(flows.get(1).getRank(), nowUs);
    int firstStepCount = countStepsUntilRise();
    runSteps(5);
    termination.onOverload(flows.get(1).getRank(), nowUs);
    assertThat(countStepsUntilRise()).isBetween(2 * firstStepCount, 100);
  }
}
