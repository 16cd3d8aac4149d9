package org.guardmesh.core.wire;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import org.guardmesh.core.platform.RefusedException;
import org.junit.jupiter.api.BeforeAll;

/** Coverage-guided fuzzing of the receive path; docs/reference/wire-format.md has the command. */
class DatagramFuzzTest {
  /** Shared by all inputs, because a new venue for each would make fuzzing 100 times slower. */
  private static MutationHarness sharedHarness;

  @BeforeAll
  static void bootSharedHarness() throws RefusedException {
    sharedHarness = new MutationHarness();
  }

  @FuzzTest
  void fuzzMessages(byte[] input) throws RefusedException {
    if (input.length > 0 && input.length <= Message.MAX_BODY_BYTES) {
      int code = (input[0] & 0xff) % MessageType.CODE_COUNT;
      sharedHarness.inject(new RawMessage(code, Arrays.copyOfRange(input, 1, input.length)));
    }
  }

  @FuzzTest
  void fuzzFraming(byte[] plaintext) {
    DatagramCodecTest.checkFraming(Arrays.copyOf(plaintext, Math.min(plaintext.length, 1400)));
  }

  @FuzzTest
  void fuzzWholeNodes(byte[] script) throws RefusedException {
    int length = Math.min(script.length, 200 * MutationHarness.MUTATION_BYTES);
    new MutationHarness().run(Arrays.copyOf(script, length));
  }
}
