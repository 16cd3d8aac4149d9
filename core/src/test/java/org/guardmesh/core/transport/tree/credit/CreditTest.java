package org.guardmesh.core.transport.tree.credit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.transport.TreeFixture;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditTest {
  private static final TreeFixture NODE = new TreeFixture(1, 8);

  private final Credit credit = new Credit();

  @Test
  void answersRaiseTheCreditByTheirDeficitUpToALimit() {
    credit.onAnswer(NODE.getNeighbor(2), 0.1, 0);
    double first = credit.get();
    credit.onAnswer(NODE.getNeighbor(2), 0.2, 0);
    assertThat(first).isPositive();
    assertThat(credit.get()).isCloseTo(3 * first, within(1e-9));

    IntStream.range(0, 100).forEach(count -> credit.onAnswer(NODE.getNeighbor(2), 1, 0));

    assertThat(credit.get() * ChunkHeader.MAX_SYMBOL_COUNT)
        .isBetween(6.0, (double) ChunkHeader.MAX_BURST_COUNT);
  }

  @Test
  void branchGetsWholeChunksAndNeverLowersTheCredit() {
    credit.onBranch(NODE.getNeighbor(2));
    assertThat(credit.get()).isGreaterThanOrEqualTo(1);
    credit.onAnswer(NODE.getNeighbor(2), 1, 0);
    double raised = credit.get();

    credit.onBranch(NODE.getNeighbor(3));

    assertThat(credit.get()).isEqualTo(raised);
  }

  @Test
  void creditFallsEverFasterUntilTheNextAnswer() {
    credit.onBranch(NODE.getNeighbor(2));
    List<Double> falls = List.of(measureFall(), measureFall(), measureFall());
    assertThat(falls).isSorted().doesNotHaveDuplicates().allMatch(fall -> fall > 0);

    credit.onAnswer(NODE.getNeighbor(2), 0.2, 0);

    assertThat(measureFall()).isCloseTo(falls.get(0), within(1e-9));
  }

  @Test
  void creditEndsSoonerUnderLoadAndForRarerChunks() {
    int idleCount = countChunksUntilZero(0, 1);

    assertThat(idleCount).isBetween(10, 60);
    assertThat(countChunksUntilZero(1, 1)).isStrictlyBetween(2, idleCount / 2);
    assertThat(countChunksUntilZero(0, 3)).isLessThan(idleCount);
  }

  @Test
  void creditEndsWhenAllItsRequestersHavePruned() {
    credit.onBranch(NODE.getNeighbor(2));
    credit.onAnswer(NODE.getNeighbor(3), 1, 0);
    credit.onAnswer(NODE.getNeighbor(3), 1, 0);

    credit.onPrune(NODE.getNeighbor(4), true);
    credit.onPrune(NODE.getNeighbor(3), true);
    assertThat(credit.get()).isPositive();
    credit.onPrune(NODE.getNeighbor(2), true);

    assertThat(credit.get()).isZero();
  }

  @Test
  void requestersOfAnEarlierCreditDoNotKeepANewOne() {
    credit.onBranch(NODE.getNeighbor(2));
    credit.clear();
    credit.onBranch(NODE.getNeighbor(3));

    credit.onPrune(NODE.getNeighbor(3), true);

    assertThat(credit.get()).isZero();
  }

  @Test
  void outageOrOverloadEarnsLessThanItsDeficit() {
    Credit overloaded = new Credit();

    credit.onAnswer(NODE.getNeighbor(2), 1, 0);
    overloaded.onAnswer(NODE.getNeighbor(2), 1, 1);

    assertThat(overloaded.get()).isStrictlyBetween(0.0, credit.get());
    assertThat(credit.get()).isLessThan(0.3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAPruneTheOtherRequestersMustAskAgain(boolean isAsked) {
    credit.onBranch(NODE.getNeighbor(2));
    credit.onBranch(NODE.getNeighbor(3));

    credit.onPrune(NODE.getNeighbor(3), true);
    assertThat(credit.getShare()).isStrictlyBetween(0.0, 1.0);
    credit.onChunk(0, 1);
    if (isAsked) {
      credit.onAnswer(NODE.getNeighbor(2), 0.5, 0);
    }
    IntStream.range(0, 3).forEach(count -> credit.onChunk(0, 1));

    assertThat(credit.getShare() > 1).isEqualTo(isAsked);
    assertThat(credit.getShare() > 0).isEqualTo(isAsked);
  }

  private double measureFall() {
    double before = credit.get();
    credit.onChunk(0, 1);
    return before - credit.get();
  }

  private int countChunksUntilZero(double overload, double scale) {
    credit.onBranch(NODE.getNeighbor(2));
    int count = 0;
    for (; credit.get() != 0 && count < 1_000; count++) {
      credit.onChunk(overload, scale);
    }
    return count;
  }
}
