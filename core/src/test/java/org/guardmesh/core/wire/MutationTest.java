package org.guardmesh.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.SplittableRandom;
import org.guardmesh.core.platform.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No message from an enrolled neighbor crashes a node, exhausts its memory or stops alerts. */
class MutationTest {
  @Test
  void shouldSampleEveryService() throws RefusedException {
    Set<Integer> codes = new MutationHarness().getSampledCodes();
    int[] firstCodes = {1, 16, 32, 48, 72, 80};
    for (int index = 1; index < firstCodes.length; index++) {
      int low = firstCodes[index - 1];
      int high = firstCodes[index];
      assertThat(codes).anyMatch(code -> code >= low && code < high);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void shouldSurviveMutatedMessages(long seed) throws RefusedException {
    byte[] script = new byte[1000 * MutationHarness.MUTATION_BYTES];
    new SplittableRandom(seed).nextBytes(script);
    new MutationHarness().run(script);
  }
}
