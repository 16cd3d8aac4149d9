package org.guardmesh.core.transport.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.guardmesh.core.transport.coding.RandomCode.Combination;
import org.junit.jupiter.api.Test;

class RandomCodeTest {
  @Property(tries = 100)
  void symbolsOfAnIncompleteForwarderRecoverTheData(
      @ForAll @IntRange(min = 1, max = 48) int partCount,
      @ForAll @IntRange(min = 50, max = 300) int partBytes,
      @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] data = new byte[partCount * partBytes - random.nextInt(partCount)];
    random.nextBytes(data);
    RandomCode source = RandomCode.createComplete(data, partCount);
    RandomCode forwarder = new RandomCode(partCount);
    RandomCode receiver = new RandomCode(partCount);
    List<Combination> received = new ArrayList<>();

    for (int index = 0; index < partCount + 5; index++) {
      forwarder.add(source.recode(random));
      Combination recoded = forwarder.recode(random);
      if (receiver.add(recoded)) {
        received.add(recoded);
      }
    }

    assertThat(received).hasSize(partCount);
    assertThat(
            ErasureCode.decode(
                received.stream().map(Combination::payload).toArray(byte[][]::new),
                received.stream().map(Combination::coefficients).toArray(byte[][]::new),
                data.length))
        .isEqualTo(data);
  }

  @Test
  void forwarderPassesOnNoMoreThanItsRank() {
    SplittableRandom random = new SplittableRandom(1);
    RandomCode source = RandomCode.createComplete(new byte[800], 8);
    RandomCode forwarder = new RandomCode(8);
    RandomCode receiver = new RandomCode(8);
    int rank = 0;
    for (int index = 0; index < 3; index++) {
      forwarder.add(source.recode(random));
    }

    for (int index = 0; index < 20; index++) {
      rank += receiver.add(forwarder.recode(random)) ? 1 : 0;
    }

    assertThat(rank).isEqualTo(3);
  }
}
