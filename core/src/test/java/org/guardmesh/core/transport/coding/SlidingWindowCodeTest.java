package org.guardmesh.core.transport.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlidingWindowCodeTest {
  private final SlidingWindowCode code = new SlidingWindowCode();

  @Test
  void parityRecoversALostPartWithItsLength() {
    List<byte[]> parts = createParts(4, new Random(1));
    for (int index : List.of(0, 1, 3)) {
      assertThat(code.addPart(index, parts.get(index))).containsExactly(index);
    }
    assertThat(code.findPart(2)).isNull();

    assertThat(code.addParity(0, 4, 7, SlidingWindowCode.encodeParity(parts, 7)))
        .containsExactly(2);
    assertThat(code.findPart(2)).isEqualTo(parts.get(2));
  }

  @Test
  void oneParitySymbolSolvesNeitherOfTwoLostParts() {
    List<byte[]> parts = createParts(3, new Random(2));
    code.addPart(0, parts.get(0));

    assertThat(code.addParity(0, 3, 1, SlidingWindowCode.encodeParity(parts, 1))).isEmpty();
    assertThat(code.findPart(1)).isNull();
    assertThat(code.addPart(1, parts.get(1))).containsExactlyInAnyOrder(1, 2);
    assertThat(code.addPart(1, parts.get(1))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void recoversEachPartOnceFromReorderedSymbolsWithOneInTenLost(int seed) {
    Random random = new Random(seed);
    List<byte[]> parts = createParts(600, random);
    List<Supplier<List<Integer>>> arrivals = new ArrayList<>();
    for (int count = 1; count <= parts.size(); count++) {
      int index = count - 1;
      int firstIndex = Math.max(0, count - 28);
      byte[] parity = SlidingWindowCode.encodeParity(parts.subList(firstIndex, count), index);
      if (index % 10 != 3) {
        arrivals.add(() -> code.addPart(index, parts.get(index)));
      }
      if (count % 4 == 0) {
        arrivals.add(() -> code.addParity(firstIndex, index + 1 - firstIndex, index, parity));
      }
    }
    for (int start = 0; start + 12 <= arrivals.size(); start += 12) {
      Collections.shuffle(arrivals.subList(start, start + 12), random);
    }

    List<Integer> solvedIndexes = new ArrayList<>();
    for (Supplier<List<Integer>> arrival : arrivals) {
      for (int index : arrival.get()) {
        assertThat(code.findPart(index)).isEqualTo(parts.get(index));
        solvedIndexes.add(index);
      }
    }
    assertThat(solvedIndexes).hasSameSizeAs(parts).doesNotHaveDuplicates();
    assertThat(code.findPart(0)).as("a part before the history").isNull();
  }

  private static List<byte[]> createParts(int count, Random random) {
    List<byte[]> parts = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[] part = new byte[1 + random.nextInt(SlidingWindowCode.MAX_PART_BYTES)];
      random.nextBytes(part);
      parts.add(part);
    }
    return parts;
  }
}
