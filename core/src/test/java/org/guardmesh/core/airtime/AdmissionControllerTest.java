package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final double AMPLE_HEADROOM = 0.3;
  private static final long STEP_US = 10_000;

  private final AdmissionController controller = new AdmissionController();
  private long nowUs = 1_000_000;

  @Test
  void firstDecisionFollowsTheHeadroomAtOnce() {
    AdmissionController other = new AdmissionController();
    assertThat(controller.isAdmitted() || controller.isRefused()).isFalse();

    controller.update(0, 5, nowUs);
    other.update(-0.001, 0, nowUs);

    assertThat(controller.isAdmitted()).isTrue();
    assertThat(other.isRefused()).isTrue();
  }

  @Test
  void admittedFlowKeepsItsReservationWithoutHeadroom() {
    controller.update(0, 0, nowUs);

    controller.update(-1, 0, nowUs + 10_000_000);

    assertThat(controller.isAdmitted()).isTrue();
  }

  @Test
  void refusedFlowResumesWithinASecondOfThereBeingRoomAndAfterBetterOnes() {
    List<Long> delaysUs = new ArrayList<>();
    for (int waitingCount : List.of(0, 1, 2, 50)) {
      controller.release();
      controller.update(-1, 0, nowUs);
      delaysUs.add(measureResumeDelayUs(waitingCount));
    }

    assertThat(delaysUs)
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(delayUs -> delayUs > 50_000 && delayUs <= 1_000_000);
  }

  @Test
  void refusedFlowNeedsMoreThanJustEnoughRoom() {
    controller.update(-1, 0, nowUs);

    controller.update(0.01, 0, nowUs);
    controller.update(0.01, 0, nowUs + 10_000_000);

    assertThat(controller.isRefused()).isTrue();
  }

  @Test
  void terminatedFlowReturnsOnceAtALoadThatWouldRefuseANewOne() {
    controller.update(0, 0, nowUs);
    List<Boolean> admissions = new ArrayList<>();

    for (int count = 0; count < 2; count++) {
      controller.terminate(nowUs);
      controller.update(-0.05, 0, nowUs);
      nowUs += 3_000_000;
      controller.update(-0.05, 0, nowUs);
      admissions.add(controller.isAdmitted());
    }

    assertThat(admissions).containsExactly(true, false);
  }

  @Test
  void terminatedFlowWaitsForFullHeadroomInALastingOverload() {
    controller.terminate(nowUs);

    controller.requireFullHeadroom();
    controller.update(0, 0, nowUs);
    controller.update(0, 0, nowUs + 3_000_000);

    assertThat(controller.isRefused()).isTrue();
  }

  @Test
  void briefDipsOfTheLoadResumeNothing() {
    controller.update(-1, 0, nowUs);

    for (int step = 0; step < 500; step++) {
      controller.update(step % 5 == 0 ? -1 : AMPLE_HEADROOM, 0, nowUs + step * STEP_US);
    }

    assertThat(controller.isRefused()).isTrue();
  }

  @Test
  void holdDoublesWhileTerminationsRecurAndIsBounded() {
    controller.update(0, 0, nowUs);

    List<Long> holdsUs = IntStream.range(0, 8).mapToObj(count -> measureHoldUs()).toList();

    assertThat(holdsUs.get(0)).isBetween(500_000L, 1_000_000L);
    assertThat(holdsUs.get(1)).isEqualTo(2 * holdsUs.get(0));
    assertThat(holdsUs.get(7)).isEqualTo(holdsUs.get(6)).isLessThanOrEqualTo(10_000_000);
  }

  @Test
  void longServiceResetsTheHold() {
    controller.update(0, 0, nowUs);
    long firstHoldUs = measureHoldUs();
    measureHoldUs();

    nowUs += 30_000_000;

    assertThat(measureHoldUs()).isEqualTo(firstHoldUs);
  }

  @Test
  void repeatedReportsDoNotExtendTheHold() {
    controller.update(0, 0, nowUs);
    controller.terminate(nowUs);
    nowUs += 900_000;

    assertThat(measureHoldUs()).isLessThan(500_000);
  }

  @Test
  void releasedFlowIsDecidedAnewDespiteItsHold() {
    controller.terminate(nowUs);

    controller.release();
    controller.update(0, 0, nowUs);

    assertThat(controller.isAdmitted()).isTrue();
  }

  private long measureHoldUs() {
    controller.terminate(nowUs);
    return measureResumeDelayUs(0);
  }

  private long measureResumeDelayUs(int waitingCount) {
    long startUs = nowUs;
    controller.update(AMPLE_HEADROOM, waitingCount, nowUs);
    while (!controller.isAdmitted() && nowUs - startUs < 60_000_000) {
      nowUs += STEP_US;
      controller.update(AMPLE_HEADROOM, waitingCount, nowUs);
    }
    return nowUs - startUs;
  }
}
