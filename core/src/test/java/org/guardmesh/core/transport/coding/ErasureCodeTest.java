package org.guardmesh.core.transport.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ErasureCodeTest {
  @Property
  void anyDistinctSymbolsRecoverTheData(
      @ForAll @IntRange(min = 1, max = 5) int count,
      @ForAll @IntRange(min = 25, max = 7000) int length,
      @ForAll boolean prefersSystematic,
      @ForAll long seed) {
    Random random = new Random(seed);
    byte[] data = new byte[length];
    random.nextBytes(data);
    int[] indexes =
        random
            .ints(0, prefersSystematic ? count + 2 : ErasureCode.INDEX_COUNT)
            .distinct()
            .limit(count)
            .toArray();
    ErasureCode code = new ErasureCode(data, count);

    byte[][] symbols = Arrays.stream(indexes).mapToObj(code::encode).toArray(byte[][]::new);

    assertThat(ErasureCode.decode(symbols, indexes, length)).isEqualTo(data);
  }

  @Test
  void firstSymbolsAreTheDataWithZeroPadding() {
    ErasureCode code = new ErasureCode(new byte[] {1, 2, 3, 4, 5}, 2);

    assertThat(code.encode(0)).containsExactly(1, 2, 3);
    assertThat(code.encode(1)).containsExactly(4, 5, 0);
  }

  @Test
  void parityFollowsTheDocumentedCauchyRow() {
    // Row 2 of a two-symbol code is (1/2, 1/3), which is (0x8e, 0xf4) modulo 0x11d.
    assertThat(new ErasureCode(new byte[] {1, 0, 0, 1}, 2).encode(2)).containsExactly(0x8e, 0xf4);
  }
}
