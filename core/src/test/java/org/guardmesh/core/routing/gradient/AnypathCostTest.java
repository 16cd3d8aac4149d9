package org.guardmesh.core.routing.gradient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class AnypathCostTest {
  private static final int UNIT = AnypathCost.UNIT;

  private final AnypathCost cost = new AnypathCost();

  @Test
  void nodeWithoutAUsableNeighborHasNoPath() {
    assertThat(cost.compute()).isEqualTo(CommandGradient.NO_PATH);
    cost.add(CommandGradient.NO_PATH, 0.9);
    assertThat(cost.compute()).isEqualTo(CommandGradient.NO_PATH);
  }

  @Test
  void singleLinkAddsItsExpectedTransmissions() {
    cost.add(3 * UNIT, 0.25);

    assertThat(cost.compute()).isCloseTo(7 * UNIT, within(1));
  }

  @Test
  void fartherNeighborForwardsOnlyWhatTheCloserOneMisses() {
    cost.add(UNIT, 0.5);
    cost.add(0, 0.5);

    assertThat(cost.compute()).isCloseTo((int) (UNIT * (1 + 0.25) / 0.75), within(1));
    assertThat(cost.getCandidateCount()).isCloseTo(1, within(0.01));
  }

  @Test
  void neighborThatIsNoCloserIsNoCandidate() {
    cost.add(0, 0.5);
    cost.add(3 * UNIT, 0.9);

    assertThat(cost.compute()).isCloseTo(2 * UNIT, within(1));
    assertThat(cost.getCandidateCount()).isCloseTo(0.5, within(0.01));
  }

  @Test
  void clearForgetsTheNeighbors() {
    cost.add(0, 0.9);
    cost.clear();

    assertThat(cost.compute()).isEqualTo(CommandGradient.NO_PATH);
  }

  @Property(tries = 50, seed = "1")
  void furtherNeighborNeverRaisesTheCostNorSavesTheFirstHop(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AnypathCost growing = new AnypathCost();
    int previousCost = CommandGradient.NO_PATH;
    int leastCost = CommandGradient.NO_PATH;
    for (int count = 0; count < 150; count++) {
      int neighborCost = random.nextInt(10 * UNIT);
      leastCost = Math.min(leastCost, neighborCost);
      growing.add(neighborCost, random.nextDouble(0.05, 0.9));
      assertThat(growing.compute()).isBetween(leastCost + UNIT - 1, previousCost);
      previousCost = growing.compute();
    }
  }
}
