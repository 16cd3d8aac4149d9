package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PathLimitTest {
  private static final long MAX_HOLD_US = 10_000_000;

  private final PathLimit limit = new PathLimit(3);

  @Test
  void holdStopsGrowingAtItsLimit() {
    long nowUs = 0;
    for (int count = 0; count < 8; count++) {
      nowUs += limit.getHoldUs(nowUs);
      limit.onReport(FlowRank.REFUSED_LEVEL, 700_000, nowUs);
    }

    assertThat(limit.getHoldUs(nowUs)).isEqualTo(700_000);
  }

  @Test
  void extendedHoldIsShortAndResetForgetsTheBackoff() {
    limit.onReport(FlowRank.REFUSED_LEVEL, MAX_HOLD_US, 0);
    long firstHoldUs = limit.getHoldUs(0);
    limit.extendHold(firstHoldUs);
    assertThat(limit.getHoldUs(firstHoldUs)).isEqualTo(firstHoldUs);

    limit.reset(firstHoldUs);
    assertThat(limit.getLevel(firstHoldUs)).isEqualTo(FlowRank.MAX_LEVEL);
    assertThat(limit.isProbing(firstHoldUs)).isTrue();
    limit.onReport(FlowRank.REFUSED_LEVEL, MAX_HOLD_US, firstHoldUs);
    assertThat(limit.getHoldUs(firstHoldUs)).isEqualTo(firstHoldUs);
  }

  @Test
  void levelFollowsAReportAndThenRisesStepByStep() {
    limit.onReport(3, MAX_HOLD_US, 0);

    assertThat(IntStream.range(0, 40).map(step -> limit.getLevel(step * 100_000L)).distinct())
        .containsExactly(3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void repeatedRefusalsWaitLongerAndEndInAProbe() {
    limit.onReport(FlowRank.REFUSED_LEVEL, MAX_HOLD_US, 0);
    long firstHoldUs = limit.getHoldUs(0);
    limit.onReport(FlowRank.REFUSED_LEVEL, MAX_HOLD_US, firstHoldUs);
    long endUs = firstHoldUs + limit.getHoldUs(firstHoldUs);

    assertThat(endUs).isGreaterThan(2 * firstHoldUs);
    assertThat(limit.getLevel(endUs - 1)).isEqualTo(FlowRank.REFUSED_LEVEL);
    assertThat(limit.getLevel(endUs)).isEqualTo(FlowRank.BASE_LEVEL);
    assertThat(limit.isProbing(endUs)).isTrue();
    assertThat(limit.isProbing(endUs + PathLimit.PROBE_US)).isFalse();
  }
}
