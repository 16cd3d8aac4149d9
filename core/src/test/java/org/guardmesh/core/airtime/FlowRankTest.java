package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FlowRankTest {
  @Property(seed = "1")
  void ordersByClassThenStartThenSource(
      @ForAll FlowClass firstClass,
      @ForAll FlowClass secondClass,
      @ForAll @IntRange(max = 3) int firstStart,
      @ForAll @IntRange(max = 3) int secondStart,
      @ForAll @IntRange(min = 1, max = 0xffff) int firstSource,
      @ForAll @IntRange(min = 1, max = 0xffff) int secondSource) {
    long unit = FlowRank.MAX_START / 3;
    int expected =
        Arrays.compare(
            new int[] {firstClass.ordinal(), firstStart, firstSource},
            new int[] {secondClass.ordinal(), secondStart, secondSource});

    long first = FlowRank.create(firstClass, firstStart * unit, firstSource);
    long second = FlowRank.create(secondClass, secondStart * unit, secondSource);

    assertThat(Long.signum(first - second)).isEqualTo(Integer.signum(expected));
    assertThat(first).isLessThan(FlowRank.NO_CUTOFF);
  }

  @Test
  void enhancementOfAPinnedFeedFollowsTheNewestBaseLayer() {
    long pinned = FlowRank.create(FlowClass.PINNED_BASE, 0, 1);

    assertThat(FlowRank.getLevelRank(pinned, FlowRank.BASE_LEVEL + 1))
        .isGreaterThan(FlowRank.create(FlowClass.BASE, FlowRank.MAX_START, 0xffff));
  }

  @Test
  void eachLevelRanksAfterTheOneBelowIt() {
    long rank = FlowRank.create(FlowClass.BASE, 7, 9);

    assertThat(
            IntStream.rangeClosed(FlowRank.BASE_LEVEL, FlowRank.MAX_LEVEL)
                .mapToLong(level -> FlowRank.getLevelRank(rank, level)))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void halfOfALayerIsEveryOtherFrame() {
    int level = FlowRank.BASE_LEVEL + FlowRank.SLICE_COUNT / 2;

    assertThat(IntStream.range(0, 8).filter(index -> FlowRank.getFrameLevel(1, index) <= level))
        .containsExactly(0, 2, 4, 6);
  }
}
