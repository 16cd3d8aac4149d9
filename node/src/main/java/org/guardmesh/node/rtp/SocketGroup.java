package org.guardmesh.node.rtp;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.UdpSocket;
import org.guardmesh.node.wifi.ReusePortFilter;

/**
 * The sockets of one UDP address. Linux limits each socket's receive buffer to {@code
 * net.core.rmem_max}, whose usual default is less than one large keyframe. Several sockets then
 * share the port, and the kernel selects one for each packet by its RTP sequence number.
 */
final class SocketGroup {
  private static final int MAX_UDP_BYTES = 65_507;
  private static final int MAX_SOCKET_COUNT = 16;
  private static final int SEQUENCE_OFFSET = 2;

  /** Bounds one batch, so that a flooded port cannot starve timers and the other sockets. */
  private static final int MAX_BATCH_COUNT = 1024;

  private static final int MAX_BATCH_BYTES = 2 << 20;

  private record Packet(byte[] bytes, InetSocketAddress sender) {
    int getSequence() {
      return bytes.length < SEQUENCE_OFFSET + 2
          ? 0
          : ByteBuffer.wrap(bytes).getShort(SEQUENCE_OFFSET);
    }
  }

  private final EventLoop loop;
  private final BiConsumer<byte[], InetSocketAddress> receiver;
  private final List<UdpSocket> sockets = new ArrayList<>();

  SocketGroup(
      EventLoop loop, InetSocketAddress address, BiConsumer<byte[], InetSocketAddress> receiver)
      throws IOException {
    this.loop = loop;
    this.receiver = receiver;
    sockets.add(new UdpSocket(loop, address, MAX_UDP_BYTES, this::onDatagram));
  }

  UdpSocket getFirstSocket() {
    return sockets.get(0);
  }

  void joinGroup(InetSocketAddress group, NetworkInterface networkInterface) throws IOException {
    getFirstSocket().getChannel().join(group.getAddress(), networkInterface);
  }

  int getReceiveBufferBytes() throws IOException {
    return sockets.size()
        * getFirstSocket().getChannel().getOption(StandardSocketOptions.SO_RCVBUF);
  }

  /** Adds sockets to a unicast address until their buffers have {@code minBytes} together. */
  void growReceiveBuffer(int minBytes) throws IOException {
    int socketCount = Math.min(MAX_SOCKET_COUNT, 1 + (minBytes - 1) / getReceiveBufferBytes());
    if (socketCount == 1) {
      return;
    }
    // The first socket was bound without the option, so that no other process had the port.
    UdpSocket first = getFirstSocket();
    first.getChannel().setOption(StandardSocketOptions.SO_REUSEPORT, true);
    InetSocketAddress address = (InetSocketAddress) first.getChannel().getLocalAddress();
    while (sockets.size() < socketCount) {
      sockets.add(
          new UdpSocket(
              loop, address, MAX_UDP_BYTES, StandardSocketOptions.SO_REUSEPORT, this::onDatagram));
    }
    ReusePortFilter.selectByModulo(first.getChannel(), SEQUENCE_OFFSET, socketCount);
  }

  /** Empties every socket before it passes anything on, and so can restore the packets' order. */
  private void onDatagram(ByteBuffer buffer, InetSocketAddress sender) {
    List<Packet> batch = new ArrayList<>(List.of(copyPacket(buffer, sender)));
    try {
      int previousCount = 0;
      int byteCount = 0;
      while (sockets.size() > 1
          && batch.size() > previousCount
          && batch.size() < MAX_BATCH_COUNT
          && byteCount < MAX_BATCH_BYTES) {
        previousCount = batch.size();
        for (UdpSocket socket : sockets) {
          if (socket.getChannel().receive(buffer.clear()) instanceof InetSocketAddress source) {
            byteCount += buffer.position();
            batch.add(copyPacket(buffer.flip(), source));
          }
        }
      }
    } catch (IOException exception) {
      Log.warn("cannot read a socket: " + exception.getMessage());
    }
    int firstSequence = batch.get(0).getSequence();
    batch.sort(Comparator.comparingInt(packet -> (short) (packet.getSequence() - firstSequence)));
    batch.forEach(packet -> receiver.accept(packet.bytes(), packet.sender()));
  }

  private static Packet copyPacket(ByteBuffer datagram, InetSocketAddress sender) {
    byte[] bytes = new byte[datagram.remaining()];
    datagram.get(bytes);
    return new Packet(bytes, sender);
  }

  void close() {
    sockets.forEach(UdpSocket::close);
  }
}
