package org.guardmesh.node.rtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An input's sockets on the loopback interface. */
class SocketGroupTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final EventLoop loop = new EventLoop();
  private final List<Integer> sequences = new ArrayList<>();

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void holdsABurstOfMoreThanOneSocketsBufferInOrder() throws Exception {
    SocketGroup group = new SocketGroup(loop, new InetSocketAddress(LOOPBACK, 0), this::addPacket);
    InetSocketAddress address =
        new InetSocketAddress(LOOPBACK, group.getFirstSocket().getLocalPort());
    int socketBytes = group.getReceiveBufferBytes();
    group.growReceiveBuffer(4 * socketBytes);
    // A socket holds twice its nominal size, less the kernel's overhead.
    int packetCount = 5 * socketBytes / 2 / 8000;

    try (DatagramChannel sender = DatagramChannel.open()) {
      for (int sequence = 0; sequence < packetCount; sequence++) {
        sender.send(createPacket(sequence, 8000), address);
      }
    }

    waitForPackets(packetCount);
    assertThat(sequences.subList(0, packetCount / 2))
        .isEqualTo(IntStream.range(0, packetCount / 2).boxed().toList());
    assertThatThrownBy(() -> new SocketGroup(loop, address, this::addPacket))
        .isInstanceOf(IOException.class);
  }

  @Test
  void joinsAMulticastGroupOnTheInterfaceOfItsSender() throws Exception {
    try (DatagramChannel sender =
        DatagramChannel.open(StandardProtocolFamily.INET)
            .bind(new InetSocketAddress(LOOPBACK, 0))) {
      InetSocketAddress group = new InetSocketAddress("239.50.0.1", sender.socket().getLocalPort());
      RtpSocket socket = new RtpSocket(loop, group, Set.of(LOOPBACK), 1, this::addPacket);
      assertThat(socket.getBindError()).isNull();
      sender.setOption(
          StandardSocketOptions.IP_MULTICAST_IF, NetworkInterface.getByInetAddress(LOOPBACK));
      sender.setOption(StandardSocketOptions.IP_MULTICAST_TTL, 0);

      sender.send(createPacket(5, 10), group);

      waitForPackets(1);
      assertThat(sequences).containsExactly(5);
    }
  }

  private static ByteBuffer createPacket(int sequence, int payloadBytes) {
    return ByteBuffer.wrap(
        new RtpPacket(96, false, sequence, 0, 1, new byte[payloadBytes]).encode());
  }

  private void addPacket(byte[] bytes, InetSocketAddress unusedSender) {
    sequences.add(RtpPacket.decode(bytes).sequence());
  }

  private void waitForPackets(int count) throws Exception {
    Waits.waitUntil(
        count + " packets arrive",
        () -> {
          loop.runOnce(10_000);
          return sequences.size() == count;
        });
  }
}
