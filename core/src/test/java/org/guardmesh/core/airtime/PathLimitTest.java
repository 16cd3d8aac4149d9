package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PathLimitTest {
  private final PathLimit limit = new PathLimit();

  @Test
  void levelFollowsAReportAndThenRisesStepByStep() {
    limit.onReport(3, 1_000_000);

    assertThat(IntStream.range(10, 50).map(step -> limit.getLevel(step * 100_000L)).distinct())
        .containsExactly(3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void higherReportDoesNotRaiseTheLevel() {
    limit.onReport(3, 0);
    limit.onReport(7, 0);

    assertThat(limit.getLevel(0)).isEqualTo(3);
  }

  @Test
  void baseLayerIsNeverLimited() {
    limit.onReport(FlowRank.REFUSED_LEVEL, 0);

    assertThat(limit.getLevel(0)).isEqualTo(FlowRank.BASE_LEVEL);
  }
}
