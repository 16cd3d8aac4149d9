package org.guardmesh.node.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.node.loop.DatagramReceiver;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.loop.UdpSocket;
import org.guardmesh.node.wifi.BeaconBatcher;
import org.guardmesh.node.wifi.DriverSampler;
import org.guardmesh.node.wifi.RadioAddresses;
import org.guardmesh.node.wifi.SocketBacklog;
import org.guardmesh.node.wifi.WifiDevice;
import org.jspecify.annotations.Nullable;

/**
 * UDP on one interface.
 *
 * <p>Java cannot bind a socket to a device, so one socket binds the interface's address and a
 * second one its subnet's broadcast address. The radio and the LAN therefore need distinct subnets.
 *
 * <p>Broadcasts also leave through the second socket. Unicast to an absent neighbor waits 3 s for
 * ARP in the first one's send buffer, and can fill it.
 */
final class UdpLink implements Link {
  private final InterfaceBinding binding;
  private final InetAddress ownAddress;
  private final int port;
  private final DatagramReceiver receiver;
  private final Counters<NodeCounter> counters;
  private final ByteBuffer sendBuffer = ByteBuffer.allocateDirect(Host.MAX_DATAGRAM_BYTES);
  private final UdpSocket unicastSocket;
  private final @Nullable UdpSocket broadcastSocket;
  private @Nullable UdpSocket beaconSocket;
  private @Nullable SocketBacklog broadcastBacklog;
  private @Nullable DriverSampler sampler;

  /** A {@code port} of 0 binds any free port. */
  UdpLink(
      EventLoop loop,
      InterfaceBinding binding,
      int port,
      DatagramReceiver receiver,
      Counters<NodeCounter> counters)
      throws IOException {
    this.binding = binding;
    this.port = port;
    this.receiver = receiver;
    this.counters = counters;
    ownAddress = binding.findSourceAddress();
    unicastSocket = openSocket(loop, ownAddress);
    try {
      broadcastSocket =
          binding.broadcastAddress() == null ? null : openSocket(loop, binding.broadcastAddress());
    } catch (IOException exception) {
      unicastSocket.close();
      throw exception;
    }
  }

  private UdpSocket openSocket(EventLoop loop, InetAddress address) throws IOException {
    // The extra byte reveals an oversized datagram.
    return new UdpSocket(
        loop,
        new InetSocketAddress(address, port),
        Host.MAX_DATAGRAM_BYTES + 1,
        address.equals(binding.broadcastAddress()),
        this::onDatagram);
  }

  /** Moves the reception of routine beacons to a third socket. */
  void startBatching(EventLoop loop, BeaconBatcher batcher) throws IOException {
    try {
      beaconSocket = openSocket(loop, Objects.requireNonNull(binding.broadcastAddress()));
      batcher.splitBroadcasts(Objects.requireNonNull(broadcastSocket), beaconSocket);
    } catch (IOException exception) {
      close();
      throw exception;
    }
  }

  /** Starts to read the queue length, busy time and signal strengths of a Wi-Fi interface. */
  void startSignals(WifiDevice device) {
    broadcastBacklog =
        SocketBacklog.forChannel(Objects.requireNonNull(broadcastSocket).getChannel());
    sampler = DriverSampler.start(device);
  }

  /** Packs an IPv4 address and a port into the protocol's opaque address. */
  static long packAddress(InetSocketAddress address) {
    int host = NetUtil.ipv4AddressToInt((Inet4Address) address.getAddress());
    return Integer.toUnsignedLong(host) << 16 | address.getPort();
  }

  private static int unpackHost(long address) {
    return (int) (address >>> 16);
  }

  private static InetSocketAddress unpackAddress(long address) throws UnknownHostException {
    return new InetSocketAddress(
        InterfaceBinding.toInetAddress(unpackHost(address)), (int) (address & 0xffff));
  }

  /** Returns DSCP CS6, AF41, default or CS1, which Linux maps to a unicast frame's access class. */
  private static int getTypeOfService(AccessClass accessClass) {
    return switch (accessClass) {
      case VO -> 48 << 2;
      case VI -> 34 << 2;
      case BE -> 0;
      case BK -> 8 << 2;
    };
  }

  @Override
  public String getAddress() {
    return ownAddress.getHostAddress();
  }

  private void onDatagram(ByteBuffer datagram, InetSocketAddress sender) {
    if (sender.getPort() == port && sender.getAddress().equals(ownAddress)) {
      return; // The kernel loops this node's own broadcasts back.
    }
    if (datagram.remaining() > Host.MAX_DATAGRAM_BYTES) {
      counters.increment(NodeCounter.RECEIVE_DROPPED_MALFORMED);
      return;
    }
    byte[] bytes = new byte[datagram.remaining()];
    datagram.get(bytes);
    long address = packAddress(sender);
    int signalDbm =
        sampler == null
            ? Host.SIGNAL_UNAVAILABLE
            : sampler.getSignalDbm(RadioAddresses.findMacAddress(unpackHost(address)));
    receiver.onDatagram(address, bytes, signalDbm);
  }

  @Override
  public boolean send(long address, AccessClass accessClass, byte[] bytes) throws IOException {
    sendBuffer.clear().put(bytes).flip();
    if (address != Host.BROADCAST) {
      unicastSocket.setTypeOfService(getTypeOfService(accessClass));
      return unicastSocket.send(sendBuffer, unpackAddress(address));
    }
    UdpSocket socket = Objects.requireNonNull(broadcastSocket, "broadcast on an uplink");
    socket.setTypeOfService(getTypeOfService(accessClass));
    SocketBacklog.Transmission transmission =
        () -> socket.send(sendBuffer, new InetSocketAddress(binding.broadcastAddress(), port));
    return broadcastBacklog == null
        ? transmission.send()
        : broadcastBacklog.sendFrame(accessClass, bytes.length, transmission);
  }

  /** Counts only broadcasts: the protocol would otherwise pause while unicast waits for ARP. */
  @Override
  public int getQueueLength(AccessClass accessClass) {
    return broadcastBacklog == null
        ? Host.UNAVAILABLE
        : broadcastBacklog.getFrameCount(accessClass);
  }

  @Override
  public long getBusyUs() {
    return sampler == null ? Host.UNAVAILABLE : sampler.getBusyUs();
  }

  @Override
  public void close() {
    unicastSocket.close();
    if (broadcastSocket != null) {
      broadcastSocket.close();
    }
    if (beaconSocket != null) {
      beaconSocket.close();
    }
    if (sampler != null) {
      sampler.close();
    }
  }
}
