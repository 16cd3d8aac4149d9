package org.guardmesh.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.guardmesh.core.wire.MalformedException;
import org.junit.jupiter.api.Test;

final class SframeKeyTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] METADATA = "IETF SFrame WG".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] PLAINTEXT =
      "draft-ietf-sframe-enc".getBytes(StandardCharsets.US_ASCII);

  private final SframeKey key =
      new SframeKey(0x123, HEX.parseHex("000102030405060708090a0b0c0d0e0f"));

  @Test
  void matchesTheTestVectorOfRfc9605() {
    byte[] frame = key.encrypt(0x4567, METADATA, PLAINTEXT);

    assertThat(HEX.formatHex(frame))
        .isEqualTo(
            "9901234567b7412c2513a1b66dbb48841bbaf17f598751176ad847681a69c6d0b091c07018ce4adb34eb");
    assertThat(key.decrypt(METADATA, frame)).isEqualTo(PLAINTEXT);
  }

  @Test
  void rejectsEveryTruncationAndAlteration() {
    byte[] frame = key.encrypt(3, METADATA, PLAINTEXT);

    assertThatThrownBy(() -> key.decrypt(new byte[1], frame))
        .isInstanceOf(MalformedException.class);
    for (int index = 0; index < frame.length; index++) {
      byte[] altered = frame.clone();
      altered[index] ^= 1;
      for (byte[] invalid : List.of(altered, Arrays.copyOf(frame, index))) {
        assertThatThrownBy(() -> key.decrypt(METADATA, invalid))
            .isInstanceOf(MalformedException.class);
      }
    }
  }
}
