package org.guardmesh.core.transport.anypath;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.transport.TestChunk;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.PartAcknowledgement;
import org.junit.jupiter.api.Test;

class PartTableTest {
  private static final int TAG = 7;
  private static final int NO_PATH = CommandGradient.NO_PATH;

  private final PartTable table = new PartTable(TAG, 0, 0);

  @Test
  void keepsTheLowestCostOfEachPart() {
    table.onPart(createHeader(3, 5), 1, 500, 0);
    table.onPart(createHeader(3, 5), 1, 400, 0);
    table.onPart(createHeader(3, 5), 1, 600, 0);

    assertThat(IntStream.range(0, 3).map(part -> table.getCost(3, part)))
        .containsExactly(NO_PATH, 400, NO_PATH);
    assertThat(table.getCost(2, 1)).isEqualTo(NO_PATH);
  }

  @Test
  void oldChunkNeitherInheritsNorOverwritesTheCostsOfItsSlot() {
    table.onPart(createHeader(3, 5), 0, 100, 0);
    table.onPart(createHeader(3 + 1024, 5), 0, 500, 0);
    table.onPart(createHeader(3, 5), 0, 50, 0);

    assertThat(table.getCost(3 + 1024, 0)).isEqualTo(500);
    assertThat(table.getCost(3, 0)).isEqualTo(NO_PATH);
  }

  @Test
  void acknowledgesOnlyThePartsThatAreNoFartherThanThisNode() {
    table.onPart(createHeader(0, 5), 0, 299, 0);
    table.onPart(createHeader(0, 5), 1, 300, 0);
    table.onPart(createHeader(0, 5), 2, 301, 0);

    assertThat(table.createAcknowledgement(300, 0).getParts(0)).isEqualTo(0b011);
    assertThat(table.createAcknowledgement(298, 0)).isNull();
  }

  @Test
  void shortChunkCountsAsWhole() {
    table.onPart(createHeader(4, 2), 0, 100, 0);
    table.onPart(createHeader(4, 2), 1, 100, 0);

    PartAcknowledgement acknowledgement = table.createAcknowledgement(100, 0);

    assertThat(acknowledgement.wholeMask()).isOne();
    assertThat(acknowledgement.partials()).isEmpty();
  }

  @Test
  void chunkIsAcknowledgedOnlyWhileItIsBeingSent() {
    table.onPart(createHeader(0, 1), 0, 100, 1_000_000);
    table.onPart(createHeader(1, 1), 0, 100, 2_500_000);

    PartAcknowledgement acknowledgement = table.createAcknowledgement(100, 2_600_000);

    assertThat(acknowledgement.getParts(0)).isZero();
    assertThat(acknowledgement.getParts(1)).isEqualTo(PartAcknowledgement.ALL_PARTS);
    assertThat(table.getLastHeardUs()).isEqualTo(2_500_000);
  }

  @Test
  void matchesOnlyItsStreamAndLayer() {
    assertThat(table.matches(new PartAcknowledgement(TAG, 0, 0, 0, 1, new int[0]))).isTrue();
    assertThat(table.matches(new PartAcknowledgement(TAG, 0, 1, 0, 1, new int[0]))).isFalse();
    assertThat(table.matches(new PartAcknowledgement(TAG, 1, 0, 0, 1, new int[0]))).isFalse();
    assertThat(table.matches(new PartAcknowledgement(TAG + 1, 0, 0, 0, 1, new int[0]))).isFalse();
  }

  @Test
  void acknowledgementThatReachesBeforeTheFirstChunkIsHarmless() {
    table.merge(
        new PartAcknowledgement(TAG, 0, 0, 1, Long.MAX_VALUE, new int[] {40 << 5 | 1}), 100);

    assertThat(List.of(table.getCost(0, 4), table.getCost(1, 0), table.getCost(2, 0)))
        .containsExactly(100, 100, NO_PATH);
  }

  @Property(tries = 200, seed = "1")
  void neighborLearnsAllWholeChunksAndNoPartThatHasNotPassed(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] passedParts = new int[random.nextInt(1, PartAcknowledgement.MAX_DISTANCE + 2)];
    PartTable sender = new PartTable(TAG, 0, 0);
    int partialCount = 0;
    for (int sequence = 0; sequence < passedParts.length; sequence++) {
      passedParts[sequence] = (sequence == 0 || random.nextInt(4) > 0) ? 31 : random.nextInt(1, 31);
      partialCount += passedParts[sequence] == 31 ? 0 : 1;
      for (int part = 0; part < 5; part++) {
        sender.onPart(
            createHeader(sequence, 5),
            part,
            (passedParts[sequence] >> part & 1) == 0 ? 900 : 100,
            0);
      }
    }
    PartTable receiver = new PartTable(TAG, 0, 0);

    receiver.merge(sender.createAcknowledgement(200, 0), 200);

    for (int sequence = 0; sequence < passedParts.length; sequence++) {
      int learnedParts = 0;
      for (int part = 0; part < 5; part++) {
        learnedParts |= receiver.getCost(sequence, part) == 200 ? 1 << part : 0;
      }
      boolean mayBeOmitted =
          passedParts[sequence] != 31 && partialCount > PartAcknowledgement.MAX_PARTIAL_COUNT;
      assertThat(learnedParts)
          .isIn(passedParts[sequence], mayBeOmitted ? 0 : passedParts[sequence]);
    }
  }

  private static ChunkHeader createHeader(int sequence, int symbolCount) {
    return new ChunkHeader(
        FlowRank.BASE_LEVEL,
        sequence,
        symbolCount * TestChunk.SYMBOL_BYTES,
        false,
        false,
        false,
        0,
        0);
  }
}
