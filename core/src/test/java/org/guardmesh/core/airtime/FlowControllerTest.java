package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlowControllerTest {
  private static final double AMPLE_HEADROOM = 0.3;
  private static final long STEP_US = 10_000;

  private double headroom;
  private int waitingCount;
  private final Flow flow = new Flow(FlowRank.create(FlowClass.BASE, 1, 1));
  private final FlowController controller =
      new FlowController(
          new Bottleneck() {
            @Override
            public double getHeadroom(long rank) {
              return headroom;
            }

            @Override
            public int countWaitingBefore(long rank) {
              return waitingCount;
            }
          },
          Thresholds.SOURCE);
  private long nowUs = 1_000_000;

  @Test
  void firstDecisionFollowsTheHeadroomAtOnce() {
    assertThat(flow.state).isEqualTo(FlowState.PENDING);

    request(0, 5, nowUs);
    assertThat(flow.state).isEqualTo(FlowState.ADMITTED);

    controller.release(flow);
    request(-0.001, 0, nowUs);
    assertThat(flow.state.cause()).isEqualTo(CongestionSignal.Cause.NO_HEADROOM);
  }

  @Test
  void thresholdsAreOrdered() {
    assertThat(
            List.of(
                Thresholds.PAUSE_LOAD,
                Thresholds.VIDEO_LIMIT,
                Thresholds.LATE_LOAD,
                Thresholds.VOICE_LIMIT,
                Thresholds.VIDEO_LIMIT + Thresholds.RETRY_TOLERANCE,
                Thresholds.OVERLOAD,
                Thresholds.VOICE_OVERLOAD))
        .isSorted();
  }

  @Test
  void pauseThatIsExtendedBeyondTheAgeOfVideoBecomesAStopUntilItsEnd() {
    CongestionSignal signal = CongestionSignal.createForAlerts(FlowClass.PINNED_BASE, 500_000);

    controller.onSignal(signal, nowUs);
    assertThat(controller.getState(flow, nowUs).getPauseEndUs()).isEqualTo(nowUs + 500_000);

    controller.onSignal(signal, nowUs + 400_000);
    assertThat(controller.getState(flow, nowUs + 400_000))
        .isEqualTo(new FlowState(FlowState.Phase.STOPPED, signal.cause(), nowUs + 900_000));
    assertThat(controller.getState(flow, nowUs + 900_000)).isEqualTo(FlowState.PENDING);
  }

  @Test
  void admittedFlowKeepsItsReservationWithoutHeadroom() {
    request(0, 0, nowUs);

    request(-1, 0, nowUs + 10_000_000);

    assertThat(flow.state.isAdmitted()).isTrue();
  }

  @Test
  void refusedFlowResumesWithinASecondOfThereBeingRoomAndAfterBetterOnes() {
    List<Long> delaysUs = new ArrayList<>();
    for (int position : List.of(0, 1, 2, 50)) {
      controller.release(flow);
      request(-1, 0, nowUs);
      delaysUs.add(measureResumeDelayUs(position));
    }

    assertThat(delaysUs)
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(delayUs -> delayUs > 50_000 && delayUs <= 1_000_000);
  }

  @Test
  void refusedFlowNeedsMoreThanJustEnoughRoom() {
    request(-1, 0, nowUs);

    request(0.01, 0, nowUs);
    request(0.01, 0, nowUs + 10_000_000);

    assertThat(flow.state.isStopped()).isTrue();
  }

  @Test
  void terminatedFlowReturnsOnceAtALoadThatWouldRefuseANewOne() {
    request(0, 0, nowUs);
    List<Boolean> admissions = new ArrayList<>();

    for (int count = 0; count < 2; count++) {
      controller.onRemoteLimit(flow, nowUs);
      nowUs += 2_000_000;
      request(-0.05, 0, nowUs);
      nowUs += 1_000_000;
      request(-0.05, 0, nowUs);
      admissions.add(flow.state.isAdmitted());
    }

    assertThat(admissions).containsExactly(true, false);
  }

  @Test
  void terminatedFlowWaitsForFullHeadroomInALastingOverload() {
    controller.onRemoteLimit(flow, nowUs);

    request(0, 2, nowUs + 1_000_000);
    request(0, 2, nowUs + 3_000_000);

    assertThat(flow.state.isStopped()).isTrue();
  }

  @Test
  void briefDipsOfTheLoadResumeNothing() {
    request(-1, 0, nowUs);

    for (int step = 0; step < 500; step++) {
      request(step % 5 == 0 ? -1 : AMPLE_HEADROOM, 0, nowUs + step * STEP_US);
    }

    assertThat(flow.state.isStopped()).isTrue();
  }

  @Test
  void holdDoublesWhileTerminationsRecurAndIsBounded() {
    request(0, 0, nowUs);

    List<Long> holdsUs = IntStream.range(0, 8).mapToObj(count -> measureHoldUs()).toList();

    assertThat(holdsUs.get(0)).isBetween(500_000L, 1_000_000L);
    assertThat(holdsUs.get(1)).isEqualTo(2 * holdsUs.get(0));
    assertThat(holdsUs.get(7)).isEqualTo(holdsUs.get(6)).isLessThanOrEqualTo(10_000_000);
  }

  @Test
  void longServiceResetsTheHold() {
    request(0, 0, nowUs);
    long firstHoldUs = measureHoldUs();
    measureHoldUs();

    nowUs += 30_000_000;

    assertThat(measureHoldUs()).isEqualTo(firstHoldUs);
  }

  @Test
  void repeatedReportsDoNotExtendTheHold() {
    request(0, 0, nowUs);
    controller.onRemoteLimit(flow, nowUs);
    nowUs += 900_000;

    assertThat(measureHoldUs()).isLessThan(500_000);
  }

  @Test
  void releasedFlowIsDecidedAnewDespiteItsHold() {
    controller.onRemoteLimit(flow, nowUs);

    controller.release(flow);
    request(0, 0, nowUs);

    assertThat(flow.state.isAdmitted()).isTrue();
  }

  private long measureHoldUs() {
    controller.onRemoteLimit(flow, nowUs);
    return measureResumeDelayUs(0);
  }

  private long measureResumeDelayUs(int waitingCount) {
    long startUs = nowUs;
    request(AMPLE_HEADROOM, waitingCount, nowUs);
    while (!flow.state.isAdmitted() && nowUs - startUs < 60_000_000) {
      nowUs += STEP_US;
      request(AMPLE_HEADROOM, waitingCount, nowUs);
    }
    return nowUs - startUs;
  }

  private void request(double headroom, int waitingCount, long timeUs) {
    this.headroom = headroom;
    this.waitingCount = waitingCount;
    controller.requestAdmission(flow, timeUs);
  }
}
