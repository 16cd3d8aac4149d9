package org.guardmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LanFramerTest {
  private long nowUs;
  private final LanFramer sender = new LanFramer(() -> nowUs);
  private final LanFramer receiver = new LanFramer(() -> nowUs);
  private final Random random = new Random(1);
  private int fragmentCount;

  @ParameterizedTest
  @ValueSource(ints = {548, 1252, 1372, 1471})
  void fragmentsOnlyWhileTheLanDropsLargePackets(int maxBytes) {
    assertThat(countLosses(200, 1472, packet -> true)).isZero();
    assertThat(fragmentCount).isZero();

    assertThat(countLosses(160, 1472, packet -> packet.length <= maxBytes)).isPositive();
    assertThat(countLosses(2000, 1472, packet -> packet.length <= maxBytes)).isZero();

    assertThat(countLosses(550, 1472, packet -> true)).isZero();
    assertThat(countLosses(200, 1472, packet -> true)).isZero();
    assertThat(fragmentCount).isZero();
  }

  @Test
  void losesOnlyTheFirstLargeDatagramAndKeepsFragmentingBetweenBursts() {
    Predicate<byte[]> isDelivered = packet -> packet.length <= 1372;
    assertThat(countLosses(10, 1472, isDelivered)).isEqualTo(1);
    countLosses(3000, 100, isDelivered);
    assertThat(countLosses(10, 1472, isDelivered)).isZero();
  }

  @Test
  void doesNotFragmentForRandomLossOrAnOutage() {
    countLosses(30_000, 1472, packet -> random.nextInt(10) != 0);
    assertThat(fragmentCount).isZero();
    countLosses(500, 1472, packet -> false);
    assertThat(countLosses(200, 1472, packet -> true)).isZero();
    assertThat(fragmentCount).isZero();
  }

  @Test
  void doesNotProbeForSmallDatagrams() {
    assertThat(sender.createProbes(new byte[548])).isEmpty();
    assertThat(sender.createProbes(new byte[549])).hasSize(4);
    assertThat(sender.createProbes(new byte[549])).isEmpty();
  }

  /** Sends datagrams 20 ms apart, and sets {@link #fragmentCount}. */
  private int countLosses(int datagramCount, int length, Predicate<byte[]> isDelivered) {
    int lossCount = datagramCount;
    fragmentCount = 0;
    for (int index = 0; index < datagramCount; index++) {
      nowUs += 20_000;
      byte[] datagram = new byte[length];
      random.nextBytes(datagram);
      datagram[0] = 0x42;
      List<byte[]> packets = new ArrayList<>(sender.createPackets(datagram));
      fragmentCount += (int) packets.stream().filter(Fragments::isFragment).count();
      packets.addAll(sender.createProbes(datagram));
      packets.removeIf(isDelivered.negate());
      for (byte[] packet : packets) {
        byte[] received = receiver.receivePacket(1, packet, this::deliverReply);
        if (received != null) {
          assertThat(received).isEqualTo(datagram);
          lossCount--;
        }
      }
    }
    return lossCount;
  }

  private void deliverReply(byte[] packet) {
    assertThat(sender.receivePacket(2, packet, reply -> assertThat(reply).isNull())).isNull();
  }
}
