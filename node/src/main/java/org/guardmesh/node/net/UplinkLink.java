package org.guardmesh.node.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.node.loop.DatagramReceiver;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.loop.UdpSocket;

/**
 * UDP between guards and relays, with a socket for each local address. A peer is answered from the
 * address that it has used, because a NAT drops a reply from any other. Packets have no DSCP mark,
 * which cells ignore and some networks drop.
 */
final class UplinkLink implements Link {
  /** A guard tries its next local address after this time without a reply. */
  private static final long REPLY_TIMEOUT_US = 1_000_000;

  private final class Peer {
    final UplinkFramer framer = new UplinkFramer(fragments);
    int socketIndex;
    long replyDueUs = Timer.NEVER;
  }

  private final EventLoop loop;
  private final int port;
  private final DatagramReceiver receiver;
  private final LongSupplier clockUs;
  private final Counters<NodeCounter> counters;
  private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(Host.MAX_DATAGRAM_BYTES);
  private final List<UdpSocket> sockets = new ArrayList<>();
  private final Map<InetAddress, String> errorsByMissingAddress = new LinkedHashMap<>();
  private final Map<Long, Peer> peers = new PeerTable<>();
  private final Fragments fragments = new Fragments();

  /**
   * A {@code port} of 0 binds any free port, as a guard does. Only the first of {@code bindings}
   * may be the wildcard.
   *
   * @throws IOException if none of {@code bindings} can be bound
   */
  UplinkLink(
      EventLoop loop,
      List<InterfaceBinding> bindings,
      int port,
      DatagramReceiver receiver,
      LongSupplier clockUs,
      Counters<NodeCounter> counters)
      throws IOException {
    this.receiver = receiver;
    this.clockUs = clockUs;
    this.counters = counters;
    this.loop = loop;
    this.port = port;
    bindings.forEach(binding -> errorsByMissingAddress.put(binding.address(), ""));
    openMissingSockets();
    if (sockets.isEmpty()) {
      throw new IOException(listBindErrors().get(0));
    }
  }

  @Override
  public void openMissingSockets() throws IOException {
    for (InetAddress address : List.copyOf(errorsByMissingAddress.keySet())) {
      int index = sockets.size();
      // The port is shared only while a socket binds, so that no other process can take it.
      setPortShared(true);
      try {
        // The extra byte reveals an oversized datagram.
        sockets.add(
            new UdpSocket(
                loop,
                new InetSocketAddress(address, port),
                Host.MAX_DATAGRAM_BYTES + 1,
                index > 0,
                (packet, sender) -> onPacket(index, packet, sender)));
        errorsByMissingAddress.remove(address);
      } catch (IOException exception) {
        errorsByMissingAddress.put(address, String.valueOf(exception.getMessage()));
      }
      setPortShared(false);
    }
  }

  private void setPortShared(boolean isShared) throws IOException {
    for (UdpSocket socket : sockets) {
      socket.getChannel().setOption(StandardSocketOptions.SO_REUSEADDR, isShared);
    }
  }

  @Override
  public List<String> listBindErrors() {
    return List.copyOf(errorsByMissingAddress.values());
  }

  @Override
  public String getAddress() {
    return sockets.get(0).getChannel().socket().getLocalAddress().getHostAddress();
  }

  private void onPacket(int socketIndex, ByteBuffer packet, InetSocketAddress sender) {
    if (packet.remaining() > Host.MAX_DATAGRAM_BYTES) {
      counters.increment(NodeCounter.RECEIVE_DROPPED_MALFORMED);
      return;
    }
    byte[] bytes = new byte[packet.remaining()];
    packet.get(bytes);
    long address = UdpLink.packAddress(sender);
    Peer peer = peers.computeIfAbsent(address, unused -> new Peer());
    peer.socketIndex = socketIndex;
    peer.replyDueUs = Timer.NEVER;
    byte[] datagram =
        peer.framer.receivePacket(
            bytes, reply -> sendReply(peer, sender, reply), clockUs.getAsLong());
    if (datagram != null) {
      receiver.onDatagram(address, datagram, Host.SIGNAL_UNAVAILABLE);
    }
  }

  private void sendReply(Peer peer, InetSocketAddress destination, byte[] packet) {
    try {
      sendPacket(peer, destination, packet);
    } catch (IOException exception) {
      counters.increment(NodeCounter.SEND_DROPPED_ERROR);
    }
  }

  @Override
  public boolean send(long address, AccessClass accessClass, byte[] bytes) throws IOException {
    long nowUs = clockUs.getAsLong();
    Peer peer = peers.computeIfAbsent(address, unused -> new Peer());
    if (port == 0 && nowUs >= peer.replyDueUs) {
      peer.socketIndex = (peer.socketIndex + 1) % sockets.size();
      peer.replyDueUs = Timer.NEVER;
    }
    peer.replyDueUs = Math.min(peer.replyDueUs, nowUs + REPLY_TIMEOUT_US);
    boolean isSent = true;
    for (byte[] packet : peer.framer.createPackets(bytes, nowUs)) {
      isSent &= sendPacket(peer, UdpLink.unpackAddress(address), packet);
    }
    return isSent;
  }

  private boolean sendPacket(Peer peer, InetSocketAddress destination, byte[] packet)
      throws IOException {
    return sockets.get(peer.socketIndex).send(sendBuffer.clear().put(packet).flip(), destination);
  }

  @Override
  public int getQueueLength(AccessClass accessClass) {
    return Host.UNAVAILABLE;
  }

  @Override
  public long getBusyUs() {
    return Host.UNAVAILABLE;
  }

  @Override
  public void close() {
    sockets.forEach(UdpSocket::close);
  }
}
