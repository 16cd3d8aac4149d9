package org.guardmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UplinkFramerTest {
  private final UplinkFramer sender = new UplinkFramer(new Fragments());
  private final UplinkFramer receiver = new UplinkFramer(new Fragments());
  private final Random random = new Random(1);
  private long nowUs;
  private int packetCount;

  @ParameterizedTest
  @ValueSource(ints = {548, 1000, 1252, 1372, 1471})
  void fragmentsOnlyWhileThePathDropsLargePackets(int maxBytes) {
    assertThat(countLosses(200, 1472)).isZero();
    assertThat(packetCount).isEqualTo(200);

    assertThat(countLosses(100, maxBytes)).isPositive();
    assertThat(countLosses(2000, maxBytes)).isZero();

    assertThat(countLosses(1000, 1472)).isZero();
    assertThat(countLosses(200, 1472)).isZero();
    assertThat(packetCount).isEqualTo(200);
  }

  @Test
  void doesNotFragmentAfterAnOutage() {
    for (int index = 0; index < 3; index++) {
      countLosses(50, 1472);
      countLosses(150, 0);
      sender.receivePacket(new byte[] {0x42}, reply -> {}, nowUs);
      assertThat(countLosses(100, 1472)).isZero();
      assertThat(packetCount).isEqualTo(100);
    }
  }

  @Test
  void fragmentsForAPeerThatSendsRarely() {
    for (int index = 0; index < 5; index++) {
      sender.receivePacket(new byte[] {0x42}, reply -> {}, nowUs);
      int lossCount = countLosses(10, 548);
      assertThat(lossCount == 0).isEqualTo(index >= 2);
      nowUs += 3_000_000;
    }
  }

  @Test
  void deliversAfterMalformedPackets() {
    for (int index = 0; index < 20_000; index++) {
      byte[] packet = new byte[random.nextInt(12)];
      for (int offset = 0; offset < packet.length; offset++) {
        packet[offset] = (byte) random.nextInt(-1, 3);
      }
      receiver.receivePacket(packet, reply -> assertThat(reply).isNull(), nowUs);
    }
    countLosses(100, 548);
    assertThat(countLosses(100, 548)).isZero();
  }

  /**
   * Sends datagrams 20 ms apart, over a path that reorders packets and drops those over {@code
   * maxBytes}.
   */
  private int countLosses(int datagramCount, int maxBytes) {
    int lossCount = 0;
    packetCount = 0;
    for (int index = 0; index < datagramCount; index++) {
      nowUs += 20_000;
      byte[] datagram = new byte[Math.min(1472, random.nextInt(44, 2500))];
      random.nextBytes(datagram);
      datagram[0] = 0x42;
      List<byte[]> packets = new ArrayList<>(sender.createPackets(datagram, nowUs));
      packetCount += packets.size();
      packets.removeIf(packet -> packet.length > maxBytes);
      Collections.shuffle(packets, random);
      boolean isLost = true;
      for (byte[] packet : packets) {
        byte[] received =
            receiver.receivePacket(
                packet, reply -> sender.receivePacket(reply, unused -> {}, nowUs), nowUs);
        if (received != null) {
          assertThat(received).isEqualTo(datagram);
          isLost = false;
        }
      }
      lossCount += isLost ? 1 : 0;
    }
    return lossCount;
  }
}
