package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class AllocatorTest {
  private static List<Allocator.Demand> drawDemands(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Allocator.Demand> demands = new ArrayList<>();
    for (int count = random.nextInt(40); count > 0; count--) {
      demands.add(new Allocator.Demand(random.nextInt(60), random.nextInt(20)));
    }
    return demands;
  }

  private static double sumBefore(List<Allocator.Demand> demands, long cutoff) {
    return demands.stream()
        .filter(demand -> demand.rank() < cutoff)
        .mapToDouble(Allocator.Demand::amount)
        .sum();
  }

  @Property(seed = "1")
  void grantsTheLongestPrefixOfRanksThatFits(
      @ForAll long seed, @ForAll @IntRange(max = 400) int capacity) {
    List<Allocator.Demand> demands = drawDemands(seed);

    long cutoff = Allocator.findCutoff(demands, capacity);

    assertThat(sumBefore(demands, cutoff)).isLessThanOrEqualTo(capacity);
    if (cutoff != FlowRank.NO_CUTOFF) {
      assertThat(sumBefore(demands, cutoff + 1)).isGreaterThan(capacity);
    }
  }

  @Property(seed = "1")
  void furtherDemandTakesNothingFromAHigherRank(
      @ForAll long seed,
      @ForAll @IntRange(max = 400) int capacity,
      @ForAll @IntRange(max = 60) int rank) {
    List<Allocator.Demand> demands = drawDemands(seed);
    long cutoff = Allocator.findCutoff(demands, capacity);

    demands.add(new Allocator.Demand(rank, 1_000));

    assertThat(Allocator.findCutoff(demands, capacity)).isEqualTo(Math.min(cutoff, rank));
  }
}
