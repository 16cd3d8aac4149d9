package org.guardmesh.core.transport.anypath;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.routing.gradient.AnypathCost;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.junit.jupiter.api.Test;

class HoldOffTest {
  private static final int UNIT = AnypathCost.UNIT;
  private static final int CROWD_COUNT = 20;

  @Test
  void routineVideoWaitsLongerThanVoiceForTheSameProgress() {
    assertThat(HoldOff.getShare(HoldOff.ROUTINE, UNIT))
        .isStrictlyBetween(
            HoldOff.getShare(HoldOff.URGENT, UNIT), HoldOff.getShare(HoldOff.ROUTINE, UNIT / 2));
    assertThat(HoldOff.getShare(HoldOff.ROUTINE, 3 * UNIT)).isZero();
  }

  @Test
  void shareFallsFromAllToNothingAsTheProgressGrows() {
    assertThat(HoldOff.getShare(HoldOff.URGENT, 0)).isOne();
    assertThat(
            IntStream.of(UNIT * 3 / 2, UNIT, UNIT / 2, 0)
                .mapToDouble(progress -> HoldOff.getShare(HoldOff.URGENT, progress)))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(HoldOff.getShare(HoldOff.URGENT, 5 * UNIT)).isZero();
  }

  @Test
  void limitGrowsWithTheLoadUpToAMaximum() {
    assertThat(getLimitUs(0.15, UNIT, 0))
        .isStrictlyBetween(getLimitUs(0, UNIT, 0), getLimitUs(0.7, UNIT, 0));
    assertThat(getLimitUs(1, UNIT, 0)).isEqualTo(getLimitUs(0.7, UNIT, 0));
  }

  @Test
  void limitFitsItsFieldOnTheWire() {
    assertThat(getLimitUs(1, 0, 0)).isLessThan(256_000);
  }

  @Test
  void oldPartOrLongPathHasAShorterLimitButStillOne() {
    assertThat(getLimitUs(1, 5 * UNIT, 400_000)).isLessThan(getLimitUs(1, 5 * UNIT, 0));
    assertThat(getLimitUs(1, 20 * UNIT, 0)).isLessThan(getLimitUs(1, 5 * UNIT, 0));
    assertThat(getLimitUs(1, 20 * UNIT, 1_400_000)).isGreaterThan(10_000);
  }

  @Test
  void voiceAndFirstKeyframesWaitLessThanAnyOtherPart() {
    long routineUs = getLimitUs(0, 20 * UNIT, 1_400_000);

    assertThat(HoldOff.getLimitUs(HoldOff.URGENT, 1, UNIT, CROWD_COUNT, 0))
        .isStrictlyBetween(0L, routineUs);
  }

  @Test
  void voiceWaitsLongerUnderLoadOnlyIfItsPathIsShort() {
    long idleUs = HoldOff.getLimitUs(HoldOff.URGENT, 0, 8 * UNIT, CROWD_COUNT, 40_000);

    assertThat(HoldOff.getLimitUs(HoldOff.URGENT, 1, 8 * UNIT, CROWD_COUNT, 40_000))
        .isGreaterThan(idleUs * 3 / 2);
    assertThat(HoldOff.getLimitUs(HoldOff.URGENT, 1, 25 * UNIT, CROWD_COUNT, 40_000))
        .isEqualTo(idleUs);
  }

  @Test
  void fewCandidatesNeedLittleTimeToHearEachOther() {
    assertThat(
            DoubleStream.of(0, 0.5, 1, CROWD_COUNT)
                .mapToLong(count -> HoldOff.getLimitUs(HoldOff.ROUTINE, 1, UNIT, count, 0)))
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(limitUs -> limitUs >= 1_000);
  }

  private static long getLimitUs(double load, int cost, long ageUs) {
    return HoldOff.getLimitUs(HoldOff.ROUTINE, load, cost, CROWD_COUNT, ageUs);
  }

  @Test
  void onlyTheBaseLayerOfAPinnedFeedAimsAtALiveAge() {
    assertThat(selectLimits(FlowClass.PINNED_BASE, 0).ageBudgetUs()).isLessThan(500_000);
    assertThat(selectLimits(FlowClass.PINNED_BASE, 1)).isEqualTo(HoldOff.ROUTINE);
    assertThat(selectLimits(FlowClass.EMERGENCY_BASE, 0)).isEqualTo(HoldOff.ROUTINE);
  }

  private static HoldOff.Limits selectLimits(FlowClass flowClass, int layer) {
    return HoldOff.selectLimits(
        new ChunkHeader(
            FlowRank.getFrameLevel(layer, 0),
            0,
            1,
            false,
            false,
            false,
            0,
            FlowRank.create(flowClass, 1, 1)));
  }
}
