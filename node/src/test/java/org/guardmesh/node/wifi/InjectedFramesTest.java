package org.guardmesh.node.wifi;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Random;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Host;
import org.junit.jupiter.api.Test;

class InjectedFramesTest {
  /**
   * A two-antenna layout: three presence masks, timestamp, flags, rate, channel, combined signal,
   * receive flags, and a signal and index for each antenna.
   */
  private static final String RADIOTAP =
      "00002600 2f4000a0 200800a0 20080000 0102030405060708 %s 30 3c144001 c4 00 0000 c200 bf01";

  private static final String RETRIED_UNICAST =
      "8808 2c00 02676d010002 02676d010001 02676d000001 5001 0500 aaaa0300000088b5 c0ffee";

  private static ByteBuffer createInput(String radiotapFlags, String suffix) {
    String hex = RADIOTAP.formatted(radiotapFlags) + RETRIED_UNICAST + suffix;
    return ByteBuffer.wrap(HexFormat.of().parseHex(hex.replace(" ", "")));
  }

  @Test
  void parsesCombinedSignalAndRemovesChecksum() {
    assertThat(InjectedFrames.parseFrame(createInput("10", "11223344")))
        .usingRecursiveComparison()
        .isEqualTo(
            new InjectedFrames.Frame(
                RadioAddresses.getMacAddress(1),
                true,
                true,
                21,
                -60,
                24,
                HexFormat.of().parseHex("c0ffee")));
  }

  @Test
  void rejectsBadChecksumAndOversizedDatagram() {
    assertThat(InjectedFrames.parseFrame(createInput("50", "11223344"))).isNull();
    assertThat(InjectedFrames.parseFrame(createInput("00", "00".repeat(1_470)))).isNull();
  }

  @Test
  void largestBroadcastParsesWithoutSignalField() {
    byte[] payload = new byte[Host.MAX_DATAGRAM_BYTES];
    ByteBuffer buffer = ByteBuffer.allocate(InjectedFrames.MAX_FRAME_BYTES);
    InjectedFrames.writeFrame(
        buffer, 7, RadioAddresses.BROADCAST, AccessClass.VO, 12, 4_097, payload);

    assertThat(InjectedFrames.parseFrame(buffer.flip()))
        .usingRecursiveComparison()
        .isEqualTo(
            new InjectedFrames.Frame(7, false, false, 1, Host.SIGNAL_UNAVAILABLE, 12, payload));
  }

  @Test
  void truncatedOrCorruptedFrameNeverThrows() {
    Random random = new Random(1);
    byte[] original = createInput("10", "11223344").array();
    int rejectedCount = 0;
    for (int attempt = 0; attempt < 100_000; attempt++) {
      byte[] bytes = original.clone();
      for (int change = 0; change < 3; change++) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      ByteBuffer input = ByteBuffer.wrap(bytes, 0, random.nextInt(4, bytes.length + 1));
      rejectedCount += InjectedFrames.parseFrame(input) == null ? 1 : 0;
    }
    assertThat(rejectedCount).isBetween(1, 99_999);
  }
}
